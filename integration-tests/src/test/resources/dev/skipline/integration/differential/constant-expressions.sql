-- One expression per line. Its type and text, or its SQLSTATE, must equal PostgreSQL's.
-- Literals and operator precedence
2147483647
2147483648
-2147483648
-9223372036854775808
9223372036854775808
1e3
1.50e-3
.5 + 5.
1 + 2 * 3 - 4 / 3 % 2
-2 ^ 2
2 ^ 3 ^ 2
- 5 % 3
NOT 1 = 2 AND 2 = 3 OR 1 < 2
1 = 1 IS TRUE
1 + 1 BETWEEN 1 AND 2 AND true
'a' || 1 + 2
'a' || 'b' LIKE 'a%'
1 | 2 & 4 << 1
timestamp '2024-01-01' AT TIME ZONE 'Asia/Tokyo' + interval '1 day'
-- Untyped literals and overloads
1 + '2'
1.5::numeric(3,1) = '1.54'
'abc'::varchar(3) = 'abcd'
coalesce(NULL::varchar(1), 'abcd')
'1' + 1.5
1 = 'a'
1 = 'a'::text
1 = true
1 || 2
1.1::real = 1.1
1.1::real IN (1.1, 2.2)
1.1::real IN (1.1)
1.1::real = '1.1'
1 = ANY ('{1,2}')
3 = ANY ('{1,NULL}')
NULL::int = ANY ('{}')
'a b' = ANY ('{"a b", c }')
1.5 = ANY ('{1.50}')
'{a,"b,c",NULL,"NULL",""," x","q\"\\"}'::text[]
(ARRAY[1,2])[3]
array_position(ARRAY['a',NULL,'c'], 'c')
round(5)
round(2.5::float8)
round(2.5::float8, 1)
abs('1')
lower(1)
coalesce(1, 'a'::text)
CASE WHEN 1 THEN 2 END
true::bigint
date '2024-01-01'::int
nullif(1, 1.5)
nullif(timestamp '2024-01-01', timestamptz '2024-01-01')
nullif(date '2024-01-01', timestamp '2024-01-01 01:00')
-- Lazy evaluation
CASE WHEN false THEN 1 / 0 ELSE 1 END
CASE WHEN true THEN 1 WHEN 1 / 0 = 1 THEN 2 END
coalesce(1, 1 / 0)
false AND 1 / 0 = 1
1 / 0
-- Input syntax
' +12 '::int
'1 2'::int
''::int
'-'::int
'1.0'::int
'32768'::smallint
'-9223372036854775809'::bigint
'92233720368547758070'::bigint
'000000000000000000000001.005'::numeric(3,2)
'9.995'::numeric(3,2)
'-.5e1'::numeric(3,1)
'.'::numeric(3,1)
'1e400'::float8
'1e-400'::float8
'0e-400'::float8
'1e39'::real
'1f'::float8
'-inf'::real
1e23::float8
5e-324::float8
1e15::float8
123456789012345::float8
0.0001::float8
0.00001::float8
1000000::real
'TRUE'::boolean AND 'ye'::boolean AND 'on'::boolean AND NOT 'of'::boolean
'o'::boolean
'2024-02-30'::date
'0000-01-01'::date
'20240229'::date
'2024/2/9'::date
'1/8/2027'::date
'1/8/27'::date
'January 8, 2027'::date
'08-Jan-2027'::date
'2027-Jan-08'::date
'0044-03-15 BC'::date
'epoch'::timestamptz
'soon'::date
'2024-01-01T10:20:30.1234567Z'::timestamptz
'2024-01-01 10:20:30.9999996'::timestamp
'2024-01-01 10:20+0530'::timestamptz
'2024-01-01 10:20:30 -03:30'::timestamptz
'2024-01-01 10:20+05'::timestamp
'2024-01-01 +05'::date
'2024-07-01 10:20 Europe/Berlin'::timestamptz
'2024-07-01 10:20 CET'::timestamptz
'2024-07-01 12:20 AM'::timestamp
'20240701T102030'::timestamp
'2024-01-01 24:00:00'::timestamp
'2024-01-01 24:00:01'::timestamp
'2024-01-01 23:59:60'::timestamp
'2024-03-10 02:30 America/New_York'::timestamptz
'2024-11-03 01:30 America/New_York'::timestamptz
'2224-03-14 02:30 America/New_York'::timestamptz
'2224-11-07 01:30 America/New_York'::timestamptz
'tomorrow'::date - 'yesterday'::date
current_date = now()::date AND localtimestamp = now()::timestamp
interval '1.5 years'
interval '1.5 months 1.5 weeks'
interval '1d2h3m4s'
interval '@ 1 hour 30 mins ago'
interval '-1 day +02:03'
interval '1-2 3 4:05:06'
interval '-1 mon 3 days'
interval 'P1Y2M3DT4H5M6.5S'
interval '90'
interval '0'
interval '100:00:00'
interval '1 fortnight'
interval '1 day 1 day'
interval '1 day' = interval '24 hours'
interval '2' hour
-- Functions
timestamp '2024-01-01' AT TIME ZONE 'Nowhere/City'
timestamp '2024-01-01' AT TIME ZONE '+03:00'
date_trunc('fortnight', now())
date_trunc('DAYS', timestamp '2024-01-01 10:00')
extract(hour from date '2024-01-01')
date_bin('1 month', now(), now())
date '2024-01-31' + interval '1 month'
timestamp '2024-01-31' + '1 day'
make_timestamptz(2024, 7, 1, 10, 0, 0, 'Europe/Berlin')
to_timestamp('2024-07-01 10:20:30.5', 'YYYY-MM-DD HH24:MI:SS.MS')
to_timestamp('2024-07-01T10:20-03:30', 'YYYY-MM-DD"T"HH24:MITZH:TZM')
to_timestamp('2024-07-01', 'YYYY-MM-DD HH24:MI:SS')
to_date('2024-13-01', 'YYYY-MM-DD')
to_date('x', 'YYYY')
to_char(timestamp '2024-07-01', '')
to_char(0.5, '9.9') || to_char(0, '99') || to_char(0, 'FM9.9') || to_char(-1234, '99')
log(2, 64.0)
2.0 ^ 10
1 / 3.0
100000 / 3.0
0.00001 / 3
'é' ILIKE 'É'
upper('é')
'a' LIKE 'a' ESCAPE 'xy'
'ab' LIKE 'a\'
'a' ~ '('
E'a\nb' ~ 'a.b'
repeat('a', 50) ~ '(a*)*b'
'abab' ~ '^(ab){2}$'
split_part('a', 'b', 0)
power(0.00000000000000000000, 1.5)
power(0.00000000000000000000, 2)
power(0.00000000000000000000, 1e15)
