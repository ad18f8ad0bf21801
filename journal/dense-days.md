# Scanning days at the half slice's density

## Problem

Long aggregates that no rollup or cache serves took about 40% of the half slice's query CPU. The goal was to halve their cost per row.
**That was missed:** the result is 1.11 times, and 1.2 to 1.3 for keys with large dictionaries or the cluster key.

## Method

160 statements were drawn from the costly ones of two half-slice runs, each with a probability proportional to its CPU time. Joins and aggregates of aggregates were left out.
Their windows became one day of 2M rows an hour: 48M rows of 40 columns, one replica, a warm page cache, no cache and no rollup. The node's scan requests were recorded once
and replayed through `ScanExecutor` on one thread, alternating per statement between two class loaders of one JVM. So the figures leave out planning, merges and RPC.
Each is the best of four runs on an EPYC with AVX-512 at a load average of 45 to 110, where one statement varied by 15%. The changes were tuned on the same statements.

Such a day is sorted by hour and tower. A chunk has one hour and 1,000 to 2,000 towers, so a tower's run has about 35 rows, and each segment has two or three dictionaries of about 30,000 hosts.

| Key or aggregate | Statements | Before, ns a row | After | Geometric mean | A third of them again | That with AVX2 | Limit, ns |
|---|---|---|---|---|---|---|---|
| Small keys | 45 | 1.05 | 0.98 | 1.07 | 1.06 | 1.02 | 0.13 |
| Handset or city | 21 | 2.10 | 1.84 | 1.09 | 1.11 | 1.10 | 0.16 |
| Tower | 17 | 4.33 | 3.42 | 1.24 | 1.23 | 1.17 | 0.17 |
| Host | 19 | 4.61 | 3.56 | 1.28 | 1.30 | 1.21 | 0.16 |
| Distinct counts | 33 | 5.37 | 5.27 | 1.03 | 1.08 | 1.04 | 0.27 |
| Subscriber or callee | 14 | 6.92 | 6.22 | 1.16 | 1.16 | 1.05 | 0.71 |

The limit is the encoded bytes that a statement read, at the 18 GB/s at which one core compared them in the mapping. Eleven statements are left out, because they matched no row or ended at the group limit.
Single statements took up to 1.45 times as long in the first run. Repeated nine times, the slowest ones were within 1.06, but for one that the runs below had slowed.

On a cluster, the 90 statements of the first half-slice run had the answers of the earlier build.

## Each change

| Change | Gain |
|---|---|
| `HAVING count(*) >= n` is applied after a top-N plan by that count. It is not in the table, whose requests were recorded with it. | On a cluster, one run: tower and host 1,556 to 469 ms, handset and city 898 to 379, host and segment 514 to 368 |
| Slots for up to 2^18 codes from half a row per code; only the strings that a group needs are interned (`KeyDictionary`); patterns are decoded 256 strings at a time. These were not measured apart. | 1.15 over 29 statements with medium and host keys; 2.3 for tower and switch |
| Runs of one code are summed in SIMD lanes (`BlockRuns`) | 1.03 over 21 statements, up to 1.27 |
| A sole integer key has a range of a power of two, and slots are emptied only when one code nears 2^20 rows | 1.06 over 14 |
| A sequential read copies its next cached blocks in one call | 1.02 and 1.06 over 12 to 15 with small keys |
| Appends to blocked sets first load the lines that they will fill | 1.04 to 1.08 for distinct counts |
| A sparse selection decodes the values of runs in bulk | 1.05 to 1.27 over three with a tower key |
| The partitioned operator estimates sets by their rows. It had sampled a partition of rare keys, and so merged frequent ones again and again. | 1.32 for distinct subscribers by handset |
| `= ''` and `<> ''` read only the offsets of a heap | 1.4 for ClickBench's q28, in a run whose unchanged shapes ranged from 0.85 to 1.14 |

The bound of a `min` or `max` is dropped while it keeps over a sixteenth of the rows, packed codes are read in bulk from one selected row in 32, and bucket bounds count rows without a weight vector. None of these was measured by itself.

## What failed

- **Dividing distinct values by group and block in one pass** (f0ef3ecb, reverted). Buffers of 32 to 256 values replaced two scatters, and the result was 1.06 times slower. The cost is the cache miss of each list's next line, which remained.
- **Bitmaps of up to 4 MiB instead of blocks** gained 1.3 with 8 groups, and lost 1.3 to 1.4 with the vendors or the 48 OS versions.
- **More groups before a top-N plan changes to bucket bounds.** Host and sector took 322 ms in one table, and two passes over similar keys take 260 to 290.
- **Keeping each chunk's own range of towers.** I had assumed days sorted by tower alone. With hours first, each chunk merged 1,500 groups, which cost more than it saved.
- **Runs from 12 rows on for codes that have replicas** took 1.2 times as long. The threshold now grows with the replicas.
- **No measurable effect:** touching each block of a window first, copying edge blocks straight into the ring, smaller rings and block caches, and unrolling or merging the loops of symbol decoding.

## What stands in the way

- **Copying and verifying** take 28% of the statements with small keys, and 15% of all samples of a half-slice node. `VerificationStudy` read 11.7 GB/s with both, 17.9 from the mapping and 19.7 from verified memory in huge pages.
  So a buffer pool would save at most an eighth of those statements, for gigabytes of heap. It was not built, and a filter that keeps 1% of the rows still reads every block: on a cluster it took one query of six aggregates from 143 to 79 CPU ms, the best of 25 runs each.
- **The rest is flat.** Unpacking has 9%, comparisons 5%, and no other kernel 4%. Sparse columns convert their lists of positions to bitmaps in every scan, which only another encoding would avoid.
- **Large dictionaries** cost about 60 ns an entry to decode and intern, for seven values an entry. Codes that are the same in all segments would remove that.
- **Merging a rollup's small sets costs more than scanning:** 412 ms against 280, for 627,000 sets of 77 values on average. With 20,000 sets it was 128 against about 300.
- **Only one scan of a grouping leaves its partials on the nodes** (`PartialReceiver`). A distinct count over rollups and base rows sends the others' sets through the broker: 110 to 150 MB and 0.5 to 1.9 CPU s on the half slice.
- **ClickBench's slowest shapes** were profiled and not improved: text is decoded at 1 ns a code, twice under bucket bounds, and `LIMIT` without `ORDER BY` still builds all groups. SSB and TPC-H were not worked on.
