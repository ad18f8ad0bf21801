-- name=recent_calls weight=22 window=1d,7d,30d,90d scope=key
SELECT start_time, call_type, direction, callee_number, duration_seconds, charge_amount, city, dropped, drop_cause
FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window} ORDER BY start_time DESC, call_id LIMIT 300

-- name=by_phone_number weight=12 window=1d,7d,30d scope=key
SELECT c.start_time, c.callee_number, c.duration_seconds, c.charge_amount
FROM calls c JOIN subscribers s ON s.subscriber_id = c.subscriber_id
WHERE s.phone_number = ${value caller_number} AND c.start_time >= '${from}' AND c.start_time < '${to}'
ORDER BY c.start_time DESC, c.call_id LIMIT 100

-- name=who_called weight=10 window=1d,7d,30d,90d scope=key
SELECT subscriber_id, count(*) AS call_count, min(start_time) AS first_call, max(start_time) AS last_call
FROM calls WHERE callee_number = ${value callee_number} AND ${window} GROUP BY 1 ORDER BY 2 DESC, 1

-- name=device_history weight=8 window=7d,30d,90d scope=key
SELECT subscriber_id, city, min(start_time) AS first_seen, max(start_time) AS last_seen
FROM calls WHERE imei = ${value imei} AND ${window} GROUP BY 1, 2 ORDER BY 1, 2

-- name=session_record weight=7 window=1d,7d,30d scope=key
SELECT * FROM calls WHERE session_id = ${value session_id} AND ${window}

-- name=account_charges weight=5 window=30d,90d scope=key
SELECT call_type, count(*), sum(charge_amount) FROM calls
WHERE subscriber_id IN (SELECT subscriber_id FROM subscribers WHERE account_number = ${value account_id}) AND ${window}
GROUP BY 1 ORDER BY 1

-- name=either_party weight=5 window=1d,7d,30d scope=key
SELECT start_time, caller_number, callee_number, duration_seconds FROM calls
WHERE (caller_number = ${value caller_number} OR callee_number = ${value caller_number}) AND ${window}
ORDER BY start_time, call_id LIMIT 1000

-- name=address_owner weight=3 window=1d,7d scope=key
SELECT start_time, subscriber_id, imei, service_host FROM calls WHERE client_address = ${value client_address} AND ${window}

-- name=subscriber_watch_list weight=6 window=1d,7d
SELECT subscriber_id, count(*) AS call_count, sum(charge_amount) AS charges, max(start_time) AS last_call
FROM calls WHERE subscriber_id IN (${values subscriber_id 500}) AND ${window} GROUP BY 1 ORDER BY 1

-- name=absent_device weight=6 window=7d,30d,90d scope=key
SELECT start_time, subscriber_id, tower_id FROM calls WHERE imei = ${absent imei} AND ${window}

-- name=tower_complaint weight=11 window=3h,1d,3d scope=towers
SELECT tower_id, drop_cause, count(*) FROM calls WHERE tower_id ${towers 10} AND dropped AND ${window} GROUP BY 1, 2 ORDER BY 1, 2

-- name=many_destinations weight=4 window=1h,6h,1d
SELECT subscriber_id, count(*) AS call_count, count(DISTINCT callee_number) AS destination_count
FROM calls WHERE ${window} AND call_type = 'voice' AND direction = 'outgoing' AND duration_seconds < 30
GROUP BY 1 HAVING count(*) >= 3 ORDER BY 3 DESC, 1 LIMIT 100

-- name=roaming_spend weight=5 window=6h,1d
SELECT subscriber_id, roaming_country, sum(charge_amount) AS charges FROM calls WHERE ${window} AND roaming
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 50
