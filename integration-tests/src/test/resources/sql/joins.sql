SELECT * FROM calls JOIN towers USING (tower) WHERE id < 50
SELECT * FROM repairs FULL JOIN towers USING (tower) LEFT JOIN regions USING (region)
SELECT tower, r.tower, t.* FROM repairs r RIGHT JOIN towers t USING (tower)
SELECT j.* FROM (towers JOIN regions USING (region)) j(a, b)
SELECT * FROM calls JOIN towers USING (id)
SELECT country, count(*), avg(seconds), avg(charge), max(kind) FROM calls c, regions g, towers t WHERE c.tower = t.tower AND t.region = g.region AND country <> 'c0' GROUP BY 1
SELECT region, kind, date_trunc('day', start_time), count(DISTINCT seconds), sum(charge * height) FROM calls LEFT JOIN towers USING (tower) GROUP BY 1, 2, 3
SELECT t.tower, count(*), count(id), sum(coalesce(seconds, 7)), count(*) FILTER (WHERE id IS NULL) FROM towers t LEFT JOIN calls USING (tower) GROUP BY 1
SELECT t.tower, coalesce(kind, 'none'), count(*), count(*) FILTER (WHERE dropped), avg(seconds) FROM towers t LEFT JOIN calls USING (tower) GROUP BY 1, 2
SELECT count(*), sum(seconds) FROM calls JOIN towers USING (tower) WHERE region = 'nothing'
SELECT id, region FROM calls LEFT JOIN towers USING (tower) ORDER BY region DESC, id LIMIT 9
SELECT id FROM calls c LEFT JOIN towers t USING (tower) WHERE t.tower IS NULL
SELECT id, t.tower FROM calls c JOIN towers t ON c.charge = t.height
SELECT id, t.tower FROM calls c JOIN towers t ON c.seconds = t.height::float8
SELECT count(*) FROM calls c JOIN towers t ON c.tower IS NOT DISTINCT FROM t.tower
SELECT id, t.tower FROM calls c LEFT JOIN towers t ON nullif(c.tower, 3) IS NOT DISTINCT FROM nullif(t.tower, 4)::bigint
SELECT a.kind, a.dropped, a.n, b.n FROM (SELECT kind, dropped, count(*) n FROM calls GROUP BY 1, 2) a JOIN (SELECT nullif(kind, 'k1') kind, dropped, max(id) n FROM calls GROUP BY 1, 2) b ON a.kind IS NOT DISTINCT FROM b.kind AND (a.dropped = b.dropped OR (b.dropped IS NULL AND a.dropped IS NULL))
SELECT count(*), count(t.tower) FROM calls c LEFT JOIN towers t ON c.charge IS NOT DISTINCT FROM t.height
SELECT count(*) FROM (SELECT seconds::float8 x, start_time::date d FROM calls) a, (SELECT nullif(id % 5, 2)::float8 x, start_time::date d FROM calls WHERE id < 40) b WHERE a.x IS NOT DISTINCT FROM b.x AND b.d IS NOT DISTINCT FROM a.d
SELECT id FROM calls c WHERE NOT EXISTS (SELECT FROM (VALUES (''), ('k0'), (NULL)) v(kind) WHERE v.kind IS NOT DISTINCT FROM c.kind)
SELECT a, b FROM (VALUES (0), (NULL), (1)) l(a) LEFT JOIN (VALUES (0, 'zero'), (NULL, 'null')) r(x, b) ON a = x OR (a IS NULL AND x IS NULL)
SELECT count(*), sum(seconds) FROM calls CROSS JOIN regions
SELECT a.id, b.id FROM calls a JOIN calls b USING (tower, seconds) WHERE a.id < b.id
SELECT id, one FROM calls c LEFT JOIN (SELECT tower, 1 AS one FROM towers WHERE tower = 5) t USING (tower)
SELECT id, one FROM calls c LEFT JOIN (SELECT 1 AS one WHERE false) t ON true
SELECT * FROM repairs r LEFT JOIN towers t JOIN regions g ON t.region = g.region ON r.tower = t.tower
SELECT region, n FROM (SELECT tower, count(*) n FROM calls GROUP BY 1) c JOIN towers USING (tower)
SELECT h, count(id) FROM generate_series(timestamptz '2026-12-31 22:00', '2027-01-01 05:00', '1 hour') h LEFT JOIN calls ON date_trunc('hour', start_time) = h GROUP BY 1
SELECT count(*) FROM calls, (SELECT max(start_time) m FROM calls) s WHERE start_time > m - interval '3 hours'
SELECT id, label FROM calls JOIN (VALUES ('k0', 'zero'), ('k1', 'one'), (NULL, 'none')) v(kind, label) USING (kind)
SELECT cost, region, count(*) FROM calls c FULL JOIN repairs r ON c.tower = r.tower FULL JOIN towers t ON t.tower = c.seconds GROUP BY 1, 2
SELECT * FROM towers calls, calls
SELECT * FROM calls JOIN towers USING (tower, tower)
SELECT count(*) FROM generate_series(1, 60000) a, generate_series(1, 60000) b WHERE (a = b AND a % 3 = 0 AND b % 2 = 0) OR (a = b AND a % 11 = 0 AND b % 2 = 1)
SELECT id, height FROM calls c, towers t WHERE (c.tower = t.tower AND dropped AND region = 'r1') OR (t.tower = c.tower AND seconds > 90 AND region IS NULL) OR (c.tower = t.tower AND id < height)
SELECT id, height FROM calls c FULL JOIN towers t ON (c.tower = t.tower AND dropped) OR (c.tower = t.tower) WHERE (dropped AND region = 'r1') OR (id IS NULL AND height > 3) OR (seconds > 90 AND region IS NULL)
SELECT id, height FROM calls c LEFT JOIN towers t USING (tower) WHERE (kind = 'k1' AND region IS NULL) OR (kind = 'k2' AND region = 'r2')
SELECT count(*) FROM calls c JOIN towers t USING (tower) WHERE (height <> 5 AND id > 3 AND 100 / (height - 5) > 2) OR (height <> 5 AND id < 3 AND 100 / (height - 5) > 2)
SELECT a.region, b.region, count(*) FROM calls c JOIN towers a ON c.tower = a.tower JOIN towers b ON c.seconds = b.tower WHERE a.region <> b.region GROUP BY 1, 2
SELECT id, g.country FROM calls c, towers a, towers b, regions g, regions h WHERE c.tower = a.tower AND c.seconds = b.tower AND a.region = g.region AND b.region = h.region AND g.country = h.country
SELECT count(*) FROM (SELECT i % 20000 AS x, i * 3 % 20000 AS y FROM generate_series(1, 20000) i) f JOIN generate_series(1, 20000) a ON f.x = a JOIN generate_series(1, 20000) b ON f.y = b WHERE a % 400 = 1 OR b % 700 = 2
SELECT count(*) FROM (SELECT i AS x, i * 3 % 2000 AS y FROM generate_series(1, 3000) i) f JOIN generate_series(1, 2000) a ON f.x = a JOIN generate_series(1, 2000) b ON f.y = b WHERE a <> b
SELECT count(*) FROM calls c JOIN towers t ON c.id < 0 AND c.seconds >= t.tower AND c.seconds < 100 / (height - 5)
SELECT h, t.tower, count(id) FROM generate_series(timestamptz '2027-01-01', '2027-01-03', '1 day') h CROSS JOIN towers t LEFT JOIN calls c ON c.tower = t.tower AND start_time >= h AND start_time < h + interval '1 day' GROUP BY 1, 2
SELECT id, n FROM calls JOIN (VALUES (1, 3::bigint, 9223372036854775807), (2, -9223372036854775808, 1)) r(n, low, high) ON seconds BETWEEN low AND high
SELECT id, n FROM calls JOIN (VALUES (1, 90, 2147483647), (2, -2147483648, 1)) r(n, low, high) ON seconds BETWEEN low AND high
SELECT id, n FROM calls JOIN (VALUES (1, date '2027-01-01', date '2027-01-01'), (2, '2027-01-03', '2027-02-01')) r(n, low, high) ON start_time::date BETWEEN low AND high
SELECT id, low FROM calls FULL JOIN (SELECT n AS low, n % 20 = 0 AS flag FROM generate_series(0, 120, 10) n) r ON dropped = flag AND seconds >= low AND seconds < low + 7
SELECT id, n FROM calls JOIN (SELECT nullif(n, 40) AS n FROM generate_series(-200, 300) n WHERE n NOT BETWEEN 70 AND 72) s ON n = id - 150
SELECT n % 3, kind, count(DISTINCT id) FROM calls LEFT JOIN (SELECT nullif(n, 40)::bigint AS n FROM generate_series(9, 300) n) s ON n = seconds GROUP BY 1, 2
SELECT n % 3, count(*) FROM calls JOIN (SELECT n / 2 AS n FROM generate_series(9, 300) n) s ON n = seconds GROUP BY 1
SELECT id, s.* FROM calls LEFT JOIN (SELECT n / 4.0 AS quarter, n * interval '1 day' AS length, nullif(n, 3)::float8 AS number, 'x' || nullif(n, 5) AS label FROM generate_series(0, 99) n) s ON quarter = charge
SELECT id, s.* FROM calls JOIN (SELECT (n / 4.0)::numeric(8, 2) AS quarter, date '2027-01-01' + n AS day FROM generate_series(0, 99) n) s ON day = start_time::date
SELECT count(*), count(n) FROM calls LEFT JOIN (VALUES (1, timestamptz '2027-01-02', timestamptz '9999-12-31'), (2, '2027-01-02', '9999-12-31')) r(n, low, high) ON start_time >= low AND start_time < high
SELECT id, n FROM calls LEFT JOIN (VALUES (5), (-9223372036854775808), (9223372036854775807), (0)) r(n) ON n = seconds
SELECT v.k, count(*), sum(b.id) FROM (VALUES (1), (900)) v(k) LEFT JOIN calls a ON v.k = coalesce(a.id, 7) JOIN calls b ON b.id = coalesce(a.id, 7) GROUP BY 1
