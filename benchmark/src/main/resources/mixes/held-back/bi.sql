-- name=grafana_multi_metric weight=5 window=3h,12h,1d,2d
SELECT floor(extract(epoch from start_time)/600)*600 AS "time", count(*) FILTER (WHERE dropped) AS "dropped calls",
  avg(signal_dbm) AS "signal", sum(coalesce(bytes_downloaded, 0)) / 1048576.0 AS "MiB"
FROM calls WHERE start_time BETWEEN '${from_iso}' AND '${to_iso}' AND city IN (${values city 5})
GROUP BY 1 ORDER BY 1

-- name=superset_filter_search weight=3 window=1d,7d
SELECT handset_model AS handset_model FROM calls
WHERE ${window} AND lower(handset_model) LIKE lower('%${text handset_model 8}%')
GROUP BY handset_model ORDER BY handset_model ASC LIMIT 1000

-- name=grafana_geomap weight=3 window=1h,6h,1d
SELECT t.site_latitude, t.site_longitude, t.tower_name, count(*) AS attempts, avg(CASE WHEN c.dropped THEN 1.0 ELSE 0.0 END) AS drop_rate
FROM calls c JOIN towers t ON t.tower_id = c.tower_id
WHERE c.start_time BETWEEN '${from_iso}' AND '${to_iso}' AND t.city = ${value city}
GROUP BY 1, 2, 3 ORDER BY 3

-- name=superset_star_join weight=3 window=1d,7d,30d placement=days
SELECT site_terrain AS site_terrain, release_year AS release_year, AVG(setup_time_ms) AS "AVG(setup_time_ms)", COUNT(*) AS "count"
FROM (SELECT c.start_time, c.setup_time_ms, c.network_type, t.site_terrain, h.release_year, h.supports_5g
  FROM calls c JOIN towers t ON c.tower_id = t.tower_id JOIN handsets h ON c.handset_model = h.handset_model) AS virtual_table
WHERE ${window} AND supports_5g = true AND network_type IN (${values network_type 2})
GROUP BY site_terrain, release_year ORDER BY "count" DESC, 1, 2 LIMIT 10000

-- name=share_of_total weight=2 window=1d,7d
SELECT region, handset_vendor, count(*) AS call_count, 100.0 * count(*) / sum(count(*)) OVER (PARTITION BY region) AS share,
  rank() OVER (PARTITION BY region ORDER BY count(*) DESC) AS vendor_rank
FROM calls WHERE ${window} AND direction = ${value direction} GROUP BY 1, 2 ORDER BY 1, 2

-- name=tableau_histogram weight=2 window=1d,7d placement=days
SELECT CAST(FLOOR(CAST("c"."signal_dbm" AS DOUBLE PRECISION) / 5) AS BIGINT) * 5 AS "Signal (bin)", COUNT("c"."call_id") AS "cnt:call_id:ok",
  SUM((CASE WHEN "c"."dropped" THEN 1 ELSE 0 END)) AS "sum:Calculation_2:ok"
FROM calls "c"
WHERE (("c"."start_time" >= (TIMESTAMP '${from}')) AND ("c"."start_time" < (TIMESTAMP '${to}'))
  AND (CASE WHEN ("c"."region" IN (${values region 4})) THEN 'selected' ELSE 'other' END) = 'selected')
GROUP BY 1

-- name=local_day_labels weight=2 window=7d,14d placement=days
SELECT {{to_char(start_time AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris', 'YYYY-MM-DD') @duckdb strftime(start_time AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris', '%Y-%m-%d') @clickhouse toDate(start_time, 'Europe/Paris')}} AS local_day,
  call_type, sum(duration_seconds / 60.0) AS total_minutes
FROM calls WHERE ${window} AND tariff_plan = ${value tariff_plan} GROUP BY 1, 2 ORDER BY 1, 2

-- name=power_bi_slicer_join weight=2 window=1d,7d placement=days
select "_"."call_type", "_"."a0", "_"."a1" from (
  select "c"."call_type" as "call_type", sum("c"."duration_seconds") as "a0", count(distinct("c"."subscriber_id")) as "a1"
  FROM calls "c" INNER JOIN subscribers "s" on ("c"."subscriber_id" = "s"."subscriber_id")
  where "c"."start_time" >= timestamp '${from}' and "c"."start_time" < timestamp '${to}' and "s"."residence_city" = ${value home_city}
  group by "c"."call_type") "_"
where not "_"."a0" is null limit 1000001

-- name=daily_tail_latency weight=2 window=1d,7d,14d placement=days
SELECT date_trunc('day', start_time) AS "day", handset_vendor, percentile_cont(0.99) WITHIN GROUP (ORDER BY jitter_ms) AS p99, count(jitter_ms) AS sample_count
FROM calls WHERE ${window} AND call_type = 'voice' AND region = ${value region} GROUP BY 1, 2 ORDER BY 1, 2

-- name=distinct_devices weight=2 window=7d,21d placement=days
SELECT os_version, count(DISTINCT imei) AS device_count, count(DISTINCT tower_id) AS tower_count
FROM calls WHERE ${window} AND handset_vendor = ${value handset_vendor} GROUP BY 1 ORDER BY 2 DESC, 1

-- name=conditional_periods weight=2 window=12h,1d,7d periods=2
SELECT tariff_plan, sum(CASE WHEN start_time >= '${from}' THEN charge_amount ELSE 0 END) AS current_revenue,
  sum(CASE WHEN start_time < '${from}' THEN charge_amount ELSE 0 END) AS previous_revenue
FROM calls WHERE start_time >= '${previous_from}' AND start_time < '${to}' AND NOT roaming GROUP BY 1 ORDER BY 1

-- name=tableau_fixed_level weight=2 window=1d,7d
SELECT "t"."site_backhaul" AS "site_backhaul", AVG("t0"."peak") AS "avg:Busy hour:ok"
FROM towers "t" INNER JOIN (SELECT "tower_id", MAX("call_count") AS "peak" FROM (
  SELECT "tower_id", DATE_TRUNC('hour', "start_time") AS "hour", COUNT(*) AS "call_count" FROM calls WHERE ${window} GROUP BY 1, 2) "t1"
  GROUP BY 1) "t0" ON ("t"."tower_id" = "t0"."tower_id")
GROUP BY 1

-- name=correlation weight=0.3 window=1d,7d
SELECT network_type, corr({{signal_dbm, setup_time_ms @clickhouse toFloat64(signal_dbm), toFloat64(setup_time_ms)}}) FROM calls WHERE ${window} GROUP BY 1 ORDER BY 1
