# Expression kernels

## Problem

Filters on bare columns run on encoded data, but grouping keys, aggregate arguments and residual
predicates run through the expression evaluator, once per row unless a dictionary applies. CSV loads and
results pass every value through `TextFormat`. The first version had one loop per operator, evaluated
conditionals by selecting rows, and read text a byte at a time.

## Method

The workloads are those of `ExpressionBenchmark` (batches of 2,048 random rows; strings of 36 bytes) and
`TextFormatBenchmark`. The machine, a 32-core EPYC, had a load average of 60 to 100, and JMH's wall times
for unchanged code varied by up to 3.7x between runs. The figures below are instead the least thread CPU time of
one pass over 65,536 values, with all workloads in one JVM and `-XX:FreqInlineSize=100`. Commits 1f19c9e
(before) and b6de660 (after) ran alternately, three times each. All values are nanoseconds per row.

| Workload | Change | Before | After |
|---|---|---|---|
| `floor(extract(epoch from t) / 300) * 300` | Floor of the quotient in longs | 111, 124, 115 | 3.1, 3.0, 3.0 |
| `CASE`, decimal results | Evaluate all branches, blend with masks | 4.0, 4.2, 3.8 | 1.3, 1.1, 1.1 |
| `CASE`, double results | Same | 12.3, 13.0, 12.5 | 1.8, 1.5, 1.4 |
| `CASE`, constant text results | Blend indexes, then gather | 21.7, 21.7, 21.4 | 4.6, 4.0, 3.6 |
| `AND` with a nullable operand | Masks | 5.0, 5.5, 4.8 | 4.6, 3.9, 3.7 |
| `greatest` | Masks | 16.8, 17.1, 16.4 | 4.8, 3.8, 3.9 |
| `LIKE '%a3f%'` | Vector search for the first and last byte | 61, 74, 61 | 17, 12, 13 |
| `lower` | Vector API | 266, 219, 201 | 13, 10, 9 |
| `substring` | ASCII test on eight bytes at a time | 15, 17, 16 | 6.4, 4.8, 4.7 |
| Integer cast to text | Print into the result's buffer | 61, 68, 68 | 27, 20, 20 |
| Parse an integer | Eight digits at a time | 17, 18, 18 | 15, 11, 11 |
| Parse text | ASCII test on eight bytes at a time | 18, 19, 18 | 20, 15, 13 |
| Parse a timestamp | Fixed offsets for the ISO layout | 60, 85, 59 | 62, 47, 46 |
| Print a bigint | Eight digits at a time | 37, 37, 38 | 43, 33, 32 |
| Print a timestamp | Extend the output once | 85, 89, 84 | 62, 50, 48 |

The first "after" run was disturbed: several unchanged kernels took up to 1.7x longer in it.

Unchanged: comparison 0.5, addition with overflow check 0.7, decimal product 0.5, double product 1.8,
`IN` 1.6, `coalesce` 2.1, integer division 2.7, `date_trunc('hour')` 2.6, `date_bin` 2.6, `extract(hour)`
2.7, and `date_trunc('day')` in Europe/Berlin 8.5 (medians).

## Findings

- The decimal quotient in Grafana's bucket has at least 16 significant digits, so for a dividend below
  10^16 it cannot round up to a whole number, and `floorDiv` gives PostgreSQL's answer. Later times
  (after 2286) take the `BigDecimal` path per row. The rewrite happens when compiling, not when binding,
  because `GROUP BY` matching needs the quotient to remain a subtree.
- Blending is used only when every operand after the first is cheap and cannot fail. Otherwise rows are
  selected, which keeps `CASE WHEN d <> 0 THEN n / d END` safe.
- Wrong guess: that C2 would vectorize a branch-free byte loop for `lower`. It took about 6 ns per byte.
- Wrong guess: that digit arithmetic limits printing. Converting eight digits at once gained about 12%,
  and timestamps did not get faster until each stopped extending the `ByteArrayList` field by field.

## Still slow

Regular expressions (about 255 ns, RE2/J on decoded strings), `to_char` (170) and `numeric` division (75)
allocate per row. Printing a double (90) goes through `Double.toString`. A regular expression that is
only a literal is bound as `LIKE`.

Later work is in [unboxed-values.md](unboxed-values.md) and [coded-expressions.md](coded-expressions.md).
