-- Schemas and the search path.
CREATE SCHEMA sales
CREATE SCHEMA sales
CREATE SCHEMA IF NOT EXISTS sales
CREATE SCHEMA pg_mine
CREATE SCHEMA "Staff"
CREATE TABLE missing.t (n int)
CREATE TABLE pg_catalog.t (n int)
CREATE TABLE sales.orders (id int, shop smallint, price numeric(6, 2), note varchar(4), code char(2), weight real, at timestamptz(0))
CREATE TABLE "Staff".orders (id int, clerk text)
CREATE INDEX orders_by_shop ON sales.orders (shop)
CREATE INDEX ON "Staff".orders (id)
COPY sales.orders VALUES (1, 10, 1.50, 'ab ', 'x', 0.1, '2026-01-01 20:00Z'), (2, 20, 9999.99, NULL, 'yz', 16777216, '2026-01-01 10:00Z')
COPY "Staff".orders VALUES (1, 'ann'), (3, 'bob')
TABLE orders
TABLE missing.orders
TABLE "sales.orders"
SELECT sales.orders.id, "Staff".orders.clerk FROM sales.orders, "Staff".orders
SET search_path = missing, "Staff", sales
TABLE orders
SELECT current_schema()::text, 'orders'::regclass::text, 'sales.orders'::regclass::text, '"Staff"'::regnamespace::text
CREATE VIEW clerks AS SELECT clerk FROM orders
SET search_path = sales
TABLE "Staff".clerks
SELECT schemaname::text, indexdef FROM pg_indexes WHERE tablename = 'orders'
DROP SCHEMA sales
DROP SCHEMA missing
DROP SCHEMA IF EXISTS missing
DROP TABLE missing.orders
DROP TABLE IF EXISTS missing.orders
-- Definitions of views.
CREATE VIEW everything AS SELECT * FROM orders
CREATE VIEW everything AS SELECT 1
CREATE VIEW twice AS SELECT id, id FROM orders
CREATE VIEW named (a, b, c) AS SELECT id, shop FROM orders
CREATE VIEW named (a) AS (SELECT id, shop, 'text' AS word, NULL AS nothing FROM ONLY orders ORDER BY id DESC LIMIT 1)
CREATE VIEW broken AS SELECT absent FROM orders
CREATE OR REPLACE VIEW orders AS SELECT 1
CREATE VIEW hidden AS WITH orders AS (SELECT shop FROM orders) SELECT * FROM orders, (TABLE "Staff".clerks) c
CREATE VIEW merged AS SELECT * FROM (SELECT id FROM orders) a JOIN "Staff".orders USING (id)
CREATE VIEW aliased AS SELECT k, l FROM orders o (k, l)
CREATE VIEW outer_name AS SELECT clerk, (SELECT max(shop) FROM orders WHERE length(clerk) = 3) FROM "Staff".orders
CREATE VIEW lateral_rows AS SELECT clerk, n FROM "Staff".orders s, LATERAL (SELECT shop AS n FROM orders o WHERE o.id = s.id) l
CREATE VIEW lateral_join AS SELECT j.id, j.doubled FROM "Staff".orders s, (orders o JOIN LATERAL (SELECT 2 * s.id AS doubled) l ON true) j
CREATE VIEW counted AS WITH RECURSIVE r (n) AS (SELECT min(id) FROM orders UNION ALL SELECT n + 1 FROM r WHERE n < 3) TABLE r
CREATE VIEW largest AS SELECT id FROM orders WHERE id = (SELECT max(id) FROM orders)
CREATE VIEW own_tables AS SELECT tablename::text FROM pg_tables WHERE schemaname = 'sales'
TABLE named
TABLE hidden
TABLE own_tables
SELECT * FROM largest a, largest b, counted WHERE EXISTS (SELECT FROM counted c WHERE c.n = a.id)
SELECT sales.everything.code || '|', code = 'x  ' FROM everything WHERE shop = 10
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_schema = 'sales'
SELECT column_name::text, data_type::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'everything'
-- Literals keep the time zone of the definition, and functions use that of the session.
SET TIME ZONE 'Asia/Tokyo'
CREATE VIEW early AS SELECT id, at::date FROM orders WHERE at < '2026-01-02'
CREATE VIEW bounds AS SELECT at FROM orders UNION SELECT '2026-03-01'
CREATE VIEW holidays AS SELECT ARRAY['2026-01-01', NULL]::timestamptz[] AS days
SET TIME ZONE 'Pacific/Honolulu'
TABLE early
TABLE bounds
TABLE holidays
SET TIME ZONE 'Asia/Tokyo'
DROP VIEW early, bounds, holidays
-- Replacement.
CREATE VIEW rates AS SELECT 1.5 AS rate
CREATE VIEW doubled AS SELECT rate * 2 AS rate FROM rates
CREATE VIEW all_rates AS TABLE rates
CREATE OR REPLACE VIEW rates AS SELECT 1000.125 AS rate, 'new' AS added
TABLE doubled
TABLE all_rates
CREATE OR REPLACE VIEW rates AS SELECT 1.5 AS rate
CREATE OR REPLACE VIEW rates AS SELECT 1.5 AS other, 'new' AS added
CREATE OR REPLACE VIEW rates AS SELECT 1 AS rate, 'new' AS added
DROP VIEW rates
DROP TABLE rates
DROP VIEW orders
DROP VIEW rates, doubled, all_rates
-- Comments.
COMMENT ON SCHEMA sales IS 'Shops'
COMMENT ON TABLE orders IS 'It''s orders'
COMMENT ON COLUMN sales.orders.note IS 'Free text'
COMMENT ON COLUMN named.a IS 'Number'
COMMENT ON INDEX orders_by_shop IS 'Lookups'
COMMENT ON VIEW named IS 'Removed'
COMMENT ON VIEW named IS NULL
COMMENT ON VIEW orders IS 'Wrong kind'
COMMENT ON TABLE absent IS 'None'
COMMENT ON COLUMN orders.absent IS 'None'
COMMENT ON COLUMN orders IS 'None'
COMMENT ON SCHEMA absent IS 'None'
SELECT obj_description('sales'::regnamespace, 'pg_namespace'), obj_description('orders'::regclass), obj_description('named'::regclass, 'pg_class'), col_description('orders'::regclass, 4)
SELECT relname::text, objsubid, description FROM pg_description JOIN pg_class c ON c.oid = objoid WHERE relnamespace = 'sales'::regnamespace
-- Views keep their meaning.
ALTER TABLE orders ADD clerk text
ALTER TABLE orders RENAME shop TO id
ALTER TABLE orders RENAME absent TO other
ALTER TABLE orders RENAME COLUMN id TO number
ALTER TABLE orders RENAME shop TO id
ALTER TABLE orders RENAME TO everything
ALTER VIEW orders RENAME TO other
ALTER TABLE IF EXISTS absent RENAME TO other
ALTER TABLE orders RENAME TO purchases
CREATE TABLE orders (id int)
ALTER VIEW named RENAME COLUMN word TO text_value
ALTER INDEX orders_by_shop RENAME TO purchases_by_shop
ALTER TABLE purchases SET SCHEMA "Staff"
ALTER TABLE orders SET SCHEMA "Staff"
ALTER TABLE orders SET SCHEMA absent
TABLE everything
TABLE outer_name
TABLE aliased
TABLE merged
TABLE lateral_rows
TABLE lateral_join
TABLE counted
TABLE named
SET search_path TO 'Staff', SALES
SELECT indexdef, obj_description('purchases_by_shop'::regclass) FROM pg_indexes WHERE tablename = 'purchases'
-- A renamed schema.
ALTER SCHEMA absent RENAME TO other
ALTER SCHEMA sales RENAME TO "Staff"
ALTER SCHEMA sales RENAME TO pg_sales
ALTER SCHEMA sales RENAME TO shops
ALTER SCHEMA "Staff" RENAME TO sales
TABLE shops.everything
TABLE shops.hidden
TABLE clerks
SELECT schemaname::text, obj_description('shops'::regnamespace, 'pg_namespace') FROM pg_indexes WHERE tablename = 'purchases'
ALTER SCHEMA sales RENAME TO "Staff"
ALTER SCHEMA shops RENAME TO sales
-- Several actions.
CREATE TABLE several (a int, b int, c smallint)
COPY several VALUES (1, 2, 3)
ALTER TABLE several ADD d int, ADD d text
ALTER TABLE several DROP a, DROP a
ALTER TABLE several ADD d int, DROP absent
TABLE several
ALTER TABLE several DROP a, DROP IF EXISTS a, ADD IF NOT EXISTS a text, ADD IF NOT EXISTS b text, ADD d int, ADD IF NOT EXISTS d text, ALTER c TYPE bigint
COPY several VALUES (4, 5000000000, 'new', 6)
TABLE several
DROP TABLE several
-- Columns.
ALTER TABLE purchases DROP note
ALTER TABLE purchases ALTER price TYPE numeric(9, 2)
ALTER TABLE purchases DROP absent
ALTER TABLE purchases DROP COLUMN IF EXISTS absent
ALTER TABLE purchases DROP clerk
DROP TABLE purchases
DROP VIEW everything
ALTER TABLE purchases ALTER price TYPE numeric(18, 2)
ALTER TABLE purchases ALTER COLUMN note SET DATA TYPE text
ALTER TABLE purchases ALTER code TYPE char(5)
ALTER TABLE purchases ALTER weight TYPE double precision
ALTER TABLE purchases ALTER at TYPE timestamptz
ALTER TABLE purchases DROP id CASCADE
SELECT viewname::text FROM pg_views WHERE schemaname IN ('sales', 'Staff')
DROP VIEW merged, counted, largest, lateral_join
ALTER TABLE purchases ALTER number TYPE numeric(12)
ALTER TABLE purchases ADD id int
COPY purchases VALUES (123456789012, 12345678.25, 'longer text', 'abcde', 0.1, '2026-01-01 20:00:00.25Z', 5)
TABLE purchases
SELECT sum(number), sum(price), max(note), min(code), min(weight) FROM purchases
SELECT number FROM purchases WHERE number = 2 OR weight = 0.1 OR code = 'x'
SELECT count(*) FROM pg_indexes WHERE tablename = 'purchases'
DROP SCHEMA "Staff" CASCADE
SELECT relname::text FROM pg_class WHERE relnamespace = 'sales'::regnamespace
DROP SCHEMA sales CASCADE
CREATE TABLE nowhere (n int)
-- A window that no call uses still has dependencies, and its aggregate groups the query.
CREATE TABLE public.windowed (a int, b int, c int)
CREATE VIEW public.unused_window AS SELECT a FROM public.windowed WINDOW w AS (PARTITION BY b ORDER BY c)
ALTER TABLE public.windowed DROP COLUMN b
ALTER TABLE public.windowed DROP COLUMN c
ALTER TABLE public.windowed RENAME COLUMN c TO d
TABLE public.unused_window
SELECT 1 FROM public.windowed WINDOW w AS (ORDER BY count(*))
SELECT 1 FROM public.windowed WINDOW w AS (ORDER BY absent)
DROP TABLE public.windowed CASCADE
