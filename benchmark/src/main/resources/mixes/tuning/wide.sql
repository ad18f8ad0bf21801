-- name=team_panel weight=5 window=1h,6h,1d
SELECT date_trunc('hour', start_time) AS "hour", count(*), avg(${measure}), max(${measure 2})
FROM calls WHERE ${window} AND ${filters} GROUP BY 1 ORDER BY 1

-- name=team_breakdown weight=3 window=6h,1d,7d
SELECT ${keys}, count(*) AS call_count, avg(${measure}), avg(${measure 2}), min(${measure 3})
FROM calls WHERE ${window} AND ${filters} GROUP BY ${keys} ORDER BY call_count DESC, ${keys} LIMIT 50

-- name=tower_metrics weight=2 window=6h,1d,7d scope=towers
SELECT tower_id, avg(${measure}), avg(${measure 2}), max(${measure 3}), count(${measure 4})
FROM calls WHERE ${window} AND tower_id ${towers 40} GROUP BY 1 ORDER BY 1

-- name=subscriber_columns weight=2 window=1d,7d scope=key
SELECT call_id, start_time, ${columns 12} FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window}
ORDER BY start_time DESC, call_id LIMIT 200

-- name=tower_whole_rows weight=2 window=1h,6h,1d scope=towers
SELECT * FROM calls WHERE ${window} AND tower_id ${towers 5} ORDER BY start_time DESC, call_id LIMIT 100
