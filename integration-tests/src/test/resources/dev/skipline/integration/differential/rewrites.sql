-- Keys of different types
SELECT count(*) FROM (VALUES (5)) l(a) JOIN (VALUES (4294967301), (7)) r(b) ON a = b
SELECT a, b FROM (VALUES (5)) l(a) LEFT JOIN (VALUES (4294967301)) r(b) ON a = b
SELECT a, b FROM (VALUES (5::smallint), (6::smallint), (7::smallint)) l(a) FULL JOIN (VALUES (65541), (6)) r(b) ON a = b
SELECT sensor, n FROM readings LEFT JOIN (VALUES (4294967297), (4294967297), (2)) w(n) ON sensor = n
SELECT sensor, n FROM readings FULL JOIN (VALUES (4294967297::numeric(12, 0)), (2::numeric(12, 0))) w(n) ON sensor = n
SELECT count(*) FROM readings WHERE sensor IN (SELECT 4294967297 UNION SELECT 3)
SELECT sensor FROM readings INTERSECT SELECT 4294967297
SELECT sensor FROM (VALUES (1.00), (2.00)) v(sensor) JOIN readings USING (sensor)
SELECT sensor FROM readings JOIN (VALUES (1.0), (2.00)) v(sensor) USING (sensor)

-- Guards
SELECT CASE WHEN samples > 0 AND tag = 'a' THEN total / samples END, count(*) FROM readings LEFT JOIN tags USING (sensor) GROUP BY 1
SELECT count(*) FROM readings r JOIN tags t ON t.sensor <= r.sensor WHERE samples = 0 OR total / samples > length(tag)
SELECT coalesce(nullif(length(tag), 1), CASE WHEN tag IS NOT NULL THEN raw::int END), count(*) FROM readings LEFT JOIN tags USING (sensor) GROUP BY 1
SELECT tag, sum(total / samples) FROM readings r JOIN tags t ON r.total > t.sensor GROUP BY 1
SELECT raw::int, count(*) FROM readings r JOIN tags t ON r.total > t.sensor GROUP BY 1
SELECT sum(CASE WHEN samples <> 0 OR raw LIKE '%4%' THEN total / samples * 0.5 ELSE 0 END), max(coalesce(nullif(samples, 2), total / samples * 0.5)) FROM readings
SELECT sum((SELECT total / samples)) FILTER (WHERE samples <> 0) FROM readings

-- Values that are equal but distinct
SELECT date '2027-02-01' + span * weight, count(*) FROM (SELECT sensor, CASE WHEN total = 10 THEN interval '1 month' ELSE interval '30 days' END AS span FROM readings) r JOIN (SELECT sensor, 1 AS weight FROM tags) t USING (sensor) GROUP BY 1
SELECT origin + CASE WHEN total = 10 THEN interval '1 month' ELSE interval '30 days' END, count(*) FROM readings JOIN (SELECT sensor, date '2027-02-01' + length(tag) AS origin FROM tags) t USING (sensor) GROUP BY 1
SELECT atan2(level, -length(tag)) < 0, count(*) FROM levels JOIN tags USING (sensor) GROUP BY 1
SELECT (CASE WHEN total = 10 THEN 1.0 ELSE 1.00 END * length(tag))::text, count(*) FROM readings JOIN tags USING (sensor) GROUP BY 1
SELECT count(*) FROM levels WHERE atan2(level, -1) < 0
SELECT level::text, count(*) FROM levels GROUP BY 1
SELECT sensor, min(level), max(level), sum(level), avg(level) FROM levels WHERE sensor > 1 GROUP BY 1
SELECT level, count(*) FROM levels WHERE sensor = 3 GROUP BY 1
SELECT min(negative_zero), max(negative_zero), sum(negative_zero), percentile_disc(0.5) WITHIN GROUP (ORDER BY negative_zero) FROM levels
SELECT min(negative_zero), max(negative_zero) FROM levels
SELECT DISTINCT negative_zero FROM levels
SELECT negative_zero FROM levels UNION SELECT 1
SELECT sum(DISTINCT negative_zero), array_agg(DISTINCT negative_zero) FROM levels

-- A rollup with a constant key
SELECT count(*) FROM tags WHERE tag IN ('a', 'c')
SELECT count(*) FROM tags WHERE tag LIKE 'a' OR tag = 'c'

-- The scale of each numeric
SELECT count(*) FROM readings WHERE (CASE WHEN sensor = 1 THEN 1 ELSE 0.5 END)::text = '1'
SELECT coalesce(price, 0), greatest(price, 2), least(price, 2.5), CASE WHEN sensor = 1 THEN price ELSE total END, ARRAY[price, 1] FROM readings
SELECT price FROM readings UNION ALL SELECT total FROM readings UNION ALL SELECT 0.5
SELECT v, v / 3, v * v FROM (VALUES (1), (2.5), (3.125)) t(v)
SELECT lag(price, 1, 0) OVER (ORDER BY total) FROM readings
SELECT sensor, sum(CASE WHEN total > 8 THEN price ELSE 0 END), avg(coalesce(price, 0)), min(coalesce(-price, 7)), max(coalesce(price, 7.5)) FROM readings GROUP BY 1
SELECT coalesce(price, 0), count(*) FROM readings GROUP BY 1
SELECT sensor, sum(total * rate) FROM readings JOIN (VALUES (1, 0.5), (2, 2), (3, 1.125)) v(sensor, rate) USING (sensor) GROUP BY 1
SELECT sensor, sum(coalesce(price, 0)) FROM readings GROUP BY 1 HAVING sum(coalesce(price, 0))::text <> '0' ORDER BY 2 DESC LIMIT 2
SELECT * FROM prices
SELECT sum(x), max(x) FROM (SELECT price AS x FROM readings WHERE sensor = 2 UNION ALL SELECT total FROM readings) u

