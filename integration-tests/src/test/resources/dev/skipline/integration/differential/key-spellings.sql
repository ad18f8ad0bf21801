-- Each expression of a line is a key in turn, and all of them are the outputs.
i = 1; i IN (1); spellings.i IN ('1'); 1 = i; i = ANY (ARRAY[1]); i = ALL (ARRAY[1]); NOT i <> 1; NOT NOT i = 1; i::int = 1; i OPERATOR(pg_catalog.=) 1
i <> 1; i != 1; i NOT IN (1); NOT i = 1; NOT i IN (1); i = 1; i <> ALL (ARRAY[1]); (i = 1) = false; true <> (i = 1); (i = 1) = true
t = 'a'; t IN ('a'); t NOT IN ('a'); t <> 'a'; t IN ('a', 'b'); t = ANY (ARRAY['a', 'b']); t IN ('a', upper(t)); t = upper(t)
i IN (1, 2); i = ANY (ARRAY[1, 2]); i = ANY ('{1,2}'); i IN (2, 1); i = 1 OR i = 2; i NOT IN (1, 2); i <> ALL (ARRAY[1, 2]); i IN (1, 2, NULL); i IN (1, 2, w)
i IN (1, w); i = 1 OR i = w; i = w; i = 1; i = ANY (ARRAY[1, w]); i NOT IN (1, w); i <> 1 AND i <> w; i <> w
i BETWEEN 1 AND 2; i >= 1 AND i <= 2; i >= 1; i NOT BETWEEN 1 AND 2; i < 1 OR i > 2; i > 2; NOT i <= 2; i BETWEEN SYMMETRIC 1 AND 2; i BETWEEN 1 AND 2 AND w = 1
i > ANY (ARRAY[1, 2]); i > 1 OR i > 2; i > 1; NOT i <= ALL (ARRAY[1, 2]); i > ANY (ARRAY[1, 2]) OR w = 1; i > ALL (ARRAY[1])
i = 1 AND w = 1; (i, w) = (1, 1); (i, w) IN ((1, 1)); NOT (i <> 1 OR w <> 1); (i, w) <> (1, 1); (i = 1 AND w = 1) AND n > 1; i = 1 AND (w = 1 AND n > 1); (i, w, n) = (1, 1, 10)
(i, w) < (2, 2); i < 2 OR (i = 2 AND w < 2); i < 2; NOT (i, w) < (2, 2); (i, w) >= (2, 2)
w IS NULL; w ISNULL; w IS NOT DISTINCT FROM NULL; NULL IS NOT DISTINCT FROM w; w IS NOT NULL; w NOTNULL; w IS DISTINCT FROM NULL; w IS DISTINCT FROM NULL::int; NOT w IS NOT NULL
(w = 1) IS NULL; (w = 1) IS UNKNOWN; (w IN (1)) IS UNKNOWN; (w = 1) IS NOT UNKNOWN; (w = 1) IS TRUE; NOT (w = 1) IS NOT TRUE
starts_with(t, 'a'); NOT starts_with(t, 'a'); starts_with(t, 'a') = false; starts_with(t, 'a') = true; NOT (starts_with(t, 'a') OR i = 1)
t LIKE 'a%'; t ~~ 'a%'; t LIKE 'a%' ESCAPE '!'; t ~ '^a'; t NOT LIKE 'a%'; t !~~ 'a%'; NOT t NOT LIKE 'a%'; t ILIKE 'a%'; t ~~* 'a%'
t SIMILAR TO 'a'; t ~ '^(?:a)$'; t NOT SIMILAR TO 'a'; t !~ '^(?:a)$'
round(n); round(n, 0); pg_catalog.round(n); trunc(n); trunc(n, 0); round(n / 3); round(n / 3, 0); round(n::float8)
log(n); log10(n); log(10, n); log(n::float8); log10(n::float8)
lpad(t, 3); lpad(t, 3, ' '); rpad(t, 3); rpad(t, 3, ' '); trim(t); btrim(t); btrim(t, ' '); trim(LEADING FROM t); ltrim(t)
d::timestamp; date_part('year', d); date_part('year', d::timestamp); date_part('epoch', d); extract(year FROM d); d + 1; 1 + d; date(d + interval '1 day'); (interval '1 day' + d)::date
i::text; CAST(i AS text); t || i; t || i::text
t || ''; (t || '') COLLATE "C"; (t || '') COLLATE pg_catalog."C"; (t || '') COLLATE "POSIX"; (t || '') COLLATE "default"; (t || '') COLLATE "C" COLLATE "POSIX"; t COLLATE "C" || ''; t || '' COLLATE "C"
t COLLATE "C"; upper(t); upper(t COLLATE "C"); upper(t) COLLATE "C"; t COLLATE "C" || t; t || t COLLATE "C"; t COLLATE "C" < 'b'; t < 'b'; NOT t COLLATE "C" >= 'b'
d + interval '1 day'; interval '1 day' + d; d::timestamp + interval '1 day'; d - interval '-1 day'; d - 1; d + -1; d + time '01:00'; time '01:00' + d
i * interval '1 day'; interval '1 day' * i; interval '1 day' * i::float8; make_interval(0, 0, 0, i); i * n; n * i
i ^ 2; power(i, 2); pow(i, 2); power(i::float8, 2); i % 2; mod(i, 2); ceil(n); ceiling(n)
strpos(t, 'a'); position('a' IN t); length(t); char_length(t); substr(t, 1); substring(t FROM 1); substring(t, 1)
i::numeric; i::bigint::numeric; i::bigint; i::bigint::int; i::float8; i::bigint::float8; i::text::int; i::bigint::text; i::text
i || t; i::text || t; i::varchar || t; concat(i, t); concat(i::text, t); d || t; d::text || t
d::timestamptz; d::timestamp::timestamptz; d::timestamp AT TIME ZONE 'UTC'; timezone('UTC', d::timestamp); date_trunc('day', d); date_trunc('day', d::timestamptz); date_trunc('DAY', d)
extract(year FROM d); extract(YEAR FROM d); extract('year' FROM d); extract(years FROM d); extract(year FROM d::timestamp); date_part('years', d); date_part('year', d)
i + 10000000000; i::bigint + 10000000000; i + 1::bigint; i + 1; i = 1::bigint; i::bigint = 1; i = 1; i = 1.0; i::numeric = 1
d < timestamp '2021-01-01'; d::timestamp < timestamp '2021-01-01'; d < '2021-01-01'; d < date '2021-01-01'; date '2021-01-01' > d
n + 1; n + 1.0; n + 1.00; n::numeric + 1; n::numeric(6, 2); n::numeric; -n; 0 - n; n * -1
d::timestamptz > '2021-01-01'; d::timestamptz > date '2021-01-01'; d::timestamptz > timestamp '2021-01-01'; d::timestamptz > timestamptz '2021-01-01'; d::timestamp = '2020-01-05'; d::timestamp = date '2020-01-05'
