# Load speed

## Problem

The target is twice ClickHouse's rows per core-second. The first version needed 25.7 CPU seconds for
2.2 million rows of 250 columns, and ClickHouse 30 to 36. After two rounds the ratio is 2.0
at 250 columns and 1.5 at 40. [Performance](measurements-one-machine.md#loads) has the runs.

All figures here come from a shared 32-core EPYC machine at a load average of 12 to 150, with one
storage node and a warm JIT. Single runs vary by about 15%, so profile shares are given where they say
more.

## Changes

| Change | Before | After |
|---|---|---|
| Assign a run's text dictionary IDs in source order and gather 2-byte IDs. Before, each row in sorted order made three dependent cache misses. | `packText` 14.7% of samples; storage 23.0 s | 7.6%; 19.1 s |
| Move sparse values by iterating over bitmap words instead of testing each row | Scatter and validity 12.9% | 10.2% |
| CSV: find separators with vector masks, and parse 2,048 fields at a time while they are in L1 (made together) | 7.5 to 7.8 s for 200,000 rows of 250 columns | 5.6 to 5.8 s |
| Larger G1 regions. With 1 MiB regions every column array is humongous and starts concurrent marking. | Marking 26% on a node with a 1.6 GB heap | Not measured again on that heap. On a 3 GB heap, 16 MiB regions changed nothing (23.3 and 23.0 s). |
| 3848472: Parquet dictionary indexes reach the run, and the run's codes the encoder, as 16-bit codes. Doubles travel as decimal keys, and rollups group by codes. | Its CPU figures were lost | Runs 8 to 11% smaller |

## What did not help

- **A cache of the parsed values of short CSV fields** (cb65a9e, removed in d6aaf69) gained nothing.
- **Smaller runs**, cut at 100,000 rows instead of 524,288 so that gathers stay in L2: 20.8 s against
  19.1 s at 250 columns, and 18.1 against 16.6 at 40. The machine was busier during the first of each
  pair, so this shows no gain rather than a loss.
- **Reusing the fetch buffer** lowered buffer growth only from 3.4% to 2.7% of samples.

## What was left after the first round

The profile is flat. At 250 columns: segment encoding 27%, Parquet 19% (zstd 8%), packing runs 17%,
unpacking and gathering them 18%, transfers and temporary files about 13%. The shuffle is thus nearly
half of the cost, and ClickHouse does not pay it at insert: it leaves 21 to 30 separately sorted parts,
and merging them took it another 56 s at 250 columns and 38 s at 40 (one run each). Two untried steps:
keep sparse columns in dense form from page to encoder, and skip the run format when a load is a single
piece.

A new JVM spends more on compilation than on a small load: the first load on four fresh nodes took 127
CPU seconds, the second 41.

## Write threads at nice 10

Write threads run at nice 10. With the storage node confined to two cores and loading, an uncached
tower search had a p99 of 25 ms without a load, 34 and 34 ms at nice 10, and 51 and 53 ms at nice 0
(380 to 690 queries per run).

## Second round

One storage node on six cores of the shared machine (load average about 50), warm JIT, four
alternating runs. Figures are the storage node's CPU seconds unless noted. Parquet inputs are 1.5M rows
× 250 columns and 5M × 40; CSV inputs are 300,000 × 250 and 1.4M × 40.

| Change | Input | Before | After |
|---|---|---|---|
| Large frames go to TLS as slices, and uploads are decoded as views (broker's CPU) | CSV 250 | 1.11, 1.09, 1.08, 0.96 | 0.95, 0.93, 0.85, 0.97 |
| CSV a column at a time: tiles of 64 rows, branch-free number parsing, one text dictionary per piece | CSV 250 | 6.4, 6.1, 6.2, 6.0 | 4.3, 3.6, 4.0, 4.0 |
| | CSV 40 | 6.1, 5.8, 5.8, 5.5 | 4.3, 4.3, 4.4, 4.4 |
| Codes stay dense beside a validity bitmap, and columns with equal bitmaps share one value order | Parquet 250 | 8.2, 7.5, 7.3, 8.0 | 6.8, 5.3, 5.5, 6.4 |
| | Parquet 40 | 7.0, 6.5, 6.6, 7.4 | 5.2, 5.5, 7.0, 6.8 |

A load's tasks also overtake a rewrite's queued tasks now. That gain was not measured.

### What did not help

| Attempt | Input | Before | After |
|---|---|---|---|
| Every column without its NULLs, not only coded ones (1a19794, reverted in 3f0dab0) | Parquet 250 | 6.8, 6.3, 6.7, 6.3 | 6.6, 7.0, 5.9, 6.8 |
| | Parquet 40 | 7.9, 5.8, 6.7, 6.6 | 7.1, 5.8, 7.2, 7.2 |
| Radix sort: skip constant low bits, 12-bit digits, count the next digit while scattering (4bbfcfa, reverted in 3f0dab0) | Parquet 40 | 7.1, 5.8, 7.2, 7.2; sort 8.4% of samples | 7.1, 6.5, 6.8, 6.5; 8.9% |
| Segments of 16 MB instead of 89 MB | Parquet 40 | 5.7, 5.7, 6.4, 5.9, 5.9 | 6.6, 7.4, 7.5, 6.5, 6.8 |
| One row group per run | Parquet 40 | The same | 6.9, 7.0, 5.8, 5.9, 6.2 |

The last two tested the guess that gathers and the sort suffer from columns larger than L2. They do
not, so building a segment chunk by chunk was not tried. The 40-column profile stays flat: zstd 10%,
the two sorts 8%, membership filters 6%, transfers into the node 9%, and no other loop above 4%. The
broker and the catalog add 15%. With all processes on one core the load took 6.2, 6.1 and 6.9 s in
total, against 7.1, 7.3 and 6.7 s on six.

Binary COPY is now the slowest format, at 1.7 times the CPU of CSV. It still builds a vector value by
value, and the broker walks every field to find the row ends. It was not optimized.

### ClickHouse settings

CPU seconds, one run each. The chosen settings are in bold; the CSV runs used the default granularity.

| Settings | 250 columns | 40 columns |
|---|---|---|
| The comparison's (T64, granules of 2,048 rows) | 17.4 | 11.4 |
| With LZ4 instead of T64 | 18.6 | 10.8 |
| Default granularity | 17.3 | **10.2** |
| That, and insert blocks of 262,144 rows | **16.1** | 10.3 |
| That, and insert blocks of 65,000 rows | 17.7 | 12.3 |
| Default granularity without `LowCardinality` | 16.6 | 11.0 |
| Default granularity without Bloom filters (not equivalent to our layout) | 14.4 | 9.1 |
