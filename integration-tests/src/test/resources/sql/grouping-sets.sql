SELECT kind, dropped, count(*), sum(seconds), avg(seconds), avg(charge), min(start_time), max(kind) FROM calls GROUP BY ROLLUP (kind, dropped)
SELECT kind, dropped, tower, grouping(kind, dropped, tower), grouping(tower, kind), count(seconds), bool_or(dropped) FROM calls GROUP BY CUBE (1, 2, 3)
SELECT kind, tower, dropped, sum(charge) FILTER (WHERE id > 100) FROM calls GROUP BY GROUPING SETS ((kind, dropped), tower, (), dropped)
SELECT kind, dropped, count(DISTINCT tower), percentile_cont(0.5) WITHIN GROUP (ORDER BY seconds), count(*) FROM calls GROUP BY ROLLUP (kind, dropped)
SELECT kind, string_agg(seconds::text, ',' ORDER BY id DESC) FROM calls WHERE id < 30 GROUP BY ROLLUP (kind)
SELECT kind, count(*), avg(seconds), max(kind) FROM calls WHERE id < 0 GROUP BY GROUPING SETS (kind, (), ())
SELECT kind, count(DISTINCT id) FROM calls WHERE id < 0 GROUP BY ROLLUP (kind)
SELECT kind, dropped, count(*) FROM calls WHERE id < 0 GROUP BY dropped, ROLLUP (kind)
SELECT kind, dropped FROM calls GROUP BY CUBE (kind, dropped)
SELECT 1 FROM calls GROUP BY GROUPING SETS ((), ())
SELECT count(*) FROM calls GROUP BY GROUPING SETS ((), ())
SELECT count(*) FROM calls GROUP BY ROLLUP (kind), ROLLUP (kind, dropped)
SELECT count(*) FROM calls GROUP BY DISTINCT ROLLUP (kind), ROLLUP (kind, dropped)
SELECT kind, dropped, tower, count(*) FROM calls GROUP BY ROLLUP ((kind, dropped), tower)
SELECT kind, dropped, tower, count(*) FROM calls GROUP BY GROUPING SETS (ROLLUP (kind), GROUPING SETS (CUBE (dropped, tower)))
SELECT kind, count(*) FROM calls GROUP BY ROLLUP (kind) HAVING kind IS NULL
SELECT kind, count(*) FROM calls GROUP BY ROLLUP (kind) HAVING kind = 'k1'
SELECT kind, count(DISTINCT tower) FROM calls GROUP BY ROLLUP (kind) HAVING grouping(kind) = 1
SELECT kind, count(*) FROM calls GROUP BY ROLLUP (kind) HAVING false
SELECT * FROM (SELECT kind, dropped, count(*) n FROM calls GROUP BY dropped, ROLLUP (kind)) s WHERE dropped AND coalesce(kind, 'all') > 'a' AND n > 17
SELECT count(*) FROM (SELECT kind, sum(id) FROM calls GROUP BY ROLLUP (kind)) s
SELECT coalesce(kind, 'all'), tower / 10 + 1, sum(tower / 10), rank() OVER (PARTITION BY grouping(kind) ORDER BY count(*)) FROM calls GROUP BY ROLLUP (kind, tower / 10)
SELECT kind, count(*) FROM calls GROUP BY ROLLUP (kind) ORDER BY grouping(kind) DESC, kind LIMIT 3
SELECT date_trunc('day', start_time) AS day, charge, coalesce(charge, -1), ARRAY[tower], count(*) FROM calls GROUP BY ROLLUP (day, charge, 3, 4)
SELECT country, region, count(*), sum(seconds * height) FROM calls JOIN towers USING (tower) LEFT JOIN regions USING (region) GROUP BY ROLLUP (country, region)
SELECT region, kind, count(DISTINCT seconds) FROM calls JOIN towers USING (tower) GROUP BY CUBE (region, kind)
SELECT kind, count(DISTINCT n), sum(n) FROM (SELECT kind, tower, count(*) n FROM calls GROUP BY 1, 2) s GROUP BY ROLLUP (kind)
SELECT sum(n * (1 - 2 * is_total)) FROM (SELECT grouping(kind) is_total, count(DISTINCT id) n FROM calls WHERE random() < 0.5 GROUP BY ROLLUP (kind)) s
SELECT tower, (SELECT max(n) FROM (SELECT count(*) n FROM calls c WHERE c.tower = t.tower GROUP BY ROLLUP (kind)) s) FROM towers t
SELECT kind, grouping(kind) FROM calls GROUP BY kind
SELECT 'label', kind, count(*) FROM calls GROUP BY 1, ROLLUP (2)
SELECT grouping(tower) FROM calls GROUP BY ROLLUP (kind)
SELECT grouping(tower) FROM calls
SELECT kind FROM calls WHERE grouping(kind) = 0 GROUP BY kind
SELECT sum(grouping(kind)) FROM calls GROUP BY kind
SELECT grouping(kind) FROM calls GROUP BY kind, 1
SELECT tower FROM calls GROUP BY ROLLUP (kind)
SELECT 1 FROM calls GROUP BY CUBE (id, id, id, id, id, id, id), CUBE (id, id, id, id, id, id)
SELECT unnest(ARRAY[tower, seconds % 7]) AS party, count(*), sum(id) FROM calls GROUP BY 1
SELECT unnest(ARRAY[tower, 3]) + 1, generate_series(1, 3), count(*) FROM calls GROUP BY unnest(ARRAY[tower, 3]), 2 HAVING count(*) > 30
SELECT generate_series(1, id % 3) AS n, generate_series(1, count(*) / 199), array_agg(id ORDER BY -id) FILTER (WHERE id < 9) FROM calls GROUP BY n
SELECT count(*) FROM calls GROUP BY generate_series(1, tower % 4)
SELECT unnest(ARRAY[1, 2]), count(*) FROM calls WHERE id < 0 GROUP BY 1
SELECT unnest(ARRAY[tower]), count(*) FROM calls GROUP BY unnest(ARRAY[tower]) / 2
SELECT unnest(ARRAY[count(*)]) FROM calls GROUP BY 1
SELECT kind, string_agg(seconds::text, ',' ORDER BY id DESC), string_agg(seconds::text, ',' ORDER BY id), count(*), sum(charge) FROM calls WHERE id < 30 GROUP BY ROLLUP (kind)
SELECT tower, array_agg(id ORDER BY kind DESC NULLS LAST, id)::text, (array_agg(id ORDER BY charge, id DESC) FILTER (WHERE dropped))::text, array_agg(kind ORDER BY id)::text, array_agg(id ORDER BY id)::text, count(DISTINCT kind), avg(seconds) FILTER (WHERE NOT dropped) FROM calls GROUP BY tower HAVING count(*) > 1
SELECT array_agg(kind ORDER BY id)::text, array_agg(id ORDER BY kind, id)::text, count(*) FROM calls WHERE id < 0
SELECT id, (SELECT string_agg(d.kind, ',' ORDER BY d.id) || string_agg(d.kind, ',' ORDER BY d.id DESC) || count(*) FROM calls d WHERE d.tower = c.tower) FROM calls c WHERE id < 5
SELECT bool_and(a = b), sum(n) FROM (SELECT array_agg(id ORDER BY id + 1) a, array_agg(id ORDER BY id + 2) b, count(*) n FROM calls GROUP BY floor(random() * 5)) g
SELECT region, array_agg(cost ORDER BY -cost), array_agg(cost ORDER BY cost % 7, cost) FILTER (WHERE NULL), count(*) FILTER (WHERE false), count(*), sum(height) FROM towers JOIN repairs USING (tower) GROUP BY 1 HAVING region > 'r0'
SELECT kind, array_agg(id ORDER BY 100 / tower, id) FILTER (WHERE tower <> 0), array_agg(id ORDER BY 100 / seconds DESC, id) FILTER (WHERE seconds > 0 AND dropped), count(*) FROM calls WHERE id < 110 GROUP BY 1
