# K10: a Parquet export could end the broker

The export reserved a constant 48 MiB for Hardwood's writer, which took more in two ways. It reuses each column's buffer, so the
buffers of sparse columns added up to the sum of their largest chunks. It also keeps about 600 bytes per column and row group until
the footer. Forty text columns ended a 512 MB broker, and 1,000 columns of 250,000 rows a 256 MB one. The writer ran its own
threads, outside the CPU scheduler and the workload groups.

| Option | Verdict |
|---|---|
| Estimate the writer's memory and charge it | Turns both exports into `53200`, and the estimate depends on private fields. Not built. |
| A new writer per row group, and a merged footer | Frees the buffers, but needs offsets rewritten, and still parallelizes by itself. Not built. |
| Own buffers and pages, with Hardwood's Thrift, run-length and dictionary encoders | Chosen. Each array is charged before it is allocated, and dropped with its row group. |

A row group takes an eighth of the statement's free memory, from 1 to 32 MiB, so concurrent exports shrink instead of failing. The
footer is kept serialized, at about 62 bytes per column and row group, and is spilled. The file is pulled 64 KiB at a time in steps
of the statement, so a cancel frees everything even while the client reads nothing.

Seconds for four consecutive exports from `generate_series`, on four cores of a shared machine with a 1 GB broker. The old build ran
first; the runs did not alternate. pyarrow and DuckDB read equal values from the old and the new files.

| Result | Before | After | Bytes before | Bytes after |
|---|---|---|---|---|
| 2,000,000 rows of 8 mixed columns | 11.89, 3.03, 2.34, 2.35 | 3.17, 0.92, 0.81, 0.93 | 25,886,244 | 23,410,218 |
| 200,000 texts of 992 bytes | 1.26, 1.47, 1.38, 1.10 | 0.60, 0.43, 0.43, 0.35 | 8,130,590 | 8,128,639 |

The new writer uses one thread, but copies vectors where the old one boxed every value. The files lose the page index, and the
bounds of a column chunk whose least or greatest value exceeds 64 bytes.

## The ignored cast

A cast to `numeric(p, s)` with p over 18 rounds, and then has the type `numeric` without modifiers. Giving it the type of a wide
column would have changed the kernels and the stored rollup expressions of every such cast. `DeclaredNumerics` instead follows the
cast through the bound plan's projections, group keys and unions. An expression around the cast, such as `CASE` or a scalar
subquery, has no declared type; a cast of the result column always has.

## What a model tester found afterwards

It compared every type, as a scalar and in arrays, in pyarrow 25 and DuckDB 1.5.1 with the SQL result, including empty results and
150,000 mixed rows in five row groups. It also ran up to 40 wide, slow or disconnecting exports at once on a 256 MB broker. Those
completed or failed with `53000` or `53200`, and no value was rounded. Four things were wrong:

| Finding | Cause | Fix |
|---|---|---|
| DuckDB read 7.2e16 for `1::numeric(39, 30)`, and pyarrow refused `numeric(100, 50)`. | Following the cast produced decimals of over 38 digits. pyarrow read the first file correctly, so the file was valid. | Such a type counts as undeclared, as in the last release. A value that does not fit fails with `22003`. |
| Twelve exports of `ARRAY[a, a, …]` with 16 texts of 1 MB ended the broker. So did the same query as text. | The array constructor copied each element, and was charged only afterwards. | It reserves the copies first, like the other functions that return arrays, so a large batch is also split. |
| A cast key of `ROLLUP`, or a cast in a union with `NULL`, failed with the advice to add that cast. | A plain NULL disagreed with every declared type, and subtotals wrap their keys in `CASE`. | NULL agrees with any type, and a `CASE` has the type on which its results agree. |
| A result without columns failed with `XX000`. | Hardwood's schema builder threw. | `0A000`. |

A cast inside a scalar subquery, a lateral subquery, or a materialized or recursive `WITH` query still declares nothing. The value is
then exact or refused, and the manual says to cast in the outermost `SELECT`.
