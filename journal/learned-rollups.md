# Learned rollups

## Problem

Partial aggregates are cached only while every literal repeats, and nobody declares rollups for 250 columns. The rollup
lifecycle could not carry learned ones: loads built every projection and failed with it, each CREATE or DROP changed the
schema epoch, and the planner split a query by time alone, so a lagging rollup would have omitted late rows.

## Planning by coverage

A rollup takes its whole buckets only for the (day, load) pairs of its parts. A day with no part stays open for the next
rollup. A day with some loads missing leaves those loads to the base layout, as a filter on the hidden load number. The
pruner decides that filter from a part's load list, so a fresh load's part has the same residual filter and cache key as
without any rollup, and only a compacted part reads the column.

- Using only fully covered days is simpler, but then one late row costs a scan of its whole day until the next build.
- Passing missing loads on to other rollups needs a time range per set of loads in every step. Rollups lag together, so it
  would rarely find anything.

A declared rollup that raises an error loses all its runs of that write. Input is decoded before the aggregation starts,
or a bad CSV value would be taken for the rollup's error. CREATE still fails, as in PostgreSQL.

## Lifecycle

Learned parts are in the table's ordinary part map, so repair, compaction and garbage collection needed no new code.
Writers that remove or restore rows ignore them, and the commit discards the learned parts of each day whose row revision
it increments. Discarding only the parts with a removed load would save little, since compaction leaves one part a day.
A lost learned file would keep new disks from being accepted, so the builder removes its part.

## The first advisor

This section and the next describe the version with plain keys. journal/rollup-selection.md has what replaced its
selection, sampling and log, and journal/rollup-building.md has the builder.

| Choice | Alternative, and why not |
|---|---|
| Cost is the rows in scan tasks, by part | A statement's total cannot tell whole days from edges, so it asks for daily rollups where only the edges are ever rescanned. CPU time is not reported per query. |
| Rows read from a learned rollup count as the base rows that they represent | Otherwise a frequent narrow query stays on the first wide rollup for ever. |
| Sizes come from 65,536 sampled rows of one day | A trial build costs a day's scan per candidate, and merging tries hundreds. |
| Groups are the geometric mean of Chao's estimate and a power law | The first is too low for skewed keys, the second too high for uniform ones. |
| The budget is enforced on real bytes | The first day built is often partial, so a projection from it would drop good rollups. |
| The log is in the leader's memory | Only the rollups are expensive to lose. A checkpoint would keep the savings through a failover; it is not built. |

The factor 3 for a rollup row's cost, the merge limits and the threshold are judgments, not measurements.

Estimated against built bytes, on 19.2M rows of 40 columns: 59 and 53 MB, 52 and 52, 94 and 83, 155 and 112, 63 and 59.

**A wrong first rule.** Merging accepted any template that raised the total saving. Every one of the first five rollups
then held a set for `count(DISTINCT subscriber_id)`, at 52 to 112 MB, and they took three quarters of the budget. Such a
state now joins only if the saving per byte at most halves. Rollups of like row counts without it take 7 to 10 MB.

## Measurements

19.2M rows of 40 columns over 8 days, only `time_column` and `cluster_by` declared, 3 storage nodes with 3 replicas on
one 32-core machine, data in memory, result caches off, no loads. The load average was 110 to 230 from other work. Each
run has about 600 queries with a seed that learning had not seen, after building had stopped. All runs with rollups came
before those without, because turning learning off drops them, so JIT warm-up favors the latter.

| Mix | Learned | CPU ms per query without | With |
|---|---|---|---|
| Reference, after 80 s of traffic | 12 rollups, 392 MB (37% of the base layout) | 13.2, 11.4 | 10.5, 8.4 |
| Drill-down, after 200 s of traffic | 10 rollups, 433 MB (41%) | 17.3, 28.3, 24.1 | 19.6, 31.7, 22.5 |

Reference dashboards read 2.5 and 2.6% of the rows instead of 9.7 and 11.6%. While it was building, that mix cost 21 ms a
query in a closed loop.

**Drill-down gained nothing**; its long queries read 20, 32 and 22% of the rows instead of 21, 32 and 25%. Likely causes,
none of them isolated:

- Its popular columns change every 1,024 queries, which was every 15 s, and the low-priority builder needed about 12 s a
  rollup on this machine.
- A day has only 2.4M rows, so eight keys leave one row in 6 to 60, and ten rollups fill the budget. Greedy admission gave
  the first ones up to 122 MB each. The gain should be measured again at production density.
- Filters on measures, such as `signal_dbm` or `bytes_downloaded`, need derived keys.

`bench faults` now learns for 40 s of each minute. One run of four scenarios checked 2,748 queries with no violation; at
least 50 of them read a learned rollup.

