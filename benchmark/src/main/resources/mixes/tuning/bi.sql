-- name=grafana_series weight=5 window=1h,6h,1d,2d
SELECT floor(extract(epoch from start_time)/300)*300 AS "time", network_type AS metric, avg(setup_time_ms) AS "setup"
FROM calls WHERE start_time BETWEEN '${from_iso}' AND '${to_iso}' AND region IN (${values region 3})
GROUP BY 1, 2 ORDER BY 1, 2

-- name=grafana_variable weight=3 window=6h,1d,7d
SELECT DISTINCT city FROM calls
WHERE start_time BETWEEN '${from_iso}' AND '${to_iso}' AND region = ${value region} ORDER BY 1

-- name=grafana_tower_ratio weight=3 window=6h,1d,7d scope=towers
SELECT floor(extract(epoch from c.start_time)/3600)*3600 AS "time", t.tower_name AS metric,
  100.0 * sum(CASE WHEN c.dropped THEN 1 ELSE 0 END) / nullif(count(*), 0) AS "drop %"
FROM calls c JOIN towers t ON t.tower_id = c.tower_id
WHERE c.start_time BETWEEN '${from_iso}' AND '${to_iso}' AND t.tower_id ${towers 20}
GROUP BY 1, 2 ORDER BY 1, 2

-- name=superset_virtual_table weight=3 window=1d,7d,30d placement=days
SELECT DATE_TRUNC('day', start_time) AS "day", site_class AS "class", COUNT(*) AS "count", SUM(charge_amount) AS "SUM(charge_amount)"
FROM (SELECT c.start_time, c.charge_amount, c.call_type, t.site_class, t.site_vendor
  FROM calls c LEFT JOIN towers t ON c.tower_id = t.tower_id) AS virtual_table
WHERE start_time >= {{TO_TIMESTAMP('${from}.000000', 'YYYY-MM-DD HH24:MI:SS.US') @duckdb '${from}' @clickhouse '${from}'}}
  AND start_time < {{TO_TIMESTAMP('${to}.000000', 'YYYY-MM-DD HH24:MI:SS.US') @duckdb '${to}' @clickhouse '${to}'}}
  AND call_type IN (${values call_type 2})
GROUP BY DATE_TRUNC('day', start_time), site_class ORDER BY "count" DESC, 1, 2 LIMIT 10000

-- name=superset_series_limit weight=2 window=1d,7d
SELECT DATE_TRUNC('hour', start_time) AS "hour", handset_model, AVG(duration_seconds) AS "AVG(duration_seconds)"
FROM calls JOIN (SELECT handset_model AS handset_model__, COUNT(*) AS mme_inner__ FROM calls
  WHERE ${window} AND network_type = ${value network_type} GROUP BY handset_model ORDER BY mme_inner__ DESC, 1 LIMIT 10) AS series_limit
  ON handset_model = handset_model__
WHERE ${window} AND network_type = ${value network_type}
GROUP BY DATE_TRUNC('hour', start_time), handset_model ORDER BY 1, 2 LIMIT 10000

-- name=tableau_case_bins weight=2 window=1d,7d placement=days
SELECT (CASE WHEN ("c"."duration_seconds" < 10) THEN 'under 10 s' WHEN ("c"."duration_seconds" < 60) THEN '10-59 s'
  WHEN ("c"."duration_seconds" < 300) THEN '1-4 min' WHEN ("c"."duration_seconds" < 1800) THEN '5-29 min' ELSE '30 min+' END) AS "Calculation_1",
  "h"."device_class" AS "device_class", SUM(1) AS "cnt:calls:ok", SUM("c"."charge_amount") AS "sum:charge_amount:ok"
FROM calls "c" INNER JOIN handsets "h" ON ("c"."handset_model" = "h"."handset_model")
WHERE ((CAST("c"."start_time" AS DATE) >= (DATE '${from_date}')) AND (CAST("c"."start_time" AS DATE) < (DATE '${to_date}'))
  AND ("c"."customer_segment" = ${value customer_segment}))
GROUP BY 1, 2

-- name=tableau_local_heat_map weight=2 window=7d,14d placement=days
SELECT CAST(EXTRACT(ISODOW FROM start_time AT TIME ZONE 'UTC' AT TIME ZONE '${choice Europe/Dublin|America/New_York|Asia/Kolkata}') AS INTEGER) AS "wd:start_time:ok",
  CAST(EXTRACT(HOUR FROM start_time AT TIME ZONE 'UTC' AT TIME ZONE '${choice Europe/Dublin|America/New_York|Asia/Kolkata}') AS INTEGER) AS "hr:start_time:ok",
  SUM(CAST(duration_seconds AS DOUBLE PRECISION) / 60) AS "sum:minutes:ok"
FROM calls WHERE ${window} AND call_type = ${value call_type} GROUP BY 1, 2

-- name=power_bi_subscriber_join weight=2 window=1d,7d placement=days
select "rows"."age_group" as "age_group", sum("rows"."charge_amount") as "a0", count(1) as "a1"
from (select "c"."charge_amount", "c"."start_time", "c"."region", "s"."age_group"
  FROM calls "c" LEFT OUTER JOIN subscribers "s" on ("c"."subscriber_id" = "s"."subscriber_id")) "rows"
where "rows"."start_time" >= timestamp '${from}' and "rows"."start_time" < timestamp '${to}' and "rows"."region" = ${value region}
group by "age_group" limit 1000001

-- name=exact_percentiles weight=2 window=1d,7d,21d
SELECT network_type, percentile_cont(0.5) WITHIN GROUP (ORDER BY setup_time_ms) AS p50,
  percentile_cont(0.95) WITHIN GROUP (ORDER BY setup_time_ms) AS p95
FROM calls WHERE ${window} AND call_type = ${value call_type} GROUP BY 1 ORDER BY 1

-- name=active_subscribers weight=2 window=7d,28d placement=days
SELECT CAST(start_time AS DATE) AS "day", count(DISTINCT subscriber_id) AS active_count,
  {{sum(charge_amount) @clickhouse toFloat64(sum(charge_amount))}} / count(DISTINCT subscriber_id) AS revenue_per_user
FROM calls WHERE ${window} AND customer_segment = ${value customer_segment} GROUP BY 1 ORDER BY 1

-- name=period_over_period weight=2 window=1d,7d periods=2 placement=days
WITH this_period AS (SELECT city, count(*) AS call_count FROM calls WHERE ${window} AND network_type = ${value network_type} GROUP BY city),
  last_period AS (SELECT city, count(*) AS call_count FROM calls
    WHERE start_time >= '${previous_from}' AND start_time < '${from}' AND network_type = ${value network_type} GROUP BY city)
SELECT a.city, a.call_count, b.call_count AS previous_count, 100.0 * (a.call_count - b.call_count) / nullif(b.call_count, 0) AS growth
FROM this_period a LEFT JOIN last_period b ON a.city = b.city ORDER BY 2 DESC, 1 LIMIT 50

-- name=aggregate_of_aggregates weight=2 window=1d,7d
SELECT tariff_plan, count(*) AS subscriber_count, avg(total_seconds) AS mean_seconds, max(call_count) AS most_calls
FROM (SELECT tariff_plan, subscriber_id, sum(duration_seconds) AS total_seconds, count(*) AS call_count
  FROM calls WHERE ${window} GROUP BY 1, 2) per_subscriber
GROUP BY 1 ORDER BY 1

-- name=subtotals weight=0.3 window=1d,7d placement=days
SELECT region, call_type, count(*), sum(charge_amount) FROM calls WHERE ${window} GROUP BY ROLLUP (region, call_type)
