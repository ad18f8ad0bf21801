-- name=team_totals weight=5 window=1h,6h,1d
SELECT count(*), count(${measure}), avg(${measure}), min(${measure 2}), max(${measure 3}), avg(${measure 4})
FROM calls WHERE ${window} AND ${filters}

-- name=team_daily_groups weight=3 window=1d,3d,7d
SELECT CAST(start_time AS DATE) AS "day", ${keys}, count(*) AS call_count, max(${measure})
FROM calls WHERE ${window} AND ${filters} GROUP BY 1, ${keys} ORDER BY call_count DESC, 1, ${keys} LIMIT 200

-- name=tower_groups weight=2 window=6h,1d,7d scope=towers
SELECT ${keys}, count(*) AS call_count, avg(${measure}) FROM calls WHERE ${window} AND tower_id ${towers 100}
GROUP BY ${keys} ORDER BY call_count DESC, ${keys} LIMIT 100

-- name=outlier_columns weight=2 window=1h,6h,1d
SELECT call_id, ${columns 10} FROM calls WHERE ${window} AND ${filters} ORDER BY ${measure} DESC NULLS LAST, call_id LIMIT 50

-- name=subscriber_whole_rows weight=2 window=1d,7d scope=key
SELECT * FROM calls WHERE subscriber_id = ${value subscriber_id} AND ${window} ORDER BY start_time, call_id LIMIT 100