## Last figures before the removal

Learning was [removed](choice-of-base.md). Both sets of runs below had it on.

### At production density

Commit 5ee1d75 on 12 storage machines of 4 cores and two brokers of 8. The table has 864M rows × 40 columns over 45 days,
which is production's rows per hour and core, with two replicas and no declared index or rollup. Learned structures may use 150% of
its bytes. Caches are on and a load commits every minute. The mixes ran once each, in this order, in windows of 25 to 35 s, with held-back
templates. *Short* queries have a p99 limit of 1 s. 120 sampled answers equalled full scans.

```sh
bin/skipline generate --create-schema --minimal-schema --dimension-tables --load --loads 1080 --rows-per-load 800000 --seed 11
bin/skipline bench --rows-per-load 800000 --seed 11 --load-interval 60 --mix drill-down --templates held-back --rate 100
```

| Mix | Queries/s | State | Failed | Short p99, ms | CPU ms per query |
|---|---|---|---|---|---|
| Reference | 600 | First 105 s after a restart, with nothing learned | **11%**, then **1.6%** | | 63 to 84 |
| Reference | 600 | The next three minutes | 0 | 260 to 290; **1,800 and 2,200** in two of five windows | 48 to 57 |
| Reference | 1,200; 1,800; 3,000 | Still building | **12%; 6.5%; 17%** | | 39; 27; 20 |
| Incident | 3,000 | | 0 | 400 | 9 |
| Care and fraud | 100 | First four minutes | up to **0.4%** | **1,600 to 5,100** | 245 to 342 |
| Care and fraud | 600 | One index partly built | **22%** | | 98 |
| BI | 100 | First minute; second | **9.5%**; 0 | 615 to **1,218** in the second | 596 to 310 |
| BI | 600 | | **8.5%** | | 99 |
| Drill-down | 100 | | up to **0.5%** | 422 to **1,302** | 273 to 333 |
| Drill-down | 600 | | **20%** | | 98 |
| History | 600 | After a minute at 100 | 0 | 106 | 29 |

The short p99 is that of the slowest short class. Twenty large joins, windows and sorts over one or two weeks took 0.3 to 11.7 s each at commit 3997231.

### Larger than memory

Commit de8fe03 on 30 storage machines of 2 cores, each with 6.2 GB of data, 1.3 GB of page cache and a disk capped at 2,000 reads/s
and 125 MiB/s. The table has 312M rows × 250 columns and three replicas. In single runs of 35 s, the reference mix met its limits at 200
queries/s; **1.4%** failed at 400 and **5%** at 600. Stalls of up to 20 s, whose cause is unknown, also failed **8%** of one run at 100.

## The second attempt

