-- name=q00
SELECT count(*) FROM hits

-- name=q01
SELECT count(*) FROM hits WHERE adv_engine_id <> 0

-- name=q02
SELECT sum(adv_engine_id), count(*), avg(resolution_width) FROM hits

-- name=q03
SELECT {{avg(user_id) @clickhouse avg(toInt128(user_id))}} / 1000000000000000 FROM hits

-- name=q04
SELECT count(DISTINCT user_id) FROM hits

-- name=q05
SELECT count(DISTINCT search_phrase) FROM hits

-- name=q06
SELECT min(event_date), max(event_date) FROM hits

-- name=q07
SELECT adv_engine_id, count(*) FROM hits WHERE adv_engine_id <> 0 GROUP BY 1 ORDER BY 2 DESC, 1

-- name=q08
SELECT region_id, count(DISTINCT user_id) AS user_count FROM hits
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q09
SELECT region_id, sum(adv_engine_id), count(*) AS view_count, avg(resolution_width), count(DISTINCT user_id) AS user_count FROM hits
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10

-- name=q10
SELECT mobile_phone_model, count(DISTINCT user_id) AS user_count FROM hits
WHERE mobile_phone_model <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q11
SELECT mobile_phone, mobile_phone_model, count(DISTINCT user_id) AS user_count FROM hits
WHERE mobile_phone_model <> ''
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q12
SELECT search_phrase, count(*) AS view_count FROM hits
WHERE search_phrase <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q13
SELECT search_phrase, count(DISTINCT user_id) AS user_count FROM hits
WHERE search_phrase <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q14
SELECT search_engine_id, search_phrase, count(*) AS view_count FROM hits
WHERE search_phrase <> ''
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q15
SELECT user_id, count(*) AS view_count FROM hits
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q16
SELECT user_id, search_phrase, count(*) AS view_count FROM hits
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q17
SELECT count(*), sign(min(view_count)) FROM (SELECT user_id, search_phrase, count(*) AS view_count FROM hits GROUP BY 1, 2 LIMIT 10) any_groups

-- name=q18
SELECT user_id, extract(minute FROM event_time) AS minute_number, search_phrase, count(*) AS view_count FROM hits
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 10

-- name=q19
SELECT user_id FROM hits WHERE user_id = 313490885347793156

-- name=q20
SELECT count(*) FROM hits WHERE url LIKE '%google%'

-- name=q21
SELECT search_phrase, min(url), count(*) AS view_count FROM hits
WHERE url LIKE '%google%' AND search_phrase <> ''
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10

-- name=q22
SELECT search_phrase, min(url), min(title), count(*) AS view_count, count(DISTINCT user_id) AS user_count FROM hits
WHERE title LIKE '%Google%' AND url NOT LIKE '%.google.%' AND search_phrase <> ''
GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 10

-- name=q23
SELECT * FROM hits WHERE url LIKE '%google%' ORDER BY event_time, watch_id LIMIT 10

-- name=q24
SELECT search_phrase FROM hits WHERE search_phrase <> '' ORDER BY event_time, watch_id LIMIT 10

-- name=q25
SELECT search_phrase FROM hits WHERE search_phrase <> '' ORDER BY search_phrase LIMIT 10

-- name=q26
SELECT search_phrase FROM hits WHERE search_phrase <> '' ORDER BY event_time, search_phrase LIMIT 10

-- name=q27
SELECT counter_id, avg({{length(url) @clickhouse lengthUTF8(url)}}) AS mean_length, count(*) FROM hits WHERE url <> ''
GROUP BY 1 HAVING count(*) > 6000 * SCALE_FACTOR ORDER BY 2 DESC, 1 LIMIT 25

-- name=q28
SELECT {{regexp_replace(referer, '^https?://(?:www\.)?([^/]+)/.*$', '\1') @clickhouse replaceRegexpOne(referer, '^https?://(?:www\\.)?([^/]+)/.*$', '\\1')}} AS host_name,
  avg({{length(referer) @clickhouse lengthUTF8(referer)}}) AS mean_length, count(*), min(referer) FROM hits WHERE referer <> ''
GROUP BY 1 HAVING count(*) > 6000 * SCALE_FACTOR ORDER BY 2 DESC, 1 LIMIT 25

