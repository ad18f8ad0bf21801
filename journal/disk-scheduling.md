# Scheduling disk reads, and what the cache keeps

## Problem

With data three times the page cache and disks capped at 2,000 reads/s and 125 MiB/s, 40% of the reference mix
failed at 400 queries/s while the CPUs were under a third busy. A cold scan averaged 25 KiB a read, a whole row of
250 columns took 376 reads, and every read, the scrubber's too, joined one FIFO queue in the device.
[Cold reads](cold-reads.md) has the design that this one extends.

Such a disk has two limits, and a read of up to 64 KiB uses the same share of it. So the cost of reads is
`max(bytes, 64 KiB x reads)` throughout.

Unless a table says otherwise, figures are from one shared machine with a load average of 30 to 150 on 32 cores:
13.6 million rows of 250 columns in segments of up to 111 MB, one replica. Counts of reads and bytes do not depend
on that load. The scheduler's byte counts equalled the kernel's (`read_bytes`) in every query that was compared.

## The scheduler (336d815)

| Option | Verdict |
|---|---|
| I/O priorities (`ioprio_set`) | Not built. They need BFQ or mq-deadline, and a cloud volume's throttle is below the guest's scheduler anyway. |
| A fixed number of bulk reads (before) | Says nothing of their size, and has no order among requests. |
| A declared disk model | Right only where an operator supplies it. Kept as two optional rates, which also give tests a slow disk. |
| A window of cost that follows the latency (chosen) | Needs no setup. It halves when a read takes over 20 ms. |

Plain least attained service lets many equal scans advance together and all miss their deadlines, so requests are
in levels, each four times the last, and the oldest of a level goes first. Counting a lookup's 4 KiB reads at
their cost of 64 KiB would put it behind new scans after two reads, so levels count bytes, and small reads a
sixteenth of those.

Cached queries at 40/s beside 16 clients that scan cold columns, with two nodes limited to 500 reads/s and 30 MiB/s,
result caches off, 10 s each. The scans ran out of cold columns toward the end of the dashboards' run.

| p99 in ms, by run | Quiet | Beside the scans | Failed |
|---|---|---|---|
| Tower searches | 122, 49, 34 | 487, 67, 40 | 0 |
| Dashboards | 120, 112, 65 | 163, 81, 49 | 0 |

The first run coincided with a load average near 100. In the second, `system.queries` showed no disk wait and no
queueing for these queries.

## Few, large reads

The 25 KiB came from the first chunk of each request, which the lane read on demand while doubling from 4 KiB, and
from a separate read of each range's checksums. Now a miss asks the thread's `ReadPlan` what it will need.

| Query, with every file evicted | Needed KiB | KiB read, f259730 | KiB read | Reads | KiB per read |
|---|---|---|---|---|---|
| 3 columns of all rows | 48,814 | 52,172 | 52,792 | 259 | 203 |
| LIKE on one column | 44,795 | 45,856 | 48,348 | 189 | 255 |
| Filter and group on 4 narrow columns | 28,703 | 32,160 | 34,452 | 392 | 87 |
| 3 columns of one hour | 23,088 | 28,736 | 29,728 | 232 | 128 |
| Tower search | 167 | 608 | 2,212 | 135 | 16 |
| Whole row by identifier | 182 | 1,728 | 11,824 | 277 | 42 |

With the segments' metadata cached, the narrow scan read 1.09 times its bytes at 127 KiB a read, and the whole row
took 261 reads, its filter included. A column of a segment is one read at best, so a scan of columns under 128 KiB
cannot average 128 KiB. 210 scans of single columns averaged 227 KiB. The hour reads 1.29 times its `bytes_read`,
metadata included.

Wrong guesses:

- **Reading a segment's whole metadata on any miss** saved a third of a scan's reads, but made an identifier lookup
  read 5.8 MB instead of 0.5. It is now read whole only if it is under 64 KiB.
- **Adjacent columns would merge into few reads.** They are adjacent only if a segment has one chunk.
- **Single blocks are enough for lookups.** 783 cold tower searches at 40/s waited 6.6 to 9.0 s at the median, since
  they filled columns of 400 KiB block by block. A miss beside two cached ranges now reads 64 KiB, and a filter probe
  32 KiB. With the former, and later changes to admission, one run had a median of 70 ms, and a p99 of 9 s instead of 25 to 27.

## Whole rows

One random row of all 250 columns, mean of 20, from a segment of 111 MB and 9 chunks. The other layouts were built
from it as prototypes, outside the server (106a2c7, removed in 9b8e937).

| Layout | Reads | KiB | Storage | Scan of a rarely used column |
|---|---|---|---|---|
| By column, single blocks | 444 to 457 | 1,850 | 100% | 4 reads, 480 KiB |
| The same, chunks of up to 64 KiB whole, gaps of 16 KiB | 311 | 6,356 | | |
| Up to 128 KiB, gaps of 64 KiB | 260 | 9,583 | | |
| Up to 256 KiB, gaps of 64 KiB (chosen from 32 columns on) | 252 | 11,739 | | |
| 210 columns grouped by page | 59 | 1,272 | 72% for those columns alone | 510 reads, or 80 MB |
| A row-wise copy, in deflated blocks of 32 rows | 2 | 19 | 267% | Unchanged |

