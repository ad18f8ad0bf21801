-- Queries of CREATE TABLE AS, whose columns must have PostgreSQL's fraction digits.
TABLE rounded
TABLE rounded_view
SELECT a::timestamp f, a::timestamp(3) g, e::timestamp(1) h, a::timestamptz i, a + interval '0' j, a::timestamp(0)::timestamp k FROM rounded
SELECT '2027-01-01'::timestamp(0) f, '2027-01-01'::timestamp(0)::timestamp g, now()::timestamptz(1) h, NULL::time(2) i
-- With data, PostgreSQL takes the types after it has folded constants.
SELECT coalesce(a, b) f, coalesce(a, e) g, greatest(a, b) h, least(a, b::timestamp) i, nullif(a, e) j, coalesce(a, NULL) k FROM rounded WITH NO DATA
SELECT CASE WHEN e IS NULL THEN a ELSE b END f, CASE WHEN e IS NULL THEN a END g, CASE WHEN true THEN a ELSE e END h, CASE e WHEN a THEN a ELSE b END i FROM rounded WITH NO DATA
SELECT a, a::timestamp f, max(b), e::timestamp(2) FROM rounded GROUP BY a, e
SELECT a, a::timestamp f, b, c FROM rounded GROUP BY ROLLUP (a, b), c
SELECT DISTINCT a, lag(b) OVER (ORDER BY a) FROM rounded ORDER BY a LIMIT 1
SELECT a, b, c FROM rounded UNION SELECT b, e, c FROM rounded
SELECT a, b FROM rounded EXCEPT SELECT b, e FROM rounded
VALUES ('2027-01-01'::timestamp(0), '2027-01-01'::timestamp(0)), ('2027-01-02'::timestamp(0), '2027-01-02')
WITH w AS MATERIALIZED (TABLE rounded) SELECT l.a, r.d, s.c FROM w l LEFT JOIN w r ON l.e = r.e, (SELECT c FROM rounded) s
SELECT a FROM rounded l FULL JOIN rounded r USING (a)
SELECT (SELECT a FROM rounded LIMIT 1) f, (SELECT r.d) g, l.h FROM rounded r, LATERAL (SELECT r.c AS h) l
