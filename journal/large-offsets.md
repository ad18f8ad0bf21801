# A sort with a large OFFSET

## Problem

`ORDER BY … LIMIT 100 OFFSET 200000` cost 12 times the CPU of the cheaper of ClickHouse and DuckDB. Above 65,536 rows, the plan sent every row through two exchanges and sorted it,
and the broker then read and discarded the whole offset. That is 130 to 900 ns a row, and 3.7 µs with 41 columns, to return 100 rows.

The limit is to read the sort key twice: once to find the values at the two ranks, and once to filter by them. A grouped count takes about 3 ns a row here and a range filter about 1.

## Options

| Option | Verdict |
|---|---|
| Raise the limit of the top-N plan | Not built. It took 125 ms at an offset of 10,000 and 330 at 50,000 on three nodes, and every node holds the whole offset. |
| Skip whole range buckets by their row counts | Not built. It saves the last sort and the gather, but every row is still packed twice. |
| Bounds from a sample, then a count that proves them | Not built. Chunks are clustered, so a cheap sample is biased for the time and cluster columns. |
| Bounds from `approx_percentile` | Not built. Its relative error of 1% is half a year for a timestamp. |
| **Exact histograms, each within the buckets that the last one left** | Chosen. They are ordinary groupings, so storage nodes and the protocol are unchanged, and the caches apply. |

`OffsetSeeker` asks for each bucket's least value, greatest value and count. The extremes double the cost of a histogram (128 ms against 57 for 16.8 million rows). But no bucket function
has to be inverted, and a stray time or a long tail costs only one more, filtered, pass. Once the rows have one value or are all NULL, the next sort key divides them.

## Measurements

Storage CPU ms while developing: three nodes on three cores of a busy machine, 16.8 million rows of 41 columns, caches off, the last of three or four runs. Most runs after the change
were on a newly started JVM: the first row took 780 ms then, and 160 once compiled.

| Order and offset | 906d618a | Now | Scans |
|---|---|---|---|
| An integer with ties, 200,000 | 2,194 | 160 | 2 |
| The time, all columns of two days, 2,000,000 | 17,618 | 481 | 2 |
| Text, 1,000,000 | 11,935 | 1,024 | 3 |
| A decimal, 1,000,000 | 3,256 | 888 | 3 |
| A `bigint` with NULLs and a long tail, 5,000,000 | 7,383 | 766 | 4 |

[either-column-lookups.md](either-column-lookups.md#measurements) has the alternating runs on an idle machine.

## What keeps the old plan

- A sort key that is an expression, a boolean, a `uuid`, an `inet`, a time of day or a wide decimal, or a floating-point column with a NaN or an infinity.
- A sort of a join or of groups, and an `OFFSET` without a `LIMIT`.
- A filter with a residual expression, or one expected to pass under 1 in 32 rows of its time range: each histogram would evaluate it again. The share is an estimate, not a fit.
- A statement under `max_rows_read`, which the further scans could exceed.
- A page that spans two large groups of ties sorts both groups.

ClickHouse and DuckDB were not timed again. `LargeOffsetTest` compares 11 orders with `skipline.pruning = off` through a `DELETE`, an erasure and a lost file.