From a segment of 28 MB the chosen rule takes 75 reads and 12.6 MB, against 406 and 1.7 MB.

Page groups lose: the wide mix draws its scanned columns from all 250, and each such scan would cost over 100 times
as much. The row copy wins by far on the row itself, but it is 1.7 times the base layout and took 26 s to build for
this segment. A copy of the last week would be larger than the columns of that week, and would compete with them for
the same cache. It is the design to revisit if whole rows of old data become a large share of the traffic.

## The cache

| Per KiB or value, three runs | Page cache with probation | Own cache over direct reads |
|---|---|---|
| Hit, copying 4 KiB pieces | 84, 71, 97 ns | 158, 162, 120 ns |
| Hit, one random value | 206, 188, 187 ns | 717, 743, 806 ns |
| Miss, CPU | 1,744, 1,793, 1,629 ns | 1,228, 1,094, 507 ns |

The own cache (106a2c7) had 64 KiB frames under Caffeine's W-TinyLFU, one thread and no pinning, which flatters it.
It misses more cheaply but hits more slowly, starts empty after a restart, does not hold what a load has just
written, and needs a size. A scan of 3.7 times its size also cost it 26 to 37% of the hot set, probably because each
frame was used 16 times in a row. The page cache lost none, but that machine's kernel had no memory pressure, so the
run shows only that probation evicts the scan's ranges and no others.

Probation is S3-FIFO's small queue and history, in front of the kernel's lists. `MADV_RANDOM` would stop a stray page
fault from reading megabytes, but it was not tried, since recent kernels then ignore the mapping's references.
The queue was first a sixteenth of the machine's memory, which is 40% of the cache of a node with 1.3 GB left.

New files join the queue as well. On the slice below, learned indexes wrote about as much to each node as its cache
held. `POSIX_FADV_DONTNEED` skips mapped pages, which are exactly those that queries have used. This was not measured by itself.

A home replica was preferred by a factor of 1.1 to 1.5, which any difference in load outweighed, so hot ranges were
cached three times. The factor now rises to 20 times that while the replicas read from disk. Its gain was not
measured by itself.

## Warm data

`ScanStudy`, geometric mean of 28 shapes in CPU ns per row, alternately: 5.61, 6.10 and 5.48 before 336d815, and
5.81, 5.69 and 6.04 with it. The best rounds were 4.74, 5.22 and 4.85 against 4.71, 5.04 and 5.15. The difference is
within the noise of that machine.

## Repair

Two copies of 25 MiB/s per node would refill 1.7 TB in nine hours. Four copies now run at up to 200 MiB/s each, by the
CPU use at both ends, and each piece is read and fsynced in a turn of the maintenance share. An empty node on the
shared machine received 1,475 MiB in 12.4 s, or 119 MiB/s, with pauses between batches. That would be four hours.

## On separate machines

30 storage machines of 2 cores with capped disks, 312 million rows of 250 columns, three replicas, 6.2 GB and 1.3 GB of page
cache a node, nothing declared, one broker, just after a restart, with a load every 20 s. Single runs of 30 or 40 s per rate.

| Commit | Traffic | Result |
|---|---|---|
| 948f6cb | Reference mix at 100, 200, 400 and 600/s | 85, 57, 21 and 44% failed |
| 948f6cb | Wide mix at 100, 300 and 600/s | Within the limits twice, then 42% failed |
| 948f6cb | Searches and dashboards at 200/s beside 24 clients of cold scans | Search p99 from 128 to 1,077 ms, and 21 refused; dashboards from 88 to 105 ms |
| 3997231 | Reference mix at 100, 200, 400 and 600/s | 0, 18, 13 and 27% failed, with disks at 70 to 95 MB/s |

The refusals came from the brokers. A scan of a new shape was taken for cached work, and held a permit of that class while
it waited for the disk; [admission](admission.md) has the fix. The disks were near both caps, too: the mix's ad-hoc class
alone reads about 90 MB of arbitrary columns per query, which at 600/s is more than 30 such disks deliver.

546f018 ran with the storage nodes set to 1,800 reads/s and 115 MiB/s and a load a minute, and failed 3% at 100/s and 11% at
200/s. Two of its disks delivered only 350 to 1,700 reads/s and 20 to 55 MB/s meanwhile, at 0.2 ms a read. The pacing was at
fault: one clock advanced by the greater of each batch's two times, so small and large reads together got the sum of two
half-used limits. Each limit now has a clock of its own.

| Commit | Traffic | Result |
|---|---|---|
| 546f018 | Searches and dashboards at 200/s beside 24 clients of cold scans | None failed. Search p99 from 105 to 237 ms, dashboards from 46 to 98 ms |
| de8fe03, no configured rates; one machine was lost near the end | Reference mix at 100, 100, 200, 400 and 600/s | 0, 8, 0, 1.4 and 5% failed. Only the run at 200/s was within the limits, with a short p99 under 240 ms. |

So the target of 600 queries/s on modest disks is not met. The second run at 100/s had a stall of up to 20 s while the storage
CPUs were under a quarter busy, as some earlier runs had. The stalls at 100 and 400/s came with loads that took 17 and 16 s instead of 6 to 9, but their
cause is unknown. The writes of loads, merges and index builds
are not scheduled, and are the first suspect.
