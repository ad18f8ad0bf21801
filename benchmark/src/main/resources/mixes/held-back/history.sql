-- name=monthly_bills weight=4 window=90d,180d placement=old scope=key
SELECT date_trunc('month', start_time) AS "month", call_type, roaming, count(*), sum(ceil(duration_seconds / 60.0)), sum(charge_amount)
FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window} GROUP BY 1, 2, 3 ORDER BY 1, 2, 3

-- name=first_and_last_use weight=2 window=all scope=key
SELECT min(start_time), max(start_time) FROM calls WHERE subscriber_id = ${value subscriber_id} AND call_type = ${value call_type}

-- name=same_month_each_year window=all placement=old
SELECT extract(year FROM start_time) AS "year", customer_segment, sum(duration_seconds), avg(charge_amount) FROM calls
WHERE extract(month FROM start_time) = extract(month FROM DATE '${from_date}') AND city = ${value city} GROUP BY 1, 2 ORDER BY 1, 2

-- name=duplicate_audit window=1d placement=old
SELECT count(*), count(DISTINCT call_id), sum(charge_amount), min(start_time), max(start_time) FROM calls
WHERE CAST(start_time AS DATE) = DATE '${from_date}'

-- name=billing_cycle window=7d,30d placement=old reads=all
SELECT billing_date, roaming, sum(charge_amount) FROM calls
WHERE billing_date BETWEEN DATE '${from_date}' AND DATE '${to_date}' AND customer_segment = ${value customer_segment}
GROUP BY 1, 2 ORDER BY 1, 2

-- name=rating_delay window=1d placement=old reads=all
SELECT closing_reason, count(*), avg(extract(epoch FROM rated_time) - extract(epoch FROM start_time)) FROM calls
WHERE CAST(rated_time AS DATE) = DATE '${from_date}' GROUP BY 1 ORDER BY 1

-- name=current_revenue weight=12 window=3h,12h,1d
SELECT date_trunc('hour', start_time) AS "hour", customer_segment, sum(charge_amount), avg(duration_seconds)
FROM calls WHERE ${window} AND call_type = ${value call_type} GROUP BY 1, 2 ORDER BY 1, 2

-- name=current_drops weight=7 window=1h,1d,3d scope=towers
SELECT start_time, tower_id, subscriber_id, drop_cause FROM calls WHERE ${window} AND tower_id ${towers 50} AND dropped
ORDER BY start_time DESC, call_id LIMIT 200
