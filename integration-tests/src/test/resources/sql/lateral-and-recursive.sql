SELECT t.tower, n FROM towers t, LATERAL generate_series(1, t.tower % 4) n
SELECT t.tower, n.* FROM towers t LEFT JOIN generate_series(1, t.tower % 4) WITH ORDINALITY n ON n > 1 AND height > 5
SELECT region, part FROM regions, unnest(string_to_array(region || ',' || country, ',')) part
SELECT t.tower, c.* FROM towers t CROSS JOIN LATERAL (SELECT id, charge, kind, ARRAY[id, seconds] FROM calls WHERE tower = t.tower ORDER BY start_time DESC LIMIT 2) c
SELECT t.tower, c.n, c.total FROM towers t LEFT JOIN LATERAL (SELECT count(*) n, sum(charge) total FROM calls WHERE tower = t.tower GROUP BY dropped) c ON n > 6 WHERE height < 20
SELECT region, count(*), sum(doubled), count(DISTINCT tripled) FROM towers, LATERAL (SELECT height * 2 AS doubled) a, LATERAL (SELECT doubled + height AS tripled) b WHERE tripled > 9 GROUP BY 1
SELECT * FROM regions g, repairs r JOIN LATERAL (SELECT g.country || r.cost AS label) l ON cost < 10
SELECT * FROM regions g, towers t JOIN repairs r USING (tower) JOIN LATERAL (SELECT g.country) l ON cost < 10
SELECT * FROM regions, LATERAL (SELECT 1 AS one) l
SELECT count(*) FROM regions, LATERAL (SELECT FROM towers WHERE towers.region = regions.region) l
SELECT count(DISTINCT r) FROM towers, LATERAL (SELECT random() + length(coalesce(region, '')) AS r) l
SELECT tower, (SELECT sum(n) FROM regions g, generate_series(length(g.region), t.height) n) FROM towers t
SELECT * FROM towers t RIGHT JOIN LATERAL (SELECT t.height) l ON true
SELECT * FROM towers t JOIN LATERAL (SELECT t.height) l ON height > 0
SELECT * FROM towers t, (SELECT t.height) l
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 100) SELECT sum(n), count(*) FROM c
WITH RECURSIVE c(n) AS (VALUES (1), (1) UNION SELECT n * 3 % 7 FROM c) SELECT a.n, b.n FROM c a, c b
WITH RECURSIVE reach AS (SELECT 3 AS tower UNION SELECT seconds % 29 FROM calls JOIN reach USING (tower) WHERE id < 90) TABLE reach
WITH RECURSIVE seed AS (SELECT 1.5 AS x), c AS (SELECT x, 'a' AS path FROM seed UNION ALL SELECT 7, 'b' UNION ALL SELECT c.x * seed.x, path || '/' FROM c, seed WHERE c.x < 20), last AS (SELECT max(x) FROM c) SELECT * FROM c, last
WITH RECURSIVE c(n, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT m, path || ARRAY[m] FROM c, generate_series(1, 3) m WHERE m <> ALL (path)) TABLE c
WITH RECURSIVE c(n) AS (SELECT NULL::int UNION SELECT n + 1 FROM c) TABLE c
WITH RECURSIVE c(n) AS (SELECT 1 WHERE false UNION ALL SELECT n + 1 FROM c) TABLE c
WITH RECURSIVE c(n) AS (WITH step AS (SELECT 2 AS s) SELECT s FROM step UNION ALL SELECT n + s FROM c, step WHERE n < 9) TABLE c
WITH RECURSIVE c AS (SELECT 1 UNION ALL SELECT 2) TABLE c
SELECT tower, (WITH RECURSIVE c(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM c WHERE n < height) SELECT sum(n) FROM c) FROM towers
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM c WHERE n < 3) TABLE c
WITH RECURSIVE c(n) AS (SELECT n FROM c UNION ALL SELECT 1) TABLE c
WITH RECURSIVE c(n) AS (SELECT n FROM c) TABLE c
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT a.n FROM c a, c b) TABLE c
SELECT t.tower, l.* FROM towers t, towers u, LATERAL (SELECT date_trunc(CASE WHEN t.height > 9 THEN 'day' ELSE 'hour' END, timestamp '2027-01-02 03:04'), to_char(timestamp '2027-01-02', t.region), t.region ~ u.region AS m) l WHERE u.tower = 1
SELECT l.* FROM (VALUES ('UTC', 'dow', 'g'), ('Asia/Tokyo', 'hour', 'i')) v(z, f, g), LATERAL (SELECT timestamptz '2027-01-02 03:04Z' AT TIME ZONE z, date_trunc(replace(f, 'dow', 'day'), timestamp '2027-01-02 03:04'), regexp_replace('aAa', 'a', f, g)) l
SELECT t.tower, l.* FROM towers t, LATERAL (SELECT id FROM calls WHERE tower = t.tower ORDER BY id LIMIT t.height % 3) l
SELECT t.tower, l.* FROM towers t, LATERAL (SELECT percentile_disc(t.height / 30.0) WITHIN GROUP (ORDER BY id) FROM calls WHERE tower = t.tower) l
SELECT t.tower, l.* FROM towers t, LATERAL (SELECT * FROM unnest(ARRAY[t.tower, 3]) n, LATERAL (SELECT id FROM calls WHERE tower > n AND seconds > t.height ORDER BY id LIMIT 1) z) l
SELECT t.tower, (SELECT sum(id) FROM repairs r, LATERAL (SELECT id FROM calls WHERE tower = r.tower AND seconds > t.height ORDER BY id LIMIT 2) z WHERE r.tower = t.tower) FROM towers t
SELECT t.tower FROM towers t WHERE EXISTS (SELECT FROM repairs r, unnest(ARRAY[r.cost, t.height]) n WHERE r.tower = t.tower AND n > 8 AND n % 2 = 1)
SELECT t.tower, id FROM towers t, LATERAL (SELECT id, tower FROM calls WHERE tower = t.tower ORDER BY id LIMIT 1) l WHERE 100 / l.tower > 9
SELECT tower, n FROM towers FULL JOIN repairs USING (tower), generate_series(1, tower % 3) n
SELECT tower, id FROM towers FULL JOIN repairs USING (tower) LEFT JOIN LATERAL (SELECT id FROM calls c WHERE c.tower = coalesce(towers.tower, 0) ORDER BY id LIMIT 1) l ON true
SELECT code, l.*, l.c = 'a ' FROM shifts, LATERAL (SELECT code AS c, code || '|' AS d, (SELECT count(*) FROM shifts s WHERE s.code < shifts.code)) l
SELECT t.tower, l.* FROM towers t, LATERAL (SELECT array_agg(id ORDER BY -id) FROM (SELECT id FROM calls WHERE tower = t.tower ORDER BY id LIMIT 3) s) l
SELECT id, n FROM calls, generate_series(start_time, start_time + interval '1 day' * (id - 2), interval '7 hours' * (2 * (id % 2) - 1)) n WHERE id < 6
SELECT id, n FROM calls, generate_series(start_time + interval '30 days', start_time + interval '1 month' * id, '1 month') n WHERE id < 6
