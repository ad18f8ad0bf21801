SELECT 2 * 3 ^ 2, -2 ^ 2, 2 ^ 3 ^ 2, 6 & 3 + 1, 1 | 2 & 4, 'a' || 1 + 2, 7 - 2 - 1, 2*-3, 1--1
SELECT 1 = 2 IS NULL, 1 < 2 IS TRUE, NULL IS NULL = true, 1 IS NULL IS NULL, 1 IN (1) = true, 1 BETWEEN 1 AND 2 = true
SELECT true = 'a' LIKE 'a', true = NOT false, NOT NOT true, true IS DISTINCT FROM 1 = 2, NOT 1 IN (1) AND false, 1 ISNULL, 1 NOTNULL
SELECT 2 BETWEEN SYMMETRIC 3 AND 1, 2 NOT BETWEEN 3 AND 1, NULL::bool IS UNKNOWN, true IS NOT UNKNOWN, 1<>-1, 1!=2, 1>=-1
SELECT -2147483648, - -1, -1::int2, 1e3, .5, 5., 1.50, 9223372036854775808, +3
SELECT 'it''s', E'a\tb\\\'\x41\101\u00e9\U0001F600\ud83d\ude00\xc3\xa9', $$a'b$$, $q$ $$ $q$, 'a\' || 'b' /* x /* y */ z */
SELECT 1 AS "Mixed ""Case""", 2 AS Folded, 3 bare, 4 AS select, 5 AS Ünï
SELECT 1::text, 'a'::varchar(3), CAST(1 AS double precision), CASE WHEN true THEN 1 END, coalesce(1, 2), (SELECT 1 AS x), EXISTS (SELECT 1), ARRAY[1], true
SELECT date '2027-01-08', timestamp '2027-01-08 09:00', timestamp with time zone '2027-01-08 09:00+01', interval '2' hour, double precision '1.5', 1::float(10)
SELECT timestamp '2027-01-08 09:00' AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC', extract(year FROM date '2027-01-08')
SELECT substring('hello' FROM 2 FOR 2), substring('hello' FOR 2), substring('hello', 2), position('l' IN 'hello'), left('abc', 1), 'a' COLLATE "C"
SELECT trim(' a '), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), trim(TRAILING 'x' FROM 'xax'), trim('xax', 'x')
SELECT 'a' !~ 'b', 'a' OPERATOR(pg_catalog.~) 'a', 'a' !~~* 'A', 'a_' LIKE 'a!_' ESCAPE '!', 'ab' LIKE ANY (ARRAY['x%', 'a%']), 'ab' NOT LIKE ALL ('{x%,a%}')
SELECT 1 > ALL ('{}'), 1 > ANY (ARRAY[NULL, 2]), 1 <> ALL (ARRAY[2, 3]), 1 < ALL (NULL::int[]), 1 = ANY (ARRAY[]::int[])
SELECT (1, 2) < (1, 3), (1, NULL) = (2, 3), (1, NULL) <= (1, 3), (1, 2) <> (1, 2), (1, 2) IN ((3, 4), (1, 2)), (1, 2) BETWEEN (1, 1) AND (2, 0)
SELECT 1.005::numeric(20, 2), 1::numeric(30, 5), 1.5::numeric(3)
SELECT 1e25::numeric(20, 2)
SELECT cardinality(ARRAY[1, 2]), array_length('{}'::int[], 1), array_to_string(ARRAY[1, NULL, 2], '-'), string_to_array('a,,b', ','), quote_ident('select'), pg_size_pretty(123456789::bigint)
SELECT 1 < 2 < 3
SELECT 1 +
SELECT 12abc
SELECT ""
SELECT E'\xff'
SELECT 1::nothing
SELECT nothing(1)
SELECT *
SELECT nothing FROM calls
SELECT calls.nothing FROM calls
SELECT calls.id FROM calls c
SELECT * FROM nothing
SELECT * FROM calls, calls
SELECT tower FROM calls, towers
SELECT id FROM calls WHERE id
SELECT id FROM calls WHERE count(*) > 1
SELECT id, count(*) FROM calls
SELECT sum(count(*)) FROM calls
SELECT count(*) FROM calls GROUP BY 1
SELECT id FROM calls GROUP BY 2
SELECT id FROM calls ORDER BY 'a'
SELECT id AS x, tower AS x FROM calls ORDER BY x
SELECT DISTINCT tower FROM calls ORDER BY id
SELECT DISTINCT ON (tower) id FROM calls ORDER BY id
SELECT abs(DISTINCT id) FROM calls
SELECT id FROM calls LIMIT -1
SELECT id FROM calls OFFSET -1
SELECT id FROM calls LIMIT 1 LIMIT 2
SELECT public.calls.id, calls.*, CALLS.Tower FROM public.calls WHERE id < 3
SELECT count(*) FROM (SELECT FROM calls) s
SELECT seconds AS id FROM calls ORDER BY id DESC NULLS LAST, calls.id LIMIT 7 OFFSET 3
SELECT id FROM calls ORDER BY -id OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY
SELECT id FROM calls ORDER BY 1 LIMIT NULL OFFSET 590
SELECT id FROM calls ORDER BY 1 LIMIT 0
SELECT id FROM calls LIMIT 0
SELECT id FROM calls WHERE NULL
SELECT count(*), max(id) FROM calls WHERE false
SELECT 'a', count(*) FROM calls WHERE false GROUP BY 1
SELECT 'a' AS k, count(*) FROM calls GROUP BY 1 ORDER BY 1 LIMIT 5
SELECT 1 FROM calls HAVING true
SELECT count(*) FROM calls GROUP BY () HAVING false
SELECT tower % 3 AS tower, count(*) FROM calls GROUP BY tower
SELECT tower % 3 AS k, tower % 3 + 1, count(*) FROM calls GROUP BY k, k HAVING tower % 3 > 0 ORDER BY sum(seconds), 1
SELECT kind, count(DISTINCT tower), sum(charge) FILTER (WHERE seconds > 50) / count(*) FROM calls GROUP BY (kind, dropped)
SELECT DISTINCT kind, kind, dropped FROM calls ORDER BY 1 NULLS FIRST, dropped DESC LIMIT 4
SELECT DISTINCT count(*) FROM calls GROUP BY tower
SELECT DISTINCT ON (tower) id FROM calls ORDER BY tower, seconds DESC, id
SELECT kind, percentile_cont(0.25) WITHIN GROUP (ORDER BY seconds), percentile_disc(0.1) WITHIN GROUP (ORDER BY charge DESC), round(stddev(seconds), 6) FROM calls GROUP BY 1
SELECT tower, array_agg(seconds ORDER BY id DESC), string_agg(kind, ',' ORDER BY id DESC), count(*) FROM calls GROUP BY 1
SELECT tower, array_agg(DISTINCT kind ORDER BY kind DESC), array_agg(seconds ORDER BY seconds NULLS FIRST) FROM calls GROUP BY 1
SELECT floor(extract(epoch FROM start_time) / 300) * 300 AS time, count(*) FROM calls WHERE start_time BETWEEN '2027-01-01T03:00:00Z' AND '2027-01-01T09:00:00Z' GROUP BY 1 ORDER BY 1
SELECT * FROM generate_series(10, 1, -3) WITH ORDINALITY AS g(n, position)
SELECT t FROM generate_series(timestamp '2027-01-31', '2027-05-01', '1 month') t
SELECT tower, generate_series(1, tower), unnest(ARRAY['a', 'b']) FROM towers WHERE tower < 4
SELECT tower FROM calls EXCEPT ALL SELECT tower FROM repairs EXCEPT ALL SELECT tower FROM towers
SELECT tower, kind FROM calls INTERSECT ALL SELECT tower, 'k1' FROM repairs INTERSECT ALL SELECT seconds, kind FROM calls
SELECT tower FROM calls INTERSECT SELECT tower FROM repairs INTERSECT ALL SELECT tower FROM repairs UNION ALL SELECT 1 EXCEPT ALL SELECT 5 ORDER BY 1
SELECT generate_series(date '2027-01-30', date '2027-05-01', '1 month'), generate_series(date '2027-01-30', timestamp '2027-02-01', interval '1 day')
SELECT d::date, count(id) FROM generate_series(date '2026-12-31', '2027-01-05', '1 day') d LEFT JOIN calls ON start_time::date = d::date GROUP BY 1
SELECT format('%s/%s %% %L %-8s|%8s|%1$s %s', id, dropped, kind, charge, start_time), format('%*s|%*3$s|%4$I %4$L', -4, tower, 3, 'a\''B') FROM calls WHERE id < 20
SELECT format('%s-%s', kind, dropped), format(NULL, 1), format('plain'), count(*) FROM calls GROUP BY format('%s-%s', kind, dropped)
SELECT format('%s %s', 1)
SELECT format('%d', 1)
SELECT format('%I', NULL)
SELECT s, p, s SIMILAR TO p, s NOT SIMILAR TO p ESCAPE '#' FROM (VALUES ('abc'), ('a.c'), ('a%'), ('a\c'), ('ab^'), (''), (NULL)) a(s), (VALUES ('a_c'), ('a.c'), ('%(b|d)%'), ('a|abc'), ('a\%'), ('a#%'), ('[a-c]{3}'), ('a[%_]'), ('[^b]+'), ('ab^'), ('(ab)?c*')) b(p)
SELECT count(*) FROM calls WHERE kind SIMILAR TO 'k[12]'
SELECT ARRAY[3, '0.25']::numeric[], ARRAY[1, 2.50]::text[], ARRAY[1, true]::int[], ARRAY['1', NULL, 2.6]::int[], ARRAY[1.005, '2']::numeric(4, 2)[]
SELECT ARRAY[date '2027-01-01', timestamp '2027-01-02 03:00']::text[], ARRAY['abc', 12345]::varchar(2)[], ARRAY['10:00', timestamp '2027-01-02 03:00']::time[]
SELECT id, ARRAY[id, '7', charge]::float8[], ARRAY[kind, id]::text[], charge = ANY (ARRAY[1, '2.5']::numeric[]) FROM calls WHERE id < 12
SELECT ARRAY[code, 'x ']::text[], ARRAY[code, 'x ']::varchar[]::text, code = ANY (ARRAY['a ', 'ab']::varchar[]), code = ANY (ARRAY['a ', code]::text[]), ARRAY[code, 1]::name[]::text FROM shifts
SELECT ARRAY[1, 'x']::int[]
SELECT ARRAY[1, now()]::int[]
