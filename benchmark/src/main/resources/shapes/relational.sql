-- name=join_towers
SELECT t.site_class, count(*), sum(c.duration_seconds) FROM calls c JOIN towers t ON t.tower_id = c.tower_id GROUP BY 1

-- name=join_handsets_filtered
SELECT c.region, count(*), sum(h.list_price) FROM calls c JOIN handsets h ON h.handset_model = c.handset_model WHERE h.supports_5g GROUP BY 1

-- name=join_subscribers
SELECT s.credit_rating, count(*), sum(c.charge_amount) FROM calls c JOIN subscribers s ON s.subscriber_id = c.subscriber_id GROUP BY 1

-- name=join_three_dimensions
SELECT t.site_terrain, h.device_class, s.age_group, count(*) FROM calls c JOIN towers t ON t.tower_id = c.tower_id
JOIN handsets h ON h.handset_model = c.handset_model JOIN subscribers s ON s.subscriber_id = c.subscriber_id
WHERE s.credit_rating = 'C' GROUP BY 1, 2, 3

-- name=join_cross_table_expression
SELECT t.site_backhaul, avg(abs(c.latitude - t.site_latitude)) FROM calls c LEFT JOIN towers t ON t.tower_id = c.tower_id GROUP BY 1

-- name=in_subquery
SELECT call_type, count(*) FROM calls WHERE subscriber_id IN (SELECT subscriber_id FROM subscribers WHERE credit_rating = 'D') GROUP BY 1

-- name=not_in_subquery
SELECT count(*) FROM calls WHERE tower_id NOT IN (SELECT tower_id FROM towers WHERE site_class = 'macro')

-- name=in_long_list
SELECT count(*), sum(duration_seconds) FROM calls WHERE imei IN (${values imei 5000})

-- name=scalar_subquery
SELECT region, count(*) FROM calls WHERE setup_time_ms > (SELECT 3 * avg(setup_time_ms) FROM calls) GROUP BY 1

-- name=many_groups
SELECT count(*), max(call_count), sum(total_seconds) FROM (
  SELECT subscriber_id, tower_id, count(*) AS call_count, sum(duration_seconds) AS total_seconds FROM calls GROUP BY 1, 2) grouped

-- name=many_keys
SELECT region, call_type, network_type, handset_vendor, customer_segment, direction, count(*) FROM calls
GROUP BY 1, 2, 3, 4, 5, 6 ORDER BY 7 DESC, 1, 2, 3, 4, 5, 6 LIMIT 100

-- name=top_subscribers_by_avg
SELECT subscriber_id, avg(duration_seconds) FROM calls GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- name=select_distinct
SELECT DISTINCT city, handset_vendor FROM calls

-- name=distinct_on
SELECT DISTINCT ON (city) city, call_id, duration_seconds FROM calls ORDER BY city, duration_seconds DESC, call_id

-- name=top_rows
SELECT call_id, callee_number, setup_time_ms FROM calls ORDER BY setup_time_ms DESC, call_id LIMIT 100

-- name=top_rows_by_text
SELECT call_id, callee_number FROM calls ORDER BY callee_number, call_id LIMIT 100

-- name=large_offset
SELECT call_id, duration_seconds FROM calls ORDER BY duration_seconds DESC, call_id LIMIT 100 OFFSET 200000

-- name=window_row_number
SELECT count(*), sum(duration_seconds) FROM (
  SELECT duration_seconds, row_number() OVER (PARTITION BY tower_id ORDER BY duration_seconds DESC) AS row_index FROM calls WHERE roaming) ranked
WHERE row_index <= 3

-- name=window_lag
SELECT count(*) FROM (
  SELECT tower_id, lag(tower_id, 1, -1) OVER (PARTITION BY subscriber_id ORDER BY start_time, call_id) AS previous_tower FROM calls WHERE roaming) moves
WHERE previous_tower >= 0 AND previous_tower <> tower_id