The sections above describe the removed version. [rollup-selection.md](rollup-selection.md#narrow-rollups-by-measured-cpu-time) has the new advisor.

| Choice | Alternative, and why not |
|---|---|
| `StateEditor` discards learned parts wherever a row revision grows, drops what a column change breaks, and keeps learned parts out of removals | The first version had a call in each editor. TRUNCATE, range overwrites and column changes were written at the same time as this, and needed no line for learning. |
| The fallback is a second reader on the table without its learned projections | Flags in the planner and each reader, as before. |
| A projection that has failed a query is left out for 5 s on that broker | Every query would wait for the same unreadable file first. |
| Rows from a covering learned index are held back up to 4 MiB, and a larger result is read again without it | The first version streamed the rest, so a failure after 4 MiB reached the client. |
| The log is in the leader's memory only | A checkpoint put literals of queries into files outside the catalog. A new leader keeps the projections and counts from zero. |
| Builds are ordinary low-priority rewrites | The paced pool at normal priority was 250 lines. Without it, builds advance slowly on saturated nodes; that was not measured again. |
| An index has no included columns | They made up most of the old index code and two thirds of its bytes. Watch lists gain nothing without them. |

### On the rehearsal

160M rows × 40 columns, four storage nodes of 4 cores, three replicas, data in memory, caches on, the tuning templates, a load every minute, on an otherwise idle
machine. Each build had **one** run with learning off and then one with it on, on the same directory and query seed. Learning began after a warm-up of 30 s:

```sh
bin/rehearsal run DIRECTORY --rate RATE --duration SECONDS --warmup 30 --verify 4 --query-seed 7 --load-interval 60
```

| CPU seconds | 1dd38a5, 80 queries/s, first 5 minutes: off | On | c08ac70, 150 queries/s, 6 minutes: off | On |
|---|---|---|---|---|
| Storage CPU of queries without `aggregate_of_aggregates`, by minute | 167, 140, 102, 170, 131 | 113, 97, 54, 79, 65 | 203, 189, 212, 143, 143, 168 | 168, 112, 129, 97, 98, 124 |
| That template, which no rollup serves | 1,542 | 1,281 | 374 | 358 |
| Storage processes, builds included | 3,316 | 2,796 | 1,667 | **1,742** |
| Broker; catalog | 186; 46 | 170; 81 | 290; 49 | 318; 99 |
| Short p99 of the whole run, ms | 201 | 224 | 124 | 125 |

No query failed. c08ac70 also has the faster scans and groupings of the same release.

- **The goal of halving the blend's CPU is missed.** On the slower engine, learning halved the other queries from the third minute on. Half of the processes' gain there
  is in a template that it cannot serve, and is probably noise.
- **On the faster engine it cost 8% more than it saved in six minutes.** Queries saved 330 s, and building and upkeep took about 420. The 39 rollups had 1.6 GB, and eight
  had served fewer than five queries. Drill-down sessions repeat a template for a minute, which looked like recurrence. Their distinct counts were also three times
  slower with learning on, probably from rollups with many small sets.
- The limits were then tightened: the whole build must be repaid instead of half, a rollup has at most one row in 32 instead of 8, a large one or a set needs over 16
  queries, and reading a set's value is priced as a base row. **That was not measured on the rehearsal.**
- What remains is drill-down (about a third), `aggregate_of_aggregates` (a third), watch lists and one-off reports. Narrow rollups cannot halve that.

### Other checks

- **Lookups**, on nine storage nodes with 2.4M rows and a learned index on `imei`: 400 lookups of stored columns each contacted one node and took 0.4 storage and 0.7 broker CPU
  ms. 400 absent keys took 0.5 ms; they were outside the stored range, so no node was asked.
- **Ad hoc traffic**, on 40M rows and 4 shared cores at 40 queries/s, three alternating pairs of 60 s: nothing was learned, and all nodes took 18.2, 14.0 and 10.7 CPU ms a query
  against 16.7, 12.8 and 9.8. Nearly all of the difference was the advisor, at 0.04 to 0.09 cores, which does not grow with the rate. Its idle pauses were then made two to three times as long.
- **Faults:** `lose_learned_files`, `corrupt_storage`, `kill_leader` and `roll_back_across_restore` checked 2,639 queries with no violation. 186 read a learned projection, and none of the
  910 during the loss of learned files failed.

### The default

Learning was to be on by default once it halved the blend's CPU, builds included, and cost nothing on traffic that never repeats. Neither was shown, and the tighter
limits are unmeasured, so it is off. Leaving it on would have followed the goal of no tuning, but the only run on the present engine shows a net cost.

## On by default

[Cubes](rollup-selection.md#cubes-by-price) made learning a net gain. The rehearsal had **one** run with it off and then one with it on, on the same directory and query seed, after a restart: tuning templates,
300 queries/s for six minutes, a load a minute, a 15 s timeout, an otherwise idle machine. It had the cubes and the concurrent steps, but not yet their forecast, or the new indexes, admission and operators of the same release.

| By minute | Off | On |
|---|---|---|
| Storage processes, CPU s | 523, 427, 421, 400, 373, 373 | 490, 390, 347, 344, 308, **378** |
| Their write threads, CPU s | 1, 1, 0, 0, 1, 1 | 55, 30, 15, 28, 16, 9 |
| Refused or timed out, of 18,000 | 3,968, 266, 187, 73, 62, 135 | 500, 4, 14, 5, 0, 10 |
| Short p99, ms | failed, 725, 467, 208, 164, 300 | 1,025, 138, 102, 151, 95, 175 |
| The advisor, CPU s | | 15, 9, 4, 11, 11, 8 |

It learned 23 rollups of 489 MB and one index. Six sampled answers of each run were right. The first run compiled more (85 CPU s in its first minute against 41), so the first minute overstates the gain.

- **The goal of halving the blend's CPU time is missed:** it fell by 10% with builds included, while 4% more queries were answered.
- `aggregate_of_aggregates` took 668 s without learning and 703 with it, a third of all. No rollup serves it.
- Reports over a month fell from 363 s to under 120, and standard dashboards from 58 to 24. **Drill-down did not gain** (324 s and 325). The replay predicts little at this density.

With the forecast, ad hoc queries alone (40M rows, 100/s for 130 s after a restart, 4 shared cores, **one** run each) cost the storage node 9.3 CPU ms a query with learning off and **10.1** with it on, of which the queries took
4.6 and 4.3. Their columns recur, so two rollups were built, which had saved about their predicted cost by the end. The catalog's leader used 0.15 cores more. That such traffic costs no more is not shown.
