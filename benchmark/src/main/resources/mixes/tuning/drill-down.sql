-- name=top_groups weight=4 window=3h,6h,1d,3d
SELECT ${keys}, count(*) AS call_count, avg(${measure}) AS mean_value FROM calls WHERE ${window} AND ${filters}
GROUP BY ${keys} ORDER BY call_count DESC, ${keys} LIMIT 50

-- name=drop_rate weight=3 window=3h,6h,1d,3d
SELECT ${keys}, count(*) AS call_count, 100.0 * count(*) FILTER (WHERE dropped) / count(*) AS drop_rate
FROM calls WHERE ${window} AND ${filters} GROUP BY ${keys} HAVING count(*) >= 5 ORDER BY call_count DESC, ${keys} LIMIT 100

-- name=hourly_trend weight=2 window=6h,1d,3d
SELECT date_trunc('hour', start_time) AS "hour", ${keys}, count(*) AS call_count, max(${measure}) AS peak_value
FROM calls WHERE ${window} AND ${filters} GROUP BY 1, ${keys} ORDER BY call_count DESC, 1, ${keys} LIMIT 500

-- name=affected_subscribers window=3h,1d
SELECT ${keys}, count(DISTINCT subscriber_id) AS subscriber_count FROM calls WHERE ${window} AND ${filters}
GROUP BY ${keys} ORDER BY subscriber_count DESC, ${keys} LIMIT 20
