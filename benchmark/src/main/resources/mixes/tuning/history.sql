-- name=past_bill weight=4 window=30d placement=old scope=key
SELECT start_time, call_type, callee_number, duration_seconds, charge_amount FROM calls
WHERE subscriber_id = ${value subscriber_id} AND ${window} ORDER BY start_time, call_id LIMIT 2000

-- name=newest_record weight=2 window=all scope=key
SELECT start_time, call_type, tower_id, handset_model FROM calls WHERE subscriber_id = ${value subscriber_id}
ORDER BY start_time DESC, call_id LIMIT 1

-- name=year_over_year window=7d,30d placement=days periods=2 reads=all
SELECT extract(year FROM start_time) AS "year", region, count(*), sum(charge_amount) FROM calls
WHERE (${window})
  OR (start_time >= TIMESTAMP '${from}' - INTERVAL '1 year' AND start_time < TIMESTAMP '${to}' - INTERVAL '1 year')
GROUP BY 1, 2 ORDER BY 1, 2

-- name=control_totals window=7d,30d placement=old
SELECT CAST(start_time AS DATE) AS "day", count(*), sum(duration_seconds), sum(charge_amount), sum(bytes_downloaded)
FROM calls WHERE ${window} GROUP BY 1 ORDER BY 1

-- name=billing_day window=1d placement=old reads=all
SELECT tariff_plan, count(*), sum(charge_amount) FROM calls WHERE billing_date = DATE '${to_date}' GROUP BY 1 ORDER BY 1

-- name=rated_in_window window=1h,6h placement=old reads=all
SELECT mediation_host, count(*), min(start_time), max(start_time) FROM calls
WHERE rated_time >= '${from}' AND rated_time < '${to}' GROUP BY 1 ORDER BY 1

-- name=current_panel weight=12 window=1h,6h,1d
SELECT date_trunc('hour', start_time) AS "hour", network_type, count(*), count(*) FILTER (WHERE dropped)
FROM calls WHERE ${window} AND region = ${value region} GROUP BY 1, 2 ORDER BY 1, 2

-- name=current_towers weight=7 window=6h,1d,7d scope=towers
SELECT tower_id, count(*), avg(setup_time_ms) FROM calls WHERE ${window} AND tower_id ${towers 80} GROUP BY 1 ORDER BY 1
