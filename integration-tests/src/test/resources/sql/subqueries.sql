VALUES (1, 'a'), (2.5::float8, NULL) ORDER BY column1 DESC
VALUES (1), (1, 2)
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v(n) WHERE n > 1
SELECT * FROM (SELECT 1) v(a, b)
SELECT NULL UNION SELECT 1 UNION ALL SELECT 1.5 UNION ALL SELECT '2'
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT tower FROM calls UNION SELECT tower FROM towers ORDER BY tower DESC LIMIT 5
SELECT tower FROM calls EXCEPT SELECT tower FROM towers EXCEPT SELECT 0
SELECT tower FROM calls INTERSECT SELECT tower FROM towers INTERSECT SELECT tower FROM repairs UNION SELECT 99
(SELECT id FROM calls ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM calls ORDER BY id DESC LIMIT 2) ORDER BY 1
SELECT ((SELECT 1) UNION SELECT 1), ((SELECT 1) + 1), 1 IN ((SELECT 1) UNION SELECT 2) FROM ((SELECT 1) UNION (SELECT 2)) s
SELECT source, count(*), avg(tower), min(tower) FROM (SELECT 'c' AS source, tower FROM calls UNION ALL SELECT 't', tower FROM towers) u WHERE tower > 20 GROUP BY 1
SELECT 'k', count(*) FROM (SELECT tower FROM calls UNION ALL SELECT tower FROM towers) u WHERE tower > 999 GROUP BY 1
SELECT count(*), sum(tower) FROM (SELECT tower FROM calls UNION ALL SELECT tower FROM towers) u WHERE tower > 999
SELECT count(DISTINCT tower) FROM (SELECT tower FROM calls UNION ALL SELECT tower FROM towers) u
SELECT count(*) FROM (SELECT id FROM calls UNION ALL SELECT id FROM calls LIMIT 700) u
SELECT n, count(*) FROM (SELECT tower, count(*) n FROM calls GROUP BY 1) s WHERE tower > 3 AND n > 2 GROUP BY 1
SELECT count(*) FROM (SELECT count(*) FROM calls WHERE false) s
SELECT * FROM (SELECT count(*) n FROM calls) s WHERE false
SELECT * FROM (SELECT id FROM calls ORDER BY id LIMIT 10 OFFSET 2) s WHERE id > 5 ORDER BY 1 DESC LIMIT 3
SELECT sum(id) FROM (SELECT id FROM calls ORDER BY seconds, id LIMIT 10) s
SELECT kind, count(*) FROM (SELECT * FROM calls ORDER BY id) s GROUP BY 1
SELECT array_agg(id) FROM (SELECT id FROM calls WHERE id < 9 ORDER BY id DESC) s
SELECT count(*) FROM (SELECT * FROM calls WHERE seconds <> 0) s WHERE 100 / seconds > 1
WITH calls AS (SELECT * FROM calls WHERE dropped), b(k, n) AS (SELECT kind, count(*) FROM calls GROUP BY 1) SELECT * FROM b WHERE n = (SELECT max(n) FROM b)
WITH a AS (SELECT 1 x) SELECT * FROM (WITH b AS (TABLE a), a AS (SELECT 2 x) SELECT a.x, b.x y FROM a, b) s, a
WITH a AS MATERIALIZED (SELECT id FROM calls), b AS NOT MATERIALIZED (SELECT max(id) FROM a) SELECT count(*) FROM a, b WHERE id < max
WITH unused AS (SELECT nothing) SELECT 1
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
SELECT count(*) FROM calls WHERE tower IN (SELECT tower FROM towers WHERE region = 'r1')
SELECT count(*) FROM calls WHERE tower NOT IN (SELECT tower FROM towers)
SELECT count(*) FROM calls WHERE tower NOT IN (SELECT tower FROM towers WHERE tower > 9)
SELECT id, tower NOT IN (SELECT tower FROM towers WHERE false), tower IN (SELECT tower FROM repairs), charge IN (SELECT tower FROM towers) FROM calls
SELECT count(*) FROM calls WHERE seconds > ALL (SELECT tower FROM towers WHERE tower > 0) OR id < ANY (SELECT tower FROM repairs)
SELECT (SELECT id FROM calls WHERE false), EXISTS (SELECT * FROM calls WHERE id = 5), ARRAY(SELECT tower FROM towers ORDER BY 1 DESC)
SELECT (SELECT id FROM calls)
SELECT (SELECT 1, 2)
SELECT CASE WHEN tower > 999 THEN (SELECT id FROM calls) END FROM towers
SELECT id FROM calls ORDER BY 1 LIMIT (SELECT min(tower) FROM towers)
SELECT tower, (SELECT count(*) FROM calls c WHERE c.tower = t.tower), (SELECT sum(charge) * t.tower FROM calls) FROM towers t
SELECT tower FROM towers t WHERE NOT EXISTS (SELECT 1 FROM calls c WHERE c.tower = t.tower)
SELECT tower FROM towers t WHERE EXISTS (SELECT 1 FROM repairs r WHERE r.cost > (SELECT avg(cost) FROM repairs WHERE tower = t.tower AND tower = r.tower))
SELECT region, (SELECT count(*) FROM towers u WHERE u.region = t.region) - count(*) FROM towers t GROUP BY 1
SELECT region, (SELECT t.tower) FROM towers t GROUP BY 1
SELECT (SELECT region FROM towers t WHERE t.tower = c.tower), sum((SELECT max(cost) FROM repairs WHERE tower = c.tower)) FROM calls c GROUP BY 1
SELECT id, CASE WHEN seconds > 0 THEN (SELECT 100 / c.seconds) ELSE -1 END, coalesce(id, (SELECT 1 / (c.id - c.id))) FROM calls c
SELECT id, seconds = 0 OR (SELECT 100 / c.seconds) > 2, NOT (seconds <> 0 AND (SELECT 100 / c.seconds) > 2) FROM calls c
SELECT tower, (WITH r AS (SELECT max(cost) m FROM repairs WHERE tower = t.tower) SELECT a.m + (SELECT m FROM r) FROM r a) FROM towers t
SELECT id FROM calls c WHERE seconds IN (SELECT cost FROM repairs WHERE tower = c.tower)
SELECT count(DISTINCT (SELECT random() WHERE c.dropped)) > 9, EXISTS (SELECT) FROM calls c
SELECT id, EXISTS (SELECT * FROM repairs r WHERE c.tower = r.tower AND cost > 100), NOT EXISTS (SELECT FROM calls d WHERE d.dropped AND d.seconds + 1 = c.seconds) FROM calls c
SELECT id, EXISTS (SELECT 1 FROM calls d WHERE d.charge = c.seconds), EXISTS (SELECT 1 FROM calls d WHERE d.seconds::float8 = c.charge) FROM calls c
SELECT id, EXISTS (SELECT 1 FROM repairs WHERE tower = c.tower AND cost > c.tower), EXISTS (SELECT 1 FROM repairs WHERE c.tower = '3') FROM calls c
SELECT id, EXISTS (SELECT count(*) FROM repairs WHERE tower = c.tower), EXISTS (SELECT 1 FROM repairs WHERE tower = c.tower OFFSET 1) FROM calls c
SELECT tower, EXISTS (WITH u AS (SELECT * FROM towers WHERE tower > 3) SELECT t.region FROM u WHERE u.region = t.region) FROM towers t
SELECT id, seconds > ANY (SELECT cost FROM repairs r WHERE r.tower = c.tower), charge <= ALL (SELECT nullif(cost, 3) / 9 FROM repairs r WHERE r.tower = c.tower) FROM calls c
SELECT id, 'k1' LIKE ANY (ARRAY[kind, 'x%']), 5 = ALL (ARRAY[tower, seconds]), 5 < ANY (CASE WHEN dropped THEN ARRAY[tower] END) FROM calls
SELECT id FROM calls WHERE (tower, seconds) IN (SELECT tower, max(seconds) FROM calls GROUP BY 1)
SELECT id, (tower, seconds) IN (SELECT tower, nullif(cost, 9) FROM repairs), (tower, charge) <> ALL (SELECT tower, height::real FROM towers WHERE tower > 9) FROM calls
SELECT id FROM calls WHERE (tower, kind) NOT IN (SELECT tower, 'k1' FROM towers WHERE tower < 9)
SELECT id, (tower, '3') IN (SELECT tower, cost FROM repairs WHERE false), (tower, '3') = ANY (SELECT tower, cost FROM repairs WHERE cost < seconds) FROM calls
SELECT id FROM calls WHERE (tower, id) IN (SELECT tower FROM towers)
SELECT id FROM calls WHERE (tower, id) IN (SELECT tower, region FROM towers)
SELECT id, (tower, kind) IS NULL, (tower, kind) IS NOT NULL, (tower, kind) IS DISTINCT FROM (NULL, 'k1'), ROW(tower, 1) IS NOT DISTINCT FROM (seconds, 1) FROM calls
SELECT id, EXISTS (SELECT FROM repairs r WHERE r.tower = c.tower AND cost > 40), NOT EXISTS (SELECT FROM towers t WHERE c.charge = t.tower) FROM calls c
SELECT kind, count(*) FROM calls c WHERE NOT EXISTS (SELECT FROM towers t WHERE t.tower = c.tower AND region = 'r1') GROUP BY 1
SELECT tower, EXISTS (SELECT FROM towers t WHERE t.tower = c.tower AND false), EXISTS (SELECT FROM towers t WHERE t.tower = c.tower) FROM calls c GROUP BY tower
SELECT count(*) FROM calls c WHERE id < 0 AND EXISTS (SELECT FROM towers t WHERE t.tower = c.tower AND 1 / (height - 3) > 0)
SELECT tower, (SELECT sum(100 / (c.tower - 5)) FROM calls c WHERE c.tower = t.tower) FROM towers t WHERE height <> 5
SELECT tower, (SELECT sum(100 / (c.tower - 5)) FROM calls c WHERE c.tower = t.tower) FROM towers t
SELECT id FROM calls c WHERE id > (SELECT max(900 / (r.tower - 5)) FROM repairs r WHERE r.tower = c.tower) AND seconds + 0 * tower >= 0 AND tower + 0 <> 5
SELECT (SELECT count(*) FROM calls c WHERE tower + 0 <> 5 AND id > (SELECT max(900 / (r.tower - 5)) FROM repairs r WHERE r.tower = c.tower))
SELECT id FROM calls WHERE tower IN (SELECT tower FROM repairs WHERE cost > (SELECT avg(cost) FROM repairs))
SELECT kind, (SELECT region FROM towers t WHERE t.tower = min(c.tower) + 2) FROM calls c GROUP BY kind
SELECT (SELECT region FROM towers WHERE height = max(c.tower) - 9), (SELECT max(c.id)), (SELECT count(c.id) FROM towers WHERE tower = 1) FROM calls c
SELECT (SELECT max(c.id) FROM towers) FROM calls c
SELECT (SELECT max(c.id) FROM towers WHERE false), (SELECT count(c.id)) FROM calls c WHERE id < 0
SELECT kind FROM calls c GROUP BY kind HAVING EXISTS (SELECT FROM repairs r WHERE r.cost = sum(DISTINCT c.tower) % 7 * 3) AND 3 IN (SELECT height FROM towers WHERE height <= count(c.id) / 40)
SELECT kind, (SELECT sum(height + max(c.tower)) + count(*) FILTER (WHERE height < min(c.seconds) + 9) FROM towers) FROM calls c GROUP BY ROLLUP (kind)
SELECT kind, (SELECT (SELECT max(c.id) + min(t.height)) FROM towers t WHERE t.tower > avg(c.tower)) FROM calls c GROUP BY 1
SELECT tower, (SELECT (SELECT sum(height + c.tower)) FROM towers), (SELECT count(*) FILTER (WHERE c.dropped)) FROM calls c GROUP BY 1
SELECT kind, (SELECT string_agg(c.kind, ',' ORDER BY c.id)), (WITH w AS (SELECT max(c.charge) AS m) SELECT m FROM w) FROM calls c WHERE id < 20 GROUP BY 1
SELECT kind, (SELECT max(n) FROM towers t, generate_series(t.height, min(c.id)) n) FROM calls c GROUP BY 1
SELECT id, (SELECT max(c.id)) FROM calls c
SELECT id FROM calls c WHERE id = (SELECT max(c.id))
SELECT (SELECT sum(max(c.id))) FROM calls c
SELECT * FROM calls c, LATERAL (SELECT max(c.id)) l
SELECT tower, (SELECT sum(seconds) / (SELECT max(height) FROM towers x WHERE x.region = t.region) FROM calls c WHERE c.tower = t.tower) FROM towers t
SELECT tower FROM towers t WHERE EXISTS (SELECT t.* FROM calls c WHERE c.tower = t.tower)
SELECT (SELECT v.*) AS m, l.* FROM (VALUES (1), (NULL)) v(n), regions g, LATERAL (SELECT g.*, v.*) l
SELECT (SELECT absent.*) FROM regions
SELECT tower, (SELECT count(*) FROM (SELECT 1 FROM calls LIMIT t.height OFFSET t.tower * 25) x) FROM towers t
SELECT tower FROM towers t WHERE EXISTS (SELECT FROM repairs r WHERE r.tower = t.tower OFFSET t.height % 4)
SELECT t.tower, EXISTS (SELECT FROM repairs r WHERE r.tower IS NOT DISTINCT FROM t.tower), (SELECT sum(id) FROM calls c WHERE t.tower - 1 IS NOT DISTINCT FROM c.tower) FROM towers t
SELECT id FROM calls c WHERE NOT EXISTS (SELECT FROM calls d WHERE d.kind IS NOT DISTINCT FROM c.kind AND d.charge IS NOT DISTINCT FROM c.charge AND d.id > c.id)
SELECT id FROM calls c WHERE seconds IN (SELECT seconds FROM calls d WHERE dropped AND (d.tower = c.tower OR d.tower IS NULL AND c.tower IS NULL))
SELECT a.code, (SELECT count(*) FROM shifts b WHERE b.code IS NOT DISTINCT FROM a.code), (SELECT count(*) FROM shifts b WHERE b.starts IS NOT DISTINCT FROM a.starts) FROM shifts a
