# The memory of storage nodes

## Problem

BI traffic at 100 queries/s exhausted the heaps of 42 of 60 storage nodes, which stayed broken until a restart.

Reproduction on f259730: four storage nodes with one core and 1 GB each, a 4 GB broker, 2.4 million calls in 60 daily parts, a table of a million subscribers. Sixty closed-loop clients join 20,000 to 95,000 of those subscribers by number or by text, and two clients send short queries. Within 30 s two storage nodes logged `OutOfMemoryError` on their RPC threads, and the broker lost its HTTP dispatcher thread.

Causes, found by reading:

1. Nothing charged a frame or its decoded form, and a node accepted 576 requests of any size.
2. Each segment carried its own copy of the filter. A join's key list of 95,000 keys is 1.5 MB, times 15 segments per node here and thousands in production.
3. Each joined column carried and indexed its own copy of the key array, in each lane, and again for each result group (one per part).
4. A canceled scan stayed in the scheduler's queue, with its request and state, until its next turn. Its budget was already closed. The scheduler serves the longest-running scans last, so under overload that turn came late.
5. Merge requests, and each fetch of a partition from each source, carried the grouping expressions and thus the join tables.
6. The broker encoded all this once per node, and kept the frames of canceled calls queued.
7. A statement that had scanned before, which every join has, went to the *front* of the broker's admission queue and was never refused.

## Admission of requests

| Option (compared by reasoning) | Verdict |
|---|---|
| Stop reading the socket when memory is full | Cancels, pings and pulls are behind the request, and they are what frees memory. |
| Read the header, and discard the payload if there is no room | Safe, but each refusal wastes megabytes of encryption, and the broker then sends them to the next replica. It cannot make a request wait. |
| Announce the size, and send a large request only after the node's `PROCEED` | Chosen. A waiting request costs the node nothing. It adds a round trip above 256 KiB, where the transfer takes longer anyway. |

The sender computes the decoded size while it encodes (bytes plus 32 per object), so the node charges before it allocates. Large requests are admitted only while other active queries hold at most half of the pool; otherwise admitted requests would fill it and all fail at their first hash table. A small request that finds the pool full is charged to a reserve of 3% of the heap. The event loop cannot wait for a revocation, but the scan thread can.

Large frames travel as fragments of 128 KiB that small frames overtake. A separate connection for large requests was the alternative, but failure detection listens on the connection that carries the request, and pulls would have queued behind uploads on the bulk one. The writer replaced Netty's `ChunkedWriteHandler`, which keeps strict order and cannot drop a canceled frame.

A response in transit cannot be revoked, so a paused broker could have kept 30% of a heap for good. A connection whose fragment does not leave within 15 s is closed.

## One copy of each filter

An explicit table of filters in `ScanRequest` would have covered key lists but not join tables, which are constants anywhere in an expression. The codec now writes a repeated `Filter`, `Domain` or `Expression` object as an index. Pruning builds a new `And` for each segment, so `SharedFilters` first interns them, by the IDs of their operands: hashing a filter would read the key list again for every segment. Cache keys use the codec without indexes, since their bytes must not depend on object identity.

A 500-key list on 1,000 segments takes 8 KB once and under 8 bytes per segment (`SharedFiltersTest`), against 8 MB.

## Results

The reproduction, 30 s with a statement timeout of 30 s, on a shared 32-core machine. Single runs; the first two at load averages of up to about 35.

| | Joins answered | Joins timed out | Short queries answered | Their p50, p99 | `OutOfMemoryError` |
|---|---|---|---|---|---|
| f259730 | 28, and 11 out of memory | 50 | 7, and 2 timed out | 2.4 s, 7.4 s | Two storage nodes and the broker |
| Causes 1 to 6 fixed | 121 | 43 | 506 | 0.016 s, 0.83 s | None |
| All fixed, new JVMs, load average 92 | 105, and 27 refused | 9 | 74 | 0.31 s, 4.3 s | None |
| The same, load average 104 | 115, and 46 refused | 6 | 137 | 0.05 s, 5.3 s | None |
| The same JVMs, second run | 236, and 119 refused | 0 | 393 | 0.044 s, 0.74 s | None |

The 43 timeouts were a surprise: the median join took 3 s. Thread dumps showed 50 statements in the admission queue, which served them last in, first out (cause 7). It is now first in, first out among statements that have scanned, and the queue of large requests refuses a statement after 7 s, which bounds the backlog that an overload leaves.

Thread dumps of the last runs also show the broker hashing and encoding a key list per part for its cache keys (`CacheUnit`, `ResultCache`). That costs CPU but retains nothing, and was left.

Four minutes of 24 clients with random oversized statements (joins, wide groupings, `repeat`, `string_agg`, top-N of 100 KB values) and six clients that stop reading, with 1 GB on every storage node and on the broker: no `OutOfMemoryError`, and all 4,200 short queries answered (p99 0.38 s, maximum 3.4 s). The three joins sent next took 0.7 s in all.

CPU of a short query (`count` and `sum` of one tower over four days, caches off), both versions running at the same time on separately loaded tables of the same shape, 24,000 queries per round, at load averages of 70 to 120. The new version includes all other changes since f259730.

| µs per query, last five rounds | Broker | Storage nodes |
|---|---|---|
| f259730 | 1,008; 1,002; 1,099; 1,020; 1,016 | 704; 691; 751; 695; 722 |
| New | 1,161; 1,148; 1,232; 1,151; 1,146 | 746; 730; 763; 729; 728 |

The broker's cost is 12 to 15% higher and the storage nodes' 1 to 6%. In an earlier series, with fewer other changes, the storage nodes' ranged from 17% lower to 6% higher. A profile of that series puts 23% of the broker's Java samples in `DistributedScan`, against 19.5% on f259730, and its RPC event loop uses about 40 µs more per query. The rest was not attributed. Writing the task header and the request from one buffer made no difference above the noise.

## Large values

A block of 4,096 values of 100 KB is 400 MB, and decompressing it takes up to 13 bytes per stored byte. Segments that exist already have such chunks, so the reader has to cope, whatever the writer does.

- A row count per block from the chunk's mean value size fails when the large values share a page. A column instead reports an upper bound on the text of any row range, from two offsets. An ordinary block costs one such check per text column; a large one is halved until it fits 16 MiB.
- A dictionary of over 32 MiB reports that it has no codes, which sends every operator down its row-wise path.
- Top-N no longer concatenates and reorders a result of over 8 MiB. The broker sorts it anyway.
- Lanes declare their buffers and decoded dictionaries per chunk, and the reservation is the largest sum. Releasing them one by one would have needed a `close` on every expression, filter and collector.

On tables of 14,000 values of 100 KB (random, compressible, 1,500 distinct, and constant) and of 66,000 rows of 1,600 columns, written by f259730 and read with 1 GB heaps, `length`, `SELECT *`, filters and top-N all succeed in 0.1 to 10 s. `min` of such values for a thousand or more groups gets 53200, since that state is hundreds of megabytes.

## Not charged

- While a held result is encoded, a second copy exists. The copy that partitioning makes, and the tasks of loads, are now charged; see [regressions.md](regressions.md).
- The calls of file transfers are not tasks.
- A slice is still at least one chunk, so several scans with very slow expressions delay short ones until they are canceled or their chunks end.