-- Variances far from zero
SELECT var_pop(x) FROM (VALUES (900000001::float8), (900000002), (900000004), (900000005)) v(x)
-- The last bit depends on the order in which the nodes reply.
SELECT var_pop(shifted)::numeric(20, 13), var_samp(shifted)::numeric(20, 13), var_pop(shifted) * 0, var_samp(shifted) * 0 FROM levels
-- A volatile FILTER guards its argument too.
SELECT sum((SELECT total / samples)) FILTER (WHERE samples <> 0 AND random() < 2) FROM readings
-- The partial aggregate fails for a row that the join discards.
SELECT tag, sum(total / samples) FROM readings r JOIN tags t ON t.sensor = r.sensor * 2 - 1 AND t.sensor <> r.sensor + 1 GROUP BY 1

-- Each group has the key of one of its own rows, not an equal key of another group.
SELECT k, v::text FROM (VALUES (1, 0.00), (2, 0), (2, 0), (3, NULL), (4, 0.0)) t(k, v) GROUP BY k, v
SELECT k, v::text FROM (VALUES (1, 1e30), (2, 1e30 + 0.0), (3, 1e30 + 0.00)) t(k, v) GROUP BY k, v
SELECT k, v::text FROM (VALUES (1, interval '1 month'), (2, '30 days'), (3, '720 hours'), (4, NULL)) t(k, v) GROUP BY k, v
SELECT k, v::text FROM (VALUES (1, ARRAY[1.0]), (2, ARRAY[1.00])) t(k, v) GROUP BY k, v
SELECT k, v::text, a::text FROM (SELECT k, v, ARRAY[v] AS a FROM (VALUES (1, '-0'::float8), (2, 0), (3, '-0')) t(k, v)) u GROUP BY k, v, a
SELECT k, v::text FROM (SELECT DISTINCT k, v FROM (VALUES (1, 0.00), (2, 0), (2, 0)) t(k, v)) u
SELECT k, v::text FROM (SELECT 1, 0.00 UNION SELECT 2, 0 UNION SELECT 3, 0.0) t(k, v)
SELECT k, v::text FROM (VALUES (1, 0.00), (2, 0), (3, 0.0) EXCEPT VALUES (1, 0.00)) t(k, v)
SELECT k, v::text FROM (VALUES (1, interval '1 month'), (2, '30 days') INTERSECT VALUES (3, interval '1 month'), (2, '30 days')) t(k, v)
SELECT sensor, v::text FROM (SELECT sensor, coalesce(price * 0, 0) AS v FROM readings GROUP BY 1, 2) t
SELECT sensor, v::text FROM (SELECT sensor, round(1.0, sensor) AS v, count(*) FROM readings GROUP BY 1, 2) t
SELECT raw, v::text FROM (SELECT raw, CASE WHEN raw = '40' THEN interval '1 month' ELSE interval '30 days' END AS v FROM readings GROUP BY 1, 2) t
SELECT sensor, v::text FROM (SELECT DISTINCT sensor, CASE WHEN sensor = 1 THEN interval '1 day' ELSE interval '24 hours' END AS v FROM readings) t
SELECT sensor, v::text FROM (SELECT sensor, ARRAY[level] AS v FROM levels WHERE sensor > 1 GROUP BY 1, 2) t

-- regr_count computes no sums, so it cannot overflow.
SELECT regr_count(y, x) FROM (VALUES (1e308::float8, -1e308::float8), (1e308, 1e308), ('NaN', 'Infinity'), (NULL, 1), (1, NULL)) t(y, x)
SELECT sensor, regr_count(shifted * 1e299, level), regr_count(level, level), regr_count(level, NULL::float8) FROM levels GROUP BY 1
SELECT shifted, regr_count(shifted * 1e299, negative_zero) OVER (ORDER BY shifted) FROM levels
SELECT regr_count(total / samples, price) FILTER (WHERE samples <> 0), regr_count(1, 2), regr_count(total, 1e300) FROM readings
SELECT coalesce(NULL::integer, NULL), coalesce(NULL::date, NULL), coalesce(NULL::numeric, NULL)
SELECT count(*) FROM (SELECT 16777217 EXCEPT SELECT 16777216 EXCEPT SELECT 1::real) s
SELECT count(*) FROM (SELECT 16777217 INTERSECT SELECT 16777216 INTERSECT SELECT 16777216::real) s
SELECT max(x)::bigint FROM (SELECT 16777217 UNION ALL SELECT 1::real UNION ALL SELECT 1::float8) s(x)
SELECT i, ntile(x) OVER (PARTITION BY i / 10 ORDER BY i) FROM (VALUES (1, NULL), (2, NULL), (3, 3), (4, NULL), (5, 1), (6, 9), (11, 2), (12, NULL)) v(i, x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::real), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x ASC RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT x::text, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM (VALUES ('inf'::float8), ('-inf'), ('nan'), ('5'), (NULL)) v(x)
SELECT count(*) FROM (SELECT ARRAY[16777217] EXCEPT SELECT ARRAY[16777216] EXCEPT SELECT ARRAY[1::real]) s
SELECT total, count(*) OVER (ORDER BY total RANGE (SELECT 2) PRECEDING) FROM readings
