SELECT id, row_number() OVER w, ntile(7) OVER w, ntile(1000) OVER w, lag(seconds) OVER w, lead(seconds, 2, 0.5::float8) OVER w, lag(kind, tower - 9, 'none') OVER w FROM calls WINDOW w AS (PARTITION BY kind ORDER BY id)
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM calls WINDOW p AS (PARTITION BY tower), w AS (p ORDER BY seconds / 10 DESC)
SELECT id, count(*) OVER (), sum(charge) OVER (ORDER BY tower), avg(seconds) FILTER (WHERE dropped) OVER (PARTITION BY kind) FROM calls
SELECT id, array_agg(seconds) OVER w, string_agg(kind, '') OVER w, round(stddev(seconds) OVER w, 5) FROM calls WINDOW w AS (ORDER BY id ROWS BETWEEN 11 PRECEDING AND 2 FOLLOWING)
SELECT id, count(*) OVER (ORDER BY start_time RANGE '1 hour' PRECEDING), max(id) OVER (ORDER BY start_time::date DESC RANGE BETWEEN CURRENT ROW AND interval '1 day' FOLLOWING) FROM calls
SELECT id, count(*) OVER (ORDER BY charge RANGE BETWEEN 0.255 PRECEDING AND 1 FOLLOWING) FROM calls
SELECT kind, count(*) / sum(count(*)) OVER (), rank() OVER (ORDER BY sum(seconds)) FROM calls GROUP BY 1 HAVING count(*) > 1
SELECT * FROM (SELECT id, tower, row_number() OVER (PARTITION BY tower ORDER BY seconds DESC, id) n FROM calls) s WHERE n <= 2 AND tower > 5 AND id > 100
SELECT DISTINCT max(id) OVER (PARTITION BY kind) FROM calls
SELECT id FROM calls ORDER BY rank() OVER (ORDER BY -id) LIMIT 3
SELECT sum(id) OVER (), row_number() OVER () FROM calls WHERE false
SELECT rank() FROM calls
SELECT abs(id) OVER () FROM calls
SELECT id FROM calls WHERE rank() OVER () = 1
SELECT sum(id) OVER () FROM calls GROUP BY kind
SELECT sum(id) OVER w FROM calls
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM calls
SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM calls
SELECT sum(id) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM calls
SELECT count(DISTINCT id) OVER () FROM calls
SELECT lag(id, 1.5) OVER () FROM calls