-- name=q29
SELECT sum(resolution_width),
  sum(resolution_width + 1), sum(resolution_width + 2), sum(resolution_width + 3), sum(resolution_width + 4), sum(resolution_width + 5),
  sum(resolution_width + 6), sum(resolution_width + 7), sum(resolution_width + 8), sum(resolution_width + 9), sum(resolution_width + 10),
  sum(resolution_width + 11), sum(resolution_width + 12), sum(resolution_width + 13), sum(resolution_width + 14), sum(resolution_width + 15),
  sum(resolution_width + 16), sum(resolution_width + 17), sum(resolution_width + 18), sum(resolution_width + 19), sum(resolution_width + 20),
  sum(resolution_width + 21), sum(resolution_width + 22), sum(resolution_width + 23), sum(resolution_width + 24), sum(resolution_width + 25),
  sum(resolution_width + 26), sum(resolution_width + 27), sum(resolution_width + 28), sum(resolution_width + 29), sum(resolution_width + 30),
  sum(resolution_width + 31), sum(resolution_width + 32), sum(resolution_width + 33), sum(resolution_width + 34), sum(resolution_width + 35),
  sum(resolution_width + 36), sum(resolution_width + 37), sum(resolution_width + 38), sum(resolution_width + 39), sum(resolution_width + 40),
  sum(resolution_width + 41), sum(resolution_width + 42), sum(resolution_width + 43), sum(resolution_width + 44), sum(resolution_width + 45),
  sum(resolution_width + 46), sum(resolution_width + 47), sum(resolution_width + 48), sum(resolution_width + 49), sum(resolution_width + 50),
  sum(resolution_width + 51), sum(resolution_width + 52), sum(resolution_width + 53), sum(resolution_width + 54), sum(resolution_width + 55),
  sum(resolution_width + 56), sum(resolution_width + 57), sum(resolution_width + 58), sum(resolution_width + 59), sum(resolution_width + 60),
  sum(resolution_width + 61), sum(resolution_width + 62), sum(resolution_width + 63), sum(resolution_width + 64), sum(resolution_width + 65),
  sum(resolution_width + 66), sum(resolution_width + 67), sum(resolution_width + 68), sum(resolution_width + 69), sum(resolution_width + 70),
  sum(resolution_width + 71), sum(resolution_width + 72), sum(resolution_width + 73), sum(resolution_width + 74), sum(resolution_width + 75),
  sum(resolution_width + 76), sum(resolution_width + 77), sum(resolution_width + 78), sum(resolution_width + 79), sum(resolution_width + 80),
  sum(resolution_width + 81), sum(resolution_width + 82), sum(resolution_width + 83), sum(resolution_width + 84), sum(resolution_width + 85),
  sum(resolution_width + 86), sum(resolution_width + 87), sum(resolution_width + 88), sum(resolution_width + 89)
FROM hits

-- name=q30
SELECT search_engine_id, client_ip, count(*) AS view_count, sum(is_refresh), avg(resolution_width) FROM hits
WHERE search_phrase <> ''
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q31
SELECT watch_id, client_ip, count(*) AS view_count, sum(is_refresh), avg(resolution_width) FROM hits
WHERE search_phrase <> ''
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q32
SELECT watch_id, client_ip, count(*) AS view_count, sum(is_refresh), avg(resolution_width) FROM hits
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q33
SELECT url, count(*) AS view_count FROM hits
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q34
SELECT 1 AS constant_key, url, count(*) AS view_count FROM hits
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name=q35
SELECT client_ip, client_ip - 1, client_ip - 2, client_ip - 3, count(*) AS view_count FROM hits
GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC, 1, 2, 3, 4 LIMIT 10

-- name=q36
SELECT url, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND dont_count_hits = 0 AND is_refresh = 0 AND url <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q37
SELECT title, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND dont_count_hits = 0 AND is_refresh = 0 AND title <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=q38
SELECT url, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND is_refresh = 0 AND is_link <> 0 AND is_download = 0
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10 OFFSET 1000

-- name=q39
SELECT traffic_source_id, search_engine_id, adv_engine_id, CASE WHEN search_engine_id = 0 AND adv_engine_id = 0 THEN referer ELSE '' END AS source_url, url, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND is_refresh = 0
GROUP BY 1, 2, 3, 4, 5 ORDER BY 6 DESC, 1, 2, 3, 4, 5 LIMIT 10 OFFSET 1000

-- name=q40
SELECT url_hash, event_date, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND is_refresh = 0 AND traffic_source_id IN (-1, 6) AND referer_hash = 3002287510484156416
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10 OFFSET 100

-- name=q41
SELECT window_client_width, window_client_height, count(*) AS view_count FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-01' AND event_date <= '2013-07-31' AND is_refresh = 0 AND dont_count_hits = 0 AND url_hash = 3002287510484156416
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10 OFFSET 100

-- name=q42
SELECT date_trunc('minute', event_time) AS minute_start, count(*) FROM hits
WHERE counter_id = 62 AND event_date >= '2013-07-14' AND event_date <= '2013-07-15' AND is_refresh = 0 AND dont_count_hits = 0
GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 1000
