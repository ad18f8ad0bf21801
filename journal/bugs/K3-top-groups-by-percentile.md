# K3: top-N by a percentile omitted the first group

Found by a model, as a reviewer.

[The plan](../top-groups-by-extremes.md) assumes that an aggregate lies between its group's least and greatest value. I checked that claim for each function, and found two more faults than were reported.

| Input | Result | Fix |
|---|---|---|
| `percentile_cont` from `-Infinity` | NaN, which sorts above every row of the group | In descending order, one more scan finds the least value. |
| `percentile_cont` of two finite values whose difference overflows (new) | An infinity, in either order | The bound must have a finite distance from the farthest value. |
| A NULL fraction, also of `percentile_disc` | NULL for every group | The plan does not apply. |
| `avg` of a `numeric` beyond 1e308 (new) | 22003, from converting the bound to a double | The bound is converted to the result's type. |

In the first three cases the full aggregation runs. The extra scan is a top-1 that synopses prune, and exact types skip it. I rejected sorting the rows by `CASE WHEN x = '-Infinity' THEN 'NaN' ELSE x END`, because only a plain column lets the n-th row filter later chunks.

I suspected the rounding margin too, since it is relative to the bound and not to the values. It is not needed: with a weight below 1 and a finite difference, the rounded interpolation stays between its two values, and an exact average is rounded to at least the scale of its values. Only floating-point averages keep the margin.

## The other bounds

| Plan | Checked | Found |
|---|---|---|
| Truncated partials | NULL sums in either order, negative and overflowing sums, shared state columns | Nothing |
| Bucket bounds | NULL weights, `FILTER`, `HAVING`, `DISTINCT`, equal keys with different bits | Nothing |
| Row counts as bounds of distinct counts | Ties with the last counted group | Nothing |
| The n-th row as a filter | NaN, signed zeros, NULL bounds, a second key | Nothing |
| Rows of a hot key | By reading only; it has no bound | Nothing |

`TopBoundDifferentialTest` draws queries over such values, with ties and offsets, and compares them with PostgreSQL. Without the fix, seven of its eight fixed queries failed.
