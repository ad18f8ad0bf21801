# Reading data that is not in the page cache

## Problem

Production holds far more data than memory, so lookups and long scans will meet evicted blocks. Segments are
[memory-mapped](segment-integrity.md), and the first access to a block was already a read call. A microbenchmark
that opened its files anew for each query looked good: about 450 KiB for a lookup.

`bench cold` evicts the files of a *running* node instead, and showed what that had hidden. An open segment
remembers that a block is verified, and reads it through the mapping. If the block has been evicted since, that is
a page fault, and the kernel reads the device's read-ahead around it: 8 MiB here. An identifier lookup that needs
0.6 MiB read over 200. A fault in Java code also delays every safepoint, the waiting scan kept its core, and a
query's reads were serial.

## Design (15beb3a)

| Part | Why |
|---|---|
| A block is accessed only if `mincore` saw it cached in the last 5 s, or in the last 20 ms for a minute after any eviction was noticed | One call covers 64 blocks, and a node whose data fits in memory rarely makes one |
| A missing range is requested with `madvise(MADV_WILLNEED)` and awaited in a one-byte read call | The request reads exactly that range, together with its checksums. The wait is in native code, so it delays no safepoint |
| A thread that waits for the disk gives up its core in the scheduler | Other requests run meanwhile |
| A request's first wait starts read-ahead of eight runs of eight chunks | Reads overlap, and a warm request pays nothing |
| Read-ahead runs the filter, then reads a column in bulk if 16 pages need it, and by row otherwise | A lookup must not read whole columns, and a scan must not read by page |
| At most four bulk reads at once | A lookup's reads find a short disk queue |
| The scrubber reads with `O_DIRECT` | It would otherwise evict the working set, and verify memory instead of the disk |

The parts landed together, so their gains were not measured apart.

## Result

Commit 681ed83, the parent, against b4df2e5, alternately on copies of the same files, by the method in
[The measurements](measurements-one-machine.md#cold-data). The later commit has other changes too, but the warm latencies
of the two are alike. Each run has other queries, the same for both.

| Mean per query | MiB from disk, before | After | Major faults, before | After | ms by run, before | After |
|---|---|---|---|---|---|---|
| Dashboard | 43 | 4.7 | 6.8 | 0.3 | 45, 47, 47 | 19, 21, 20 |
| Search | 29 | 1.2 | 7.6 | 0.0 | 27, 34, 50 | 15, 17, 22 |
| Subscriber | 97 | 1.1 | 21.1 | 0.0 | 117, 75, 78 | 21, 18, 17 |
| Identifier | 219 | 3.1 | 38.1 | 0.0 | 165, 140, 150 | 32, 28, 33 |
| Long range | 202 | 50.0 | 31.5 | 0.0 | 80, 133, 110 | 59, 80, 56 |
| Ad hoc | 143 | 17.7 | 20.9 | 0.0 | 108, 96, 100 | 48, 46, 30 |
| High cardinality | 93 | 12.2 | 11.6 | 0.0 | 79, 94, 110 | 37, 40, 61 |

The gain in bytes depends on the device's read-ahead. With Linux's default of 128 KiB, the old code would have
wasted much less; that was not measured. This disk is also fast, so latency gains less than bytes.

| Cached short queries beside two clients' cold scans, 10 s | Before | After |
|---|---|---|
| p99 alone, ms | 9, 10, 13 | 15, 12, 10 |
| p99 beside the scans, ms | 20, 19, 22 | 25, 17, 18 |
| Scans completed | 61, 53, 56 | 85, 89, 102 |

Short queries were expected to suffer under the old code, and did not, probably because the scheduler already had
spare threads for them and this disk reads 8 MiB in 4 ms. They are as fast as before beside 60% more scans.

## A leak that came with it

The first direct reads went into a heap buffer. For those the JDK takes a temporary aligned buffer, and discards
its cached one without freeing it unless that happens to be aligned. The scrubber runs continuously, and the leak
killed about 45 of 300 storage nodes in a scale test. Commit 0e7f78e supplies
an aligned buffer, and `DirectReadMemoryTest` checks native memory.

[Disk scheduling](disk-scheduling.md) has since replaced the limit on bulk reads and changed the read sizes.

## Limits

- The first eviction after a quiet minute can go unnoticed for 5 s, and then costs faults. Dashboards run first in the
  benchmark, and that is probably the source of their faults and of most of their excess bytes.
- A lookup reads two to six times the bytes that it uses, because a Bloom filter probe or one value costs a block.
- Long-range scans read 1.5 to 1.9 times `bytes_read`. Read-ahead assumes that later chunks need the same whole
  columns as the first; how much of the excess that explains was not measured.
- Data several times the size of memory, with eviction by the kernel, was not run.
