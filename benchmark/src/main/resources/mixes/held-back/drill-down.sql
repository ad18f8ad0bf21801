-- name=top_revenue weight=4 window=3h,12h,1d,2d
SELECT ${keys}, sum(charge_amount) AS revenue, sum(duration_seconds) / 60.0 AS total_minutes, min(${measure}) AS lowest_value
FROM calls WHERE ${window} AND ${filters} GROUP BY ${keys} ORDER BY revenue DESC, ${keys} LIMIT 25

-- name=group_share weight=3 window=3h,12h,1d,2d
SELECT ${keys}, call_count, 100.0 * call_count / sum(call_count) OVER () AS share, mean_value
FROM (SELECT ${keys}, count(*) AS call_count, avg(${measure}) AS mean_value FROM calls WHERE ${window} AND ${filters} GROUP BY ${keys}) grouped
ORDER BY call_count DESC, ${keys} LIMIT 100

-- name=median_by_group weight=2 window=3h,1d
SELECT ${keys}, count(*) AS call_count, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_seconds) AS median_seconds
FROM calls WHERE ${window} AND ${filters} GROUP BY ${keys} ORDER BY call_count DESC, ${keys} LIMIT 50

-- name=example_rows window=6h,1d,3d
SELECT call_id, start_time, ${keys}, ${measure} FROM calls WHERE ${window} AND ${filters}
ORDER BY setup_time_ms DESC, call_id LIMIT 100