-- name=window_running_sum
SELECT max(running_seconds), sum(running_seconds) FROM (
  SELECT sum(duration_seconds) OVER (PARTITION BY city ORDER BY start_time, call_id ROWS BETWEEN 9 PRECEDING AND CURRENT ROW) AS running_seconds
  FROM calls WHERE dropped) sums

-- name=union_all
SELECT region, sum(byte_count) FROM (
  SELECT region, bytes_downloaded AS byte_count FROM calls UNION ALL SELECT region, bytes_uploaded FROM calls) transfers GROUP BY 1

-- name=intersect
SELECT count(*) FROM (SELECT subscriber_id FROM calls WHERE dropped
  {{INTERSECT @clickhouse INTERSECT DISTINCT}} SELECT subscriber_id FROM calls WHERE roaming) subscriber_ids

-- name=skip_to_char window=1d placement=days
SELECT count(*), sum(setup_time_ms) FROM calls
WHERE {{to_char(start_time, 'YYYY-MM-DD') @duckdb strftime(start_time, '%Y-%m-%d') @clickhouse formatDateTime(start_time, '%F')}} = '${from_date}'

-- name=skip_time_as_text window=1d placement=days
SELECT count(*), sum(setup_time_ms) FROM calls WHERE CAST(start_time AS text) LIKE '${from_date} 09%'

-- name=skip_time_difference window=1d placement=days
SELECT count(*), sum(setup_time_ms) FROM calls
WHERE {{TIMESTAMP '${to}' - start_time BETWEEN INTERVAL '0 hours' AND INTERVAL '1 hour' @clickhouse dateDiff('millisecond', start_time, toDateTime64('${to}', 3, 'UTC')) BETWEEN 0 AND 3600000}}

-- name=skip_add_month window=1h placement=days
SELECT count(*), sum(setup_time_ms) FROM calls
WHERE start_time + INTERVAL '1 month' >= TIMESTAMP '${from}' + INTERVAL '1 month' AND start_time + INTERVAL '1 month' < TIMESTAMP '${to}' + INTERVAL '1 month'

-- name=skip_key_as_text
SELECT count(*), sum(setup_time_ms) FROM calls WHERE CAST(imei AS text) = '${value imei}'

-- name=skip_lower
SELECT count(*), sum(setup_time_ms) FROM calls WHERE lower(city) = ${value city}

-- name=skip_ilike
SELECT count(*), sum(setup_time_ms) FROM calls WHERE city ILIKE ${value city}

-- name=skip_case
SELECT count(*), sum(setup_time_ms) FROM calls WHERE CASE WHEN tower_id ${towers 100} THEN 'A' ELSE 'B' END = 'A'

-- name=skip_correlated_exists
SELECT count(*), sum(setup_time_ms) FROM calls c
WHERE {{EXISTS (SELECT 1 FROM towers t WHERE t.tower_id = c.tower_id AND t.city = ${value city}) @clickhouse tower_id IN (SELECT tower_id FROM towers WHERE city = ${value city})}}

-- name=skip_range_join window=3h placement=days
{{SELECT s.hour_start, count(*) FROM generate_series(TIMESTAMP '${from}', TIMESTAMP '${to}' - INTERVAL '1 hour', INTERVAL '1 hour') AS s(hour_start)
JOIN calls c ON c.start_time >= s.hour_start AND c.start_time < s.hour_start + INTERVAL '1 hour' GROUP BY 1
@clickhouse SELECT s.hour_start, count(*) FROM calls c CROSS JOIN (SELECT toDateTime('${from}') + 3600 * number AS hour_start FROM numbers(3)) s
WHERE c.start_time >= s.hour_start AND c.start_time < s.hour_start + INTERVAL '1 hour' GROUP BY 1}}

-- name=skip_or_of_keys
SELECT count(*), sum(setup_time_ms) FROM calls WHERE tower_id = ${value tower_id} OR imei = ${value imei}
