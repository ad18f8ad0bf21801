-- name=daily_usage weight=22 window=7d,30d,90d scope=key
SELECT CAST(start_time AS DATE) AS "day", network_type, count(*), sum(bytes_downloaded), sum(charge_amount), avg(signal_dbm)
FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window} GROUP BY 1, 2 ORDER BY 1 DESC, 2

-- name=location_trail weight=12 window=1d,7d,30d scope=key
SELECT c.start_time, t.tower_name, t.site_latitude, t.site_longitude, c.signal_dbm
FROM calls c LEFT JOIN towers t ON t.tower_id = c.tower_id
WHERE c.subscriber_id = ${value subscriber_id} AND c.start_time BETWEEN '${from}' AND '${to}' ORDER BY c.start_time, c.call_id LIMIT 500

-- name=both_directions weight=10 window=1d,7d,30d,90d scope=key
SELECT start_time, subscriber_id, callee_number, call_type, duration_seconds FROM calls
WHERE (subscriber_id = ${value subscriber_id} OR callee_number = ${value caller_number}) AND ${window}
ORDER BY start_time DESC, call_id LIMIT 200

-- name=device_last_seen weight=8 window=7d,30d,90d scope=key
SELECT start_time, subscriber_id, tower_id, os_version FROM calls WHERE imei = ${value imei} AND ${window}
ORDER BY start_time DESC, call_id LIMIT 1

-- name=disputed_call weight=7 window=7d,30d,90d scope=key
SELECT * FROM calls WHERE call_id = ${value call_id} AND ${window}

-- name=number_range weight=5 window=1d,7d
SELECT callee_number, count(*), sum(duration_seconds) FROM calls WHERE callee_number LIKE '${text callee_number 10}%' AND ${window}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100

-- name=account_lines weight=5 window=7d,30d scope=key
SELECT caller_number, imsi, count(*), sum(charge_amount) FROM calls WHERE account_id = ${value account_id} AND ${window}
GROUP BY 1, 2 ORDER BY 1, 2

-- name=absent_address weight=3 window=1d,7d,30d scope=key
SELECT start_time, subscriber_id FROM calls WHERE client_address = ${absent client_address} AND ${window}

-- name=device_watch_list weight=6 window=1d,7d
SELECT imei, subscriber_id, start_time, city FROM calls WHERE imei IN (${values imei 500}) AND ${window}
ORDER BY start_time DESC, call_id LIMIT 1000

-- name=absent_session weight=6 window=7d,30d,90d scope=key
SELECT count(*) FROM calls WHERE session_id = ${absent session_id} AND ${window}

-- name=tower_dump weight=11 window=1h,6h,1d scope=towers
SELECT DISTINCT subscriber_id, imei FROM calls WHERE tower_id IN (${values tower_id 5}) AND ${window} ORDER BY 1, 2 LIMIT 5000

-- name=shared_contacts weight=4 window=1d,7d
SELECT subscriber_id, count(*) AS call_count FROM calls
WHERE ${window} AND callee_number IN (SELECT callee_number FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window})
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100

-- name=many_regions weight=5 window=1h,6h
SELECT subscriber_id, count(DISTINCT region) AS region_count FROM calls WHERE ${window} AND NOT roaming
GROUP BY 1 HAVING count(DISTINCT region) > 2 ORDER BY 2 DESC, 1 LIMIT 50
