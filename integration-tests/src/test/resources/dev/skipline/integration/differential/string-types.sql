-- Catalog columns and functions of type name
SELECT DISTINCT coalesce('a'::char(4), nspname) = 'a ' FROM pg_namespace
SELECT DISTINCT CASE WHEN true THEN 'a'::char(4) ELSE table_name END = 'a ' FROM information_schema.tables
SELECT DISTINCT coalesce('a '::varchar, relname) = 'a'::char(4) FROM pg_class
SELECT DISTINCT coalesce('a'::char(4), lower(nspname)) = 'a ' FROM pg_namespace
SELECT coalesce('a'::char(4), max(nspname)) = 'a ' FROM pg_namespace
SELECT 'a'::char(4) IN (current_user, 'a '), 'a'::char(4) IN (current_database(), 'a ')
-- Three strings are a text, a SIMILAR TO pattern and an escape.
SELECT substring('4915' FROM '2' FOR '3'), substring('4915', '4%', '3'), substring('4915', '4_'::text, '#')
SELECT substring('4915' FROM '2' FOR 2), substring('4915' FROM 2 FOR '2'), substring('4915' FOR '3'), substr('4915', '2', '2')
-- An OID alias is printed as a name, and compared as a number.
SELECT 'aliased'::regclass::text, 'public.aliased'::regclass::varchar, '"Quoted Alias"'::regclass::text
SELECT to_regclass('aliased')::text, to_regclass('absent')::text, to_regtype('int4')::text
SELECT 'aliased'::regclass || '.', concat('aliased'::regclass, 1), format('%s %L', 'aliased'::regclass, 'int8'::regtype)
SELECT r::text FROM (SELECT 'aliased'::regclass r UNION ALL SELECT 0 UNION ALL SELECT 1) u
SELECT oid::regclass::text, oid::regclass::oid = oid, oid::regclass = 'aliased'::regclass FROM pg_class WHERE relname = 'aliased'
SELECT oid::regclass::text, count(*) FROM pg_class WHERE oid::regclass IN ('aliased', '"Quoted Alias"') GROUP BY oid::regclass
SELECT coalesce(to_regclass('absent'), 'aliased')::text, coalesce(to_regclass('absent'), 0)::text, (CASE WHEN true THEN 'aliased'::regclass END)::text
SELECT array_to_string(ARRAY['int4'::regtype, 'text'], '+'), ARRAY['aliased'::regclass]::text, '{23,25}'::regtype[]::text[]
SELECT array_agg(t ORDER BY t)::text, max(t)::text FROM (VALUES ('int4'::regtype), ('int8'::regtype), ('bool'::regtype)) v(t)
SELECT 'int4'::regtype::text, 'name'::regtype::text, 'varchar'::regtype::text, 'oid[]'::regtype::text, 'char(2)'::regtype::text, '23'::regtype::text, 1::regtype::text
SELECT 'public'::regnamespace::text, 'PUBLIC'::regnamespace::text, '11'::regnamespace::text, 0::regnamespace::text, 1::regnamespace::text
WITH RECURSIVE r(k, n) AS (SELECT 'aliased'::regclass, 1 UNION ALL SELECT k, n + 1 FROM r WHERE n < 2) SELECT k::text FROM r
