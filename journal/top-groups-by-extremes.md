# Top-N groups by max, min, avg or a percentile

The top ten of 3.5 million subscribers took about 110 ms of CPU by `sum`, and 1,600 ms or more by `avg` or `max`, because only sums had bounds. The setup and the noise are those of exact-percentiles.md.

## Options

- **Bucket bounds with a maximum instead of a sum.** It hashes every key twice, and the bounds' one byte cannot separate close values. Not built.
- **First rows, then their keys (kept).** All these aggregates lie between a group's least and greatest value. A group with no row among the first K therefore cannot precede the K-th. Both scans existed already, and the first reads keys only for its best rows.

Trying the plan on every query would take dashboards with few groups off their cached partials. A sample of 8,192 keys decides, and a failure is remembered for an hour.

| Top 10, CPU ms | `f259730` | New |
|---|---|---|
| Subscribers by `avg(duration)` | 1,514, 1,727, 1,775 | 50, 84, 110 |
| Subscribers by `max(bytes)` | 1,373, 1,431, 1,446 | 318, 323, 407 |
| 9.4 million callees by `max(duration)` | 3,176, 3,271, 4,216 | 355, 366, 540 |
| Subscribers by `avg` with `HAVING count(*) >= 3` (the proof fails) | 2,111, 3,421, 4,840 | 1,728, 4,358, 4,868 |
| Towers by `avg` (too few groups) | 108, 117, 140 | 119, 123, 132 |

Averages gain only while the first groups have few rows. Over a month of production every subscriber's average is far below the first rows, and the full plan runs.

## Two suspected regressions

- **`max(coalesce(price, 0))`** was three times slower than at `f259730` (129 to 161 ms against 34 to 57), because each row packed its scale into its value. The fallback is now compared once per group, and the whole-table maximum comes from synopses: 2 to 3 ms. By region it went from 137 to 444 ms down to 28 to 31 in one series (`f259730`: 36 to 78) and 62 to 100 in another (43 to 49).
- **Grouping by doubles** did not regress measurably: 44 to 77 ms against 37 to 51 for 2,087 groups, and 48 to 55 against 61 to 134 in another series. Tracking the sign of zero is under 2% of the profile.

Three million groups of two doubles spent over 40% of their samples in the lookup and rehash of keys of three words. Those lookups now overlap their cache misses, and a rehash reads the old table in order. One series gave 2,445 to 3,066 ms against 3,667 to 4,112, and another 1,745 to 2,353 against 1,773 to 1,914, so the gain is unproven.

Distinct counts of dense integers already used bitmaps (3 to 6 ns a row for all subscribers), and were left alone.
