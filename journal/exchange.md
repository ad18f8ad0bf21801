# The exchange

## Problem

Only scans ran on the storage nodes. Of 16 analyst queries on 3.7 billion rows none was answered:
joins of two large inputs were refused, and windows and sorts filled the broker. Large groupings had
two exchanges of their own (a partitioned merge and a combiner), which forged file IDs to reuse the
scan dispatcher and could carry nothing else.

## Design

**Sealed outputs, not streams.** A stage ends before the next begins. That costs a copy in memory or
on disk, but a consumer can be repeated alone, tasks cannot deadlock on each other, and the broker
sees true sizes before it plans the next stage. Pipelining was not built: it makes every loss a
restart of the query.

**512 fixed buckets.** Producers need not know the number of consumers, so that number follows the
bytes that were really written. Partial aggregates of scans were already packed into 512 hash
partitions, so they are an output as they are, and a join on their keys needs no second exchange.
The limit is 512 tasks per stage, plus slices: 4,800 cores are not all used by one query.

**Groups decide late.** An estimate of a grouping's size is poor, so the scan runs as for any query,
with caches and rollups. If its partials reach the broker, the operators above run there too.

**Retries.** A repeated scan regroups chunks among nodes, so single outputs differ, but each bucket
gets the same rows, and finished consumers stay valid. Two cases break that. A stage with ties, limits
or floating-point sums raises an epoch when it loses an output, and its consumers restart. A consumer
that reads slices of sources (skewed buckets, range partitioning) restarts when a source is replaced.
At first the second case raised the epoch too. A test that kills a node after a sort then failed with
"rows were returned": the restarted range stage had drawn new splitters. They are now kept, and such
a restart changes no bucket.

**Range partitioning** takes two passes. Rows are first written round robin, so bucket 0 is a sample
and no sampling code is needed. Each node then partitions its own output. Hashing whole rows instead
would give an empty sample for a column of few values.

**Broadcast** is the literal rows in a fragment, encoded once. The message codec copied every
`ByteBuffer` field into each request, uncharged; it now shares read-only ones.

## Speed

100,128,000 call records of 12 columns and 2.4 million subscribers; four storage nodes with 2 GB heaps
and two cores each, three replicas, page cache warm, result caches off. CPU seconds of all nodes and
the broker. The machine had a load average of 35 to 80 on 32 cores, and the steps below are single
runs with profiling on in some, so differences under 30% mean little.

| Change | Query | Before | After |
|---|---|---|---|
| Bloom filter of the build keys, applied before packing | Self-join of 2% of the rows with all | 17 to 21 | 7 |
| Per-group threshold on the leading order key, before the exchange | Top 2 of each of a few regions | 25 to 28 | 5 to 7 |
| The same | Top 3 of each of 50,000 towers | 10 | 3 to 4 |
| Buckets partitioned again to fit the 1 MB L2 cache, with bulk text concatenation | Self-join of all rows | 69 to 84 | 47 to 49 (82 in one run at a load of 80) |
| The same, with partial aggregates that skip their table when keys do not repeat | `EXCEPT` of 50 million pairs | 78 to 99 | 59 to 72 |
| Hash tables reserved from the row count | `GROUP BY` with 100 million groups | 44 | 29 |
| Splitters compared as words on all fixed-width keys | Sort of 50 million rows | 26 to 33 | 22 to 26 |

The first guess was that packing and TLS would dominate. Profiles put 50 to 70% in hash table probes
and growth instead: a bucket of 200,000 rows misses L2, and the shared L3 was of no use on this
machine. Packing and unpacking are now about 25%, the network threads about 12%, and GC about 12%.
The first two large queries after a start cost 40 to 50 s more, for compilation.

Twenty queries, all with DuckDB's answers (1.5.6, its own file format, 3 threads, 7 GB). Their author
also wrote the exchange and tuned it on them. Two rounds after a warm-up, each query alternately on
both; the second round ran at a load average near 90. Outputs spill to the page cache in the largest.

| Query | Skipline | DuckDB |
|---|---|---|
| Dropped calls followed by another within 10 minutes (self-join) | 6.7, 7.2 | 7.2, 9.3 |
| Self-join of all rows on the call ID | 46.5, 65.7 | 21.7, 27.3 |
| Chain of three self-joins | 18.5, 20.3 | 17.1, 22.1 |
| Session starts, by `lag` | 17.7, 22.2 | 30.6, 36.1 |
| Session lengths: two windows and two groupings | 18.3, 22.8 | 36.6, 39.8 |
| Churn, by `NOT EXISTS` | 27.3, 30.8 | 43.4, 54.8 |
| Churn, by a `FULL JOIN` of two groupings | 7.2, 10.9 | 10.5, 13.8 |
| `EXCEPT` of two weeks | 46.9, 68.0 | 24.0, 33.7 |
| Last tower, by `DISTINCT ON` | 19.3, 27.3 | 39.2, 66.9 |
| Last tower, by `row_number` | 17.4, 19.8 | 26.9, 33.2 |
| Top 3 per tower | 2.6, 2.2 | 4.9, 8.2 |
| Top 2 per region | 4.7, 4.9 | 1.3, 1.4 |
| Join to the subscribers (broadcast) | 2.0, 2.5 | 28.8, 41.5 |
| The same with residual conditions (broadcast) | 2.4, 3.1 | 15.8, 20.0 |
| Subscribers without a dropped call (broadcast) | 2.3, 2.1 | 2.9, 3.5 |
| Aggregate of a grouping by subscriber and day | 15.6, 16.7 | 13.0, 16.0 |
| Rows above their subscriber's mean | 26.1, 29.3 | 25.5, 33.4 |
| Sort of a week, `OFFSET 20000000` | 22.2, 27.0 | 8.4, 10.4 |
| Grouping with 100 million groups | 29.0, 36.1 | 16.1, 20.0 |
| `IN` a subquery of call IDs | 27.5, 30.8 | 12.0, 13.9 |

The geometric mean is 0.85 and 0.78 times DuckDB's CPU; 11 and 13 queries cost no more.

On 12 machines of 4 cores with 864 million rows, the same queries over one or two weeks (134 or 269
million rows) took 0.3 to 11.7 s, median 3.0 s. Beside the reference mix at 300 queries/s they took
0.6 to 10.1 s, and the mix had no error, with a p99 of at most 300 ms in its short classes. One run
each, at commit 39972310; their answers were not checked there.

## Faults

The fault runs found that a full disk failed queries whose outputs fitted the heap (4 violations in
one run). An output now stays in memory if it cannot spill. They also showed that forced distribution
never partitioned an inner join, because the small side was read first and broadcast; that mode now
broadcasts at most 100 rows.

A storage node killed 2.5 s into the session-length query on 100 million rows cost 6 retries; the
query took 6.8 s, and the two leading rows that were compared were right.

## Not done

- A join of all rows with all rows, `EXCEPT`, a grouping with unique keys and a full sort cost 1.8 to
  2.6 times DuckDB's CPU. Each row is packed twice, and `EXCEPT` and `IN` first remove duplicates in
  scans where there are none. Skipping that needs distinct counts: the estimate from a column's range
  takes sparse identifiers for unique, and their frequent values would then skew a bucket.
- Scans decode dictionaries before the exchange, so a text key costs its bytes for every row. That is
  why the top rows of a few regions cost several times DuckDB's CPU.
- An index's order does not yet replace an exchange.
- One window partition is one task, whatever its size.
- Stages run one after another, even the two inputs of a join.
