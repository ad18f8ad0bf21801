# Groupings by a high-cardinality key

## Problem

On 300 nodes with 6 billion rows and 40M subscribers, most CPU time went to queries that timed out, nearly all of them per subscriber. An aggregate of
per-subscriber aggregates over one day took 11 CPU s to scan and 19 to merge, about 125 ns a row, and exchanged 2 GB. A daily `count(DISTINCT subscriber_id)`
took 34 ns a row. A subscriber has a few rows a day, spread over all nodes, so a node's partial aggregation removes almost nothing.

Local figures are single runs on one storage node with 4 cores, on a machine with a load average of 19 to 46. **One node has no exchange to save**, so they show only the kernels.

## Options

| Option | Result |
|---|---|
| A daily rollup by the key | One row per 3.3, built at 426 ns a base row and read at 69 ns a stored row. The aggregate of aggregates took 972 ms instead of 1,486, and a top N 984 instead of 339. It still needs the exchange. |
| A daily set of the keys | 67 ns a row to build, and only 1.5 to 3.6 times faster than the scan. On 300 nodes it did not stop the timeouts. |
| **A covering index, read by bucket** | Chosen. A bucket has the same keys and nodes on all days. The same files serve lookups, and any filter or aggregate on their columns. |
| **Cached final groups of each day** | Chosen for time series of distinct counts and percentiles (`PeriodResults`). It needs no stored data, and cannot serve a count over several days. |

A task cuts its bucket into key ranges by the segments' chunk bounds, so the groups of a range stay in the cache. `RunAggregator` looks up one group per run of
rows with equal keys. Rows that the index lacks are shuffled by the index's hash, so one late load does not disable the plan.

| CPU ms on 40M rows | Base layout | Ranges with a hash table | With `RunAggregator` |
|---|---|---|---|
| Aggregate of aggregates, 7 days | 189 | 192 to 201 | 114 to 126 |
| The same, 1 day | 40 | 50 | 37 |
| Top N by a sum | 57 | 140 | |
| Distinct counts with filters | 19 to 49 | 45 to 147 | |

## Wrong guesses

- A small hash table was expected to win by itself. It did not, probably because the local table has few enough subscribers to fit the cache, and an index is not pruned by the time of day or the clustering columns.
- The plan first preceded the top-N plans, and was 2.5 times slower than they are. It now follows them.
- Filtered distinct counts lose on few nodes, so they use the index only from 64 buckets. That limit is a guess.

`KeyedCosts` assumes 12 ns a row and a saving of 30. The saving is a quarter of the cost on 300 nodes, and was not measured there.

In the blend at 100 queries/s, from nothing learned, the index was chosen within 30 s and covered 8 days within 45. The aggregate of aggregates then took 11 to 12 ns per index row:
a quarter to find groups, a fifth to find runs, and a tenth to copy and verify blocks.

## On 30 nodes

With 1.9 billion rows and 16M subscribers, a week of the aggregate of aggregates cost 5.7 to 7 CPU s, or 17 to 20 ns a row, against 17 s through the exchange. It was still 21% of the blend's CPU.
A row that the index lacked cost about 320 ns, by the slope over queries with 0 to 870 MB of exchange, so one uncovered day of seven cancelled the gain. Uncovered rows may now be a sixth, not a third.

The figures below are from one node with the rows of one of those buckets: 1.6M a day, and 529,000 keys spread over 30 times as many values. The machine had a load average of 40 to 60.
They are medians of 10 to 25 queries, in repeated runs.

| CPU ms | A week | A day | Distinct keys in a week |
|---|---|---|---|
| Before | 121, 139 | 40, 41 | 71, 101 |
| Runs found by vector compares, one file check per segment and range, no key filter on inner chunks | 104, 106, 120, 120 | 34, 37 | 96, 99 |
| The same, with a cache of groups in key order | 111, 118, 121 | 37, 38 | 75, 89 |
| **The same, with the inner days from `SettledGroupsCache`** | **47, 47, 49** | | **28, 32** |

- **The kernels gained little more than the noise.** Copying the 3.5 bytes of a row from memory and verifying them takes about 1 ns, which is the limit. The other 7 are spread over decoding (15%),
  finding groups (29%), states (14%), the next aggregation (13%) and opening chunks.
- **A wrong guess: that the hash table's random accesses were the cost.** A direct-mapped cache whose slots ascend with the key was read in order, but its lookups and the table's inserts
  together took as long as the table alone. Ranges of 12,000 to 400,000 rows a day all took 100 to 125 ms. It is in commit a31f8d06.
- **Reading fewer rows worked.** Seven in ten of the costly queries had a window that ended now and slid by minutes, so no final result could be reused. A node keeps the partial groups of the whole days
  inside the window, about 30 MB, from the second such query on. What is left costs per group, and is about the cost of one day.
- Caching up to the window's first whole hour would save the two edge days too, about 20 of the 47 ms by the profile, but each load would start a new entry. Not built.

## What remains

Text keys, joins on the key, and a rollup that is bucketed like an index. A task that cannot read a file is not repeated on another replica: the statement falls back to the exchange.

## Cached periods

A series is computed in slices of at least 8 periods and 2^28 rows, each cached when it ends. A query that times out thus leaves less work to the next.

## Balance

With one bucket per node, the hash that picks a bucket's reader among its replicas gives some nodes three buckets and a third of them none, in every query.
`BucketAssignment` finds a matching instead. Some buckets are then cached on a second node, since lookups keep the hash. Its gain was not measured.

## Top N of a time series

On 30 nodes with 2M rows an hour, 67 of the costliest 287 top-N queries with an hourly key scanned their window two to seven times, for 537 of their 729 CPU s. A node's bound applies to
every group that it did not send, also to the hours that it does not store, so any truncation forced a second scan. A series with few groups per bucket now takes the full plan at once.
The limits are estimates, and the gain was not measured there. Series by tower or host still take several scans; bounds per time bucket would serve them.
