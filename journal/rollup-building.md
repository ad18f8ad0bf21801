# Building learned rollups

## Problem

On a 48-core slice, building took 0.8 of each node's 4 cores and raised the short p99 from 80 ms to 261 to 432 ms. It had no
budget, and no run lasted until it had finished. It used the path of a load: decode each segment's columns whole into
arrays, aggregate, pack, sort and write a run, once per segment and rollup.

Local figures here are from 76.8M rows of 40 columns (400,000 an hour for 8 days), three storage nodes with 2 GB heaps that
see 4 cores each, one replica, data in memory. The 32-core machine had a load average of 20 to 80 from other work, which
changes CPU times by up to a factor of two. They are single runs.

## Scanning

| Builder, for a daily rollup of 8 keys and 7 aggregates with 1.39M rows | CPU | Time |
|---|---|---|
| The path of a load | 57 s in the storage processes, 740 ns a row | 23 s |
| The scan kernels, up to 6M rows of a day in one hash table | 9.7 s in the building threads, 126 ns a row; collections add about a third | 4.8 to 5.5 s |

The young pauses of a node during the second averaged 6 ms, and reached 14 ms. A rollup of 22M rows still caused pauses of 108 ms.

- **One request serves all due rollups, one after another.** Feeding all hash tables from each decoded chunk would save the
  decoding, which was about a seventh of the profile, and would keep every table live at once. In sequence, the disk is still read once.
- **A finer rollup feeds a coarser one**, from its stored parts or from its groups within the request. One step derived
  107,614 rows from 358,422 in 0.3 s, where the base layout took 4 to 30 s. It is rare in backfills, since the selector seldom
  chooses a subset of an existing rollup. Its gain for new loads was not measured.
- **Groups cost more than rows.** A stored row takes 5 to 7 µs: it is sorted for its run, fetched, merged by hash, sorted
  again and encoded. A rollup with 0.29 rows per base row took 65 s, and 68% of that came after the scan. The selector now
  prices this. Making it cheaper was not tried; text keys are hashed and ranked row by row in each of those steps.
- With 12 keys and 25 aggregates the scan itself took about 400 ns a row, mostly in the accumulators of the aggregates.

## The CPU budget

| Option | Verdict |
|---|---|
| Low thread priority, as before | It bounds nothing on an idle node, and gives a tenth of a core under overload, when the rollups are needed most. A descheduled thread also delays every safepoint; that was not measured. |
| The background class of the scan scheduler | It starves under overload in the same way. |
| Pauses on the coordinator | It sees wall time, which includes waits for other nodes. |
| **A pool at normal priority, paced by its threads' CPU time** | Chosen. Fetches, collections and later compaction are outside the budget. |

Two mistakes in the pacer: the debt was kept as a deadline, so raising the budget from 1% left the node idle for minutes; and
the advisor's samples waited behind that debt and timed out.

**A quarter was too little under overload.** On the slice, with the reference mix at 600 queries/s failing, a step of 600M
rows took 38 to 108 s, against 11 to 19 s on the idle cluster. The one building thread had 11 to 20% of a node's samples.
The default is now half of the cores, of which a build gets all only if the logged queries have already wasted its whole cost.

## Order

The first order was newest day first across all unbuilt projections, and the advisor waited while four were unbuilt. On the
slice an index that would have saved 4 billion rows took most of four minutes. Rollups worth 30 and 67 billion shared its
steps, and one worth 208 billion was not chosen until it was nearly done. Backfills now run one by one, by saving per
build cost, and a candidate with twice the priority of the waiting ones is admitted at once.

## A cold start on the slice

The reference mix at 600 queries/s, just after a restart and with no learned projection, on 12 nodes of 4 cores at 546f018d: six
windows of 35 s had 25, 26, 5, 6, 12 and 5% failed queries, so it had **not converged after 3.5 minutes**. An earlier run at 39972310
with about eight rollups built, and the builder still running, had no failure in three windows of 40 s, at 37 to 41 CPU ms a query. Their dashboard p99 was 89, 911 and 77 ms; the stall is unexplained.

In the cold run, three steps with 50 to 71M output rows took 68 to 111 s each, for a rollup by tower of an estimated 5 GB and a real 16. Rollups
worth 9 to 46 times as much were chosen during the first and built in 14 s after it. A step's size had ignored the groups. It now counts them, and
has only one backfill. That was not measured on the slice. A running step is still not preempted.

## Faults

`bench faults` sends reports that need bins, half-hour buckets, a set and a histogram, and `lose_learned_files` damages
every copy of every learned segment. Two rounds of that and `kill_leader` checked 5,066 queries with no failure or violation.
102 of them read a learned projection, and 7 a learned set. None was counted on a bin, although two such rollups were chosen.
A second run, of `lose_learned_files`, `corrupt_storage` and `kill_two_storage_nodes` twice each, checked 9,843 queries with no
failure or violation: 268 on learned projections, 14 on bins and 8 on sets.

## Wide rollups

A learned rollup is now derived from the finer rollup with the fewest rows, stored or built by the same plan, and from base parts only for the loads that the finer one lacks.
A stored row counts as three base rows. Up to eight rollups with the same sources share a request. The gain of neither was measured alone.

| Rollup of a day of 48M rows; single runs on 4 busy cores | Base rows per row | Build, ns a base row |
|---|---|---|
| 4 keys, 6 aggregates | | 18 to 20 |
| A histogram; a set | | 17; 67 |
| By tower | | 60 to 70 |
| 13 keys, 27 aggregates | 260 | 108, then 100 |
| 15 keys, 27 aggregates | 15 | 508, then 459 |
| By subscriber | 3.3 | 426 |

The second figures follow from merging runs column by column, and from extremes without branches, which gained less than expected. **The target of 1 µs per stored row is missed**: the widest takes 7.
37% of it is cache misses in the accumulators, one array per state; 22% writes the runs, and 20% merges and encodes them. States stored by row would turn 27 misses into about 4.

A read takes 4 to 11 ns per stored row, or 1 to 3 with a filter, against 0.4 to 3 per base row. A rollup thus needs well over ten base rows per row to pay.
Consecutive days of a small rollup share their nodes, so that a month contacts few. That was not measured.
