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
