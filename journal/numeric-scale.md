# A scale for each numeric, and the sign of zero

## Problem

`CASE`, `coalesce`, `greatest`, `least`, `UNION`, `VALUES`, arrays and `lag` gave their results one
DECIMAL type. `(CASE WHEN k = 1 THEN 1 ELSE 0.5 END)::text = '1'` then matched nothing, and sums
printed `0.00` for PostgreSQL's `0`. But `sum(CASE WHEN ... THEN price ELSE 0 END)` is the most common
BI aggregate, and must stay on longs and in rollups.

## Options

| Option | Verdict |
|---|---|
| Make such results NUMERIC | Right, but boxed: 1,033 ms against 43 for the top 10 of `coalesce(price, 0)`. No rollup could store them. |
| A vector type with a scale per row | Every kernel, codec and accumulator would need a case. Not built. |
| Keep DECIMAL and track the scale in the binder | It ends at each subquery, and BI tools wrap everything in one. Not built. |
| NUMERIC in the binder; a fixed-point form after subqueries are flattened | Chosen. A missed case is slow, never wrong. |

`FixedPointForm` splits a NUMERIC expression into an equal DECIMAL and an integer scale. Consumers that
ignore the scale take the DECIMAL, so filters get the same plan as before. A sum also aggregates the
largest scale. That expression is NULL for scale 0, so for the usual `ELSE 0` it becomes a filter on
encoded data. `min` and `max` append the scale to the value as two more digits.

## Measurements

8 million rows, 4 columns, 3 storage nodes with 3 replicas on one 32-core machine, page cache warm,
result caches off. Medians of 11 alternating runs in ms, from two sessions. Other builds kept the load
average at 38 and 68, so only large ratios mean anything: the filter has the same plan in both versions.

| Query | Before | After |
|---|---|---|
| `sum(CASE WHEN s > 30 THEN price ELSE 0 END)`, 50 groups | 47, 38 | 69, 58 |
| `sum(coalesce(price, 0))` | 48, 37 | 58, 45 |
| `WHERE coalesce(price, 0) > 100` | 16, 9 | 19, 19 |
| `max(coalesce(price, 0))` | 45, 39 | 93, 65 |
| `ORDER BY coalesce(price, 0) LIMIT 10` | 43, 51 | 1,033 without a form for sort keys, 91 with |
| `GROUP BY floor(coalesce(price, 0) / 10)` | 40, 45 | 204 without a form for quotients, 54 with |

The first version forgot the last two; only the measurement showed them.

## Negative zero

Sort keys map -0 to 0, and groups, extremes and percentiles were decoded from them. Extremes and value
lists now use keys in which -0 precedes 0. A group table still packs 0, and remembers the groups whose
first row was -0. A synopsis cannot tell the sign, so a zero extreme is read from the rows. Sums start
from -0, the identity of addition.

## Variance

The state held a mean, which is rounded even for whole numbers: 900000001, 900000002, 900000004 and
900000005 gave 2.4999999602635703. It now holds the sum, and a row is added as PostgreSQL adds it.
A second word for the mean would be more accurate for fractions, but changes the columns that rollups
store. For ill-conditioned input (5.9e10 plus small integers) we and PostgreSQL still differ in the
sixth digit, by the order of the rows. Rollups of floating-point values are rebuilt after the upgrade.

## Views of earlier releases

Upgrading a real cluster showed one more case. A view stored without its time zone was read with its
stored expressions, to keep their folded timestamps, and so still printed `0.00`. If the stored
expression has other types than the text now gives, only its timestamps are carried over.
