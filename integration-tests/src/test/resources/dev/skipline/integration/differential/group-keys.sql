-- A column that is selected twice is two keys.
SELECT i AS a, i AS b, i + 1, count(*) FROM key_left GROUP BY a, ROLLUP (b)
SELECT i AS a, i AS b, i + 1, grouping(i) FROM key_left GROUP BY b, ROLLUP (a)
SELECT i, *, count(*) FROM key_left GROUP BY 1, ROLLUP (2), w, n, v, t, c, d
-- A USING column is the column of one side, unless the join is full.
SELECT l.i, sum(r.w) FROM key_left l JOIN key_right r USING (i) GROUP BY i
SELECT i, sum(r.w) FROM key_left l JOIN key_right r USING (i) GROUP BY l.i
SELECT r.w, count(*) FROM key_left l JOIN key_right r USING (w) GROUP BY w
SELECT l.n, l.v, l.c FROM key_left l JOIN key_right r USING (n, v, c) GROUP BY n, v, c
SELECT i, count(*) FROM key_left l JOIN key_right r USING (i) GROUP BY l.i, ROLLUP (i)
SELECT a.i, count(*) FROM key_left a JOIN key_right b USING (i) LEFT JOIN key_left c USING (i) GROUP BY ROLLUP (i)
SELECT l.w::bigint, grouping(l.w::bigint) FROM key_left l LEFT JOIN key_right r USING (w) GROUP BY w, ROLLUP (1)
-- An implicit cast is the key that is written as that cast.
SELECT v, v::text, upper(v) FROM key_left GROUP BY v, ROLLUP (v::text)
SELECT i * 1.5, i + 0.5::float8 FROM key_left GROUP BY CUBE (i::numeric, i::float8)
-- Keys that fold to another key
SELECT CASE WHEN true THEN i END, CASE WHEN true THEN i END IS NULL, i FROM key_left GROUP BY i, ROLLUP (1)
SELECT coalesce(NULL, i), coalesce(NULL, i) + 1 FROM key_left GROUP BY i, ROLLUP (coalesce(NULL, i))
SELECT i > 1 AND true, (i > 1 AND true) IS NULL, grouping(i > 1 AND true, i > 1) FROM key_left GROUP BY i > 1, ROLLUP (1)
SELECT i + 2, i + (1 + 1) FROM key_left GROUP BY ROLLUP (1, 2)
SELECT i + 1, CASE WHEN true THEN i + 1 END FROM key_left GROUP BY i, ROLLUP (1)
-- Literal keys
SELECT 'all' AS k, 'all', 1, i, count(*) FROM key_left GROUP BY ROLLUP (k, i)
SELECT 1 AS a, 1 AS b, count(*) FROM key_left GROUP BY CUBE (a, b)
-- Subqueries are compared after their literals have been coerced.
SELECT i, (SELECT i + 1) FROM key_left GROUP BY i, ROLLUP ((SELECT i + 1)) ORDER BY (SELECT i + '1'), 1
SELECT i, (SELECT i + '1'::int) FROM key_left GROUP BY i, ROLLUP ((SELECT i + 1))
SELECT n, (SELECT n + '1.5'), (SELECT n + 1.50) FROM key_left GROUP BY n, ROLLUP ((SELECT n + 1.5))
SELECT i, (SELECT i + 2) FROM key_left GROUP BY i, ROLLUP ((SELECT i + 1))
SELECT (SELECT i + '1') FROM key_left GROUP BY (SELECT i + 1)
-- A negated test does not contain the positive one, nor a simple CASE its comparisons.
SELECT i, count(*) FROM key_left GROUP BY ROLLUP (i IS NULL, i) HAVING i IS NOT NULL
SELECT i NOT IN (1, 2), i NOT BETWEEN 1 AND 2, NOT i = 1 FROM key_left GROUP BY CUBE (i, i IN (1, 2), i >= 1, i = 1)
SELECT t NOT LIKE 'a%', t NOT ILIKE 'a%', t !~ 'a' FROM key_left GROUP BY CUBE (t, t LIKE 'a%', t ILIKE 'a%', t ~ 'a')
SELECT (i = 1) IS NOT TRUE, (i = 1) IS UNKNOWN, (i = 1) IS NOT UNKNOWN FROM key_left GROUP BY CUBE (i, i = 1, (i = 1) IS TRUE)
SELECT NOT starts_with(t, 'a'), t IS NOT DISTINCT FROM 'a' FROM key_left GROUP BY CUBE (t, starts_with(t, 'a'), t IS DISTINCT FROM 'a')
SELECT i IS NOT NULL, i NOT BETWEEN 1 AND 2 FROM key_left GROUP BY i, ROLLUP (1, 2)
SELECT CASE i WHEN 1 THEN 5 END, grouping(i) FROM key_left GROUP BY CUBE (i, i = 1, CASE WHEN i = 1 THEN 5 END)
SELECT CASE i WHEN 1 THEN 5 END + 1, CASE WHEN i = 1 THEN 5 END FROM key_left GROUP BY CUBE (i, CASE i WHEN 1 THEN 5 END)
-- Spellings that PostgreSQL's parser equates are one key, and those that only its planner equates are two.
SELECT i IN (1) FROM key_left GROUP BY GROUPING SETS ((i = 1), (i)) HAVING grouping(i) = 0
SELECT i IN (1), i = 1, grouping(i IN (1), i = 1) FROM key_left GROUP BY GROUPING SETS ((i = 1, i), (i IN (1), w))
SELECT i NOT IN (1), i <> 1, grouping(i NOT IN (1), i <> 1) FROM key_left GROUP BY GROUPING SETS ((i <> 1, i), (i NOT IN (1), w))
SELECT NOT i = 1, i <> 1, grouping(NOT i = 1, i <> 1) FROM key_left GROUP BY GROUPING SETS ((i <> 1, i), (NOT i = 1, w))
SELECT (SELECT i IN (1)), (SELECT i BETWEEN 1 AND 2) FROM key_left GROUP BY i, CUBE ((SELECT i = 1), (SELECT i >= 1 AND i <= 2))
-- Only the written form of these outputs contains the key.
SELECT NOT i = 1, t = 'a' AND (i = 1 AND w = 1) FROM key_left GROUP BY i = 1, i = 1 AND w = 1, ROLLUP (t)
-- A collation makes another key.
SELECT t, t COLLATE "C", count(*) FROM (VALUES ('a')) v(t) GROUP BY GROUPING SETS ((t), (t COLLATE "C"))
SELECT t, t COLLATE "C", t COLLATE "POSIX", t COLLATE "default", grouping(t, t COLLATE "C"), grouping(t COLLATE "default") FROM key_left GROUP BY CUBE (t, t COLLATE "C", t COLLATE "POSIX", t COLLATE "default")
SELECT v, v COLLATE "C", c, c COLLATE "C" FROM key_left GROUP BY GROUPING SETS ((v, c), (v COLLATE "C", c COLLATE "C"))
SELECT t COLLATE "C", count(*) FROM key_left GROUP BY ROLLUP (t) ORDER BY t COLLATE "C", 2
SELECT (SELECT t), (SELECT t COLLATE "C") FROM key_left GROUP BY t, CUBE ((SELECT t), (SELECT t COLLATE "C"))
SELECT t COLLATE "C", (t COLLATE "C") COLLATE "C", count(*) FROM key_left GROUP BY GROUPING SETS ((t COLLATE "C"), ((t COLLATE "C") COLLATE "C"))
SELECT t COLLATE "C" COLLATE "C", t COLLATE "POSIX" COLLATE "C", t COLLATE "C" COLLATE "default", t FROM key_left GROUP BY CUBE (t, t COLLATE "C" COLLATE "C", t COLLATE "POSIX" COLLATE "C", t COLLATE "C" COLLATE "default")
-- A name with a collation is an input column, not an output.
SELECT -ascii(t) AS t FROM key_left ORDER BY t COLLATE "C" LIMIT 1
