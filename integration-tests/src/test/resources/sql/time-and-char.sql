SELECT * FROM shifts
SELECT code, count(*), min(starts), max(starts) FROM shifts GROUP BY 1
SELECT starts FROM shifts WHERE starts BETWEEN '06:00' AND '22:15' ORDER BY starts DESC LIMIT 2
SELECT starts + interval '1 day 11 hours', interval '-7 hours' + starts, starts - interval '90 min', starts - time '12:00' FROM shifts
SELECT date '2027-01-08' + starts, starts + date '2027-01-08', starts::interval, starts::text, starts::time(0) FROM shifts
SELECT extract(hour FROM starts), extract(minute FROM starts), extract(second FROM starts), extract(epoch FROM starts), date_part('milliseconds', starts) FROM shifts
SELECT extract(day FROM starts) FROM shifts
SELECT count(*) FROM calls WHERE start_time::time BETWEEN '09:00' AND '17:00'
SELECT start_time::time, count(*) FROM calls WHERE id < 250 GROUP BY 1
SELECT code, count(*) FROM calls JOIN shifts ON start_time::time >= starts AND start_time::time < starts + interval '1 hour' GROUP BY 1
SELECT (interval '-25 hours')::time, time '2027-01-08 04:05:06+02', time without time zone '040506', make_time(8, 15, 23.5), ARRAY[time '1:2']
SELECT time '24:00:01'
SELECT time 'noon'
SELECT date '2027-01-08'::time
SELECT starts, lag(starts) OVER (ORDER BY starts), coalesce(starts, '12:00') FROM shifts
SELECT code || '|', length(code), upper(code), concat(code, '|'), code::text, code::varchar(2), code::char(2), code::char FROM shifts
SELECT starts FROM shifts WHERE code = 'ab    ' OR code IN ('a ', ' b')
SELECT code LIKE 'a', code LIKE 'a%', code LIKE 'ab__', code ~ 'b $', code NOT LIKE '% ' FROM shifts
SELECT a.starts, b.starts FROM shifts a JOIN shifts b ON a.code = b.code::char(9)
SELECT DISTINCT code FROM shifts ORDER BY 1
SELECT 'abcdef'::char(3), 12::char(5), CAST('a ' AS character(3)) = 'a', char 'xyz' = 'xyz'::char(3)
SELECT starts, count(*) OVER (ORDER BY starts RANGE BETWEEN interval '7 hours' PRECEDING AND interval '10 hours' FOLLOWING), count(*) OVER (ORDER BY starts DESC RANGE interval '1 day 9 hours' PRECEDING) FROM shifts
SELECT starts FROM shifts WHERE code = 'ab '::varchar OR code IN ('a '::varchar, 'x'::varchar(3))
SELECT code = 'a '::text, code = ANY ('{"ab  ",NULL}'), code <> ALL ('{"a "}'::varchar[]), 'a '::varchar(3) >= code FROM shifts
SELECT a.starts, b.starts FROM shifts a JOIN shifts b ON a.code = concat(b.code)::varchar(9)
SELECT code IN (SELECT concat(code)::varchar(9) FROM shifts), (code, starts) IN (SELECT concat(code)::varchar(9), starts FROM shifts), concat(code)::varchar(9) IN (SELECT code FROM shifts) FROM shifts
SELECT code IN (SELECT concat(code)::varchar(9) FROM shifts b WHERE b.starts <= a.starts) FROM shifts a
SELECT nullif(code, (code || ' ')::varchar(9)) IS NULL, nullif((code || ' ')::varchar(9), code) IS NULL FROM shifts
SELECT 'a'::char(4) >= ALL ('{"a "}'), 'a'::char(4) < ANY ('{"a "}')
SELECT 'a'::char(4) LIKE ANY (ARRAY['%a']), 'a'::char(4) NOT LIKE ALL (ARRAY['%a']), 'a'::char(2) LIKE ANY ('{"a "}')
SELECT sum(starts), avg(starts), percentile_cont(0.4) WITHIN GROUP (ORDER BY starts), sum(DISTINCT starts) FROM shifts
SELECT starts, sum(starts) OVER (ORDER BY starts) FROM shifts
SELECT tower, percentile_cont(0.37) WITHIN GROUP (ORDER BY seconds * interval '1 hour 1 us') FROM calls GROUP BY 1
SELECT kind, percentile_cont(ARRAY[0, 0.123, NULL, 1]) WITHIN GROUP (ORDER BY make_interval(months => tower, days => seconds) DESC) FILTER (WHERE dropped AND id < 40) FROM calls GROUP BY 1
SELECT percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY start_time - timestamptz '2027-01-01'), percentile_cont(1) WITHIN GROUP (ORDER BY start_time - timestamptz '2027-01-01') FROM calls
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY seconds * interval '1 s'), percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY seconds * interval '1 s') FROM calls WHERE id < 0
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY seconds * interval '1 s') FROM calls
