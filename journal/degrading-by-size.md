# Degrading by size

## Problem

On the half slice, an erasure failed 9.6% of the short queries, mostly at the limit on active scans, and a cold start failed 37% of all queries in
its first 30 s. [Admission](admission.md) refuses the largest statements, but it can only rank what it has sized.

## Where the time went

One storage node with the half slice's rows per node, a compiler that had compiled nothing, and nothing learned. In the first 15 s on two cores at 300 queries/s, 906d618a used them thus:

| Scans | C2 | C1 | RPC threads | Collector | Builds |
|---|---|---|---|---|---|
| 0.94 | 0.16 | 0.14 | 0.20 | 0.12 | None |

A node of four cores has 6.7 ms for each of 600 queries a second. A statement of unknown size got 5 ms in the first level, and 8 ms before its progress predicted anything.
So finding out the sizes alone filled the node. The first level became one queue by arrival, where searches of a few towers waited for seconds. It also ran 2c + 2 threads
on c cores, beside which the compiler got little and builds almost nothing. The backlog counted none of this, and the scan limit refused whatever arrived next.

## Limits on a short statement's path

| Limit | Before | Now |
|---|---|---|
| Active scans, and those that wait for the disk | Statements entered as small, proved long, and kept their places. | An arrival displaces the largest (`ScanLimit`). |
| Large requests on a node | One queue by arrival, closed while others held half of the memory | Narrow ones wait only for each other, and revoke memory. |
| The broker's memory queues | A narrow statement that had to wait never got the narrow share, and was refused behind long waiters. | It waits only for that share. |
| Days of a time series that another statement computes | A short series waited for a month's. | It computes them itself, as for partial aggregates. |
| The broker's cores | Each waiting statement woke 67 times a second. | Down to 10 times, as its stage ages. |
| Claims in the shared cache | Renewed every 250 ms, answered or not. Each call that timed out searched all unsent frames. | One renewal at a time; one search per tick. |
| Exchange slots, read-ahead threads, the disk queue | Reserved slots; a scan reads for itself; small reads go first. | Unchanged. |
| The broker's own overload | Refuses new statements of any size. | **Unchanged.** It decides before a statement is planned. |

The claims were a surprise. In two of four runs of 906d618a the cluster did not recover: most statements waited 15 s for the shared cache while the storage node idled,
and in the run with a thread dump, one event loop of the broker had used 44 CPU s. The first guess was an endless loop. That the cause is the quadratic search comes from the code and not from a profile. It did not recur in
the three runs after the change, but those had a lower rate.

## Sizes

| Change | Reason |
|---|---|
| An aggregate of a new shape counts 1 ns per planned row. | With any filter it counted as nothing, so a month's scan preceded a day's. It can now be refused before it costs anything. |
| Lookups of up to 16 keys, and scans that pruning leaves with a mean day's rows, are narrow. | They have the 1 s limit over any time range, and the first change must not size a lookup by its planned rows. |
| Earlier scans never put a narrow statement into a long level. | With the two changes above and the reservations below, 16 of 19 queries of one short template were still refused after 75 s, mostly before any scan. Their shape had last run in cold code, and a refusal measures nothing. |
| A shape's cost halves every 10 s without a scan, down to an eighth. | The same for a week's dashboards. |

## Cores

Statements leave up to half of the cores to the compiler while it is busy, and the longest leave half to learned builds instead of a quarter. The first level then runs c + 1 threads. The advisor's samples have a thread of
normal priority.

| Not built | Why |
|---|---|
| No limit on scans | A scan that is preempted or waits for the disk holds a thread. |
| A lower kernel priority for scans | It would favor the compiler too, but also every other process on the machine. |
| Stopping a statement by its prediction on an idle cluster | Costly first chunks make any prediction wrong, and nobody waits for that statement. It is stopped only during an overload. |
| Counting a week as narrow | Three days of drill-down, a large part of all CPU time, would get the same preference. |

## Result

`bin/rehearse_cold_start.py`: one storage node of 4 cores with 51M rows × 40 columns in the page cache, one replica, three brokers of 7 cores, all just started without samples for a warm-up. The blend's tuning templates at 600 queries/s
for 50 s, with 2,200 connections, a 15 s client timeout and no loads. Three alternating runs on an otherwise idle machine of 32 cores, with fresh literals. All 11 sampled answers were right.

| Percent of the queries | Seconds | 906d618a | feef8fd0 |
|---|---|---|---|
| Short, failed or over 1 s | 0 to 10 | 100, 100, 99.6 | 99.7, 99.8, 99.8 |
| | 10 to 20 | 73.7, 82.9, 51.1 | 50.7, 47.3, 38.6 |
| | 20 to 30 | 16.0, 25.5, 14.6 | 8.8, 7.0, 7.9 |
| | 30 to 40 | 3.0, 5.9, 3.2 | 4.3, 1.5, 1.4 |
| | 40 to 50 | 1.9, 2.9, 1.5 | 0.6, 0.0, 0.0 |
| | All | 38.8, 43.2, 34.1 | 33.0, 30.9, 29.8 |
| Short, refused | 30 to 40 | 2.0, 4.5, 1.8 | 0.2, 0.0, 0.1 |
| Long, failed or over 10 s | 40 to 50 | 22.6, 33.5, 18.5 | 14.2, 13.5, 12.6 |
| Seconds to the advisor's first choice | | 37, 35, 34 | 14, 15, 14 |
| **Client timeouts,** of about 30,000 queries | | 315, 294, 230 | **597, 426, 443** |

The changes were measured only together, and feef8fd0 has other work on speed too. The timeouts are a cost: more long statements are admitted and then get no core, where the scan limit had refused them.
They use little CPU time. From the middle of each run on, failed statements had 11 to 14% of the queries' CPU time, against 16 to 18%.

## On the half slice

e2f13495 had the changes above. It ran once on 30 nodes at 600 queries/s, from a cold start with nothing learned, and **collapsed for 150 s**. Of 12,900 short queries in each 30 s, 10,931, 6,563, 3,845, 3,760, 3,824, 726 and 262 failed.
The timeouts that had looked like a small cost were the cause. Long statements arrive at 170 a second, so those that wait 10 to 15 s hold all 2,200 connections, and 23,388 queries failed in the driver without one. One node had hidden
that, perhaps because it refused so much at its scan limit.

| Observation | Change |
|---|---|
| The slowest 1% failed after 10.8 s in node queues, with 13 CPU ms per node. | A group with over 64 scans on a broker that is refusing arrivals loses its statements that have waited 2 s plus 20 times their CPU time. The rule uses no estimate. |
| A waiter for an identical statement would wait anew as its successor. | That wait counts. |
| Minutes later, 5 to 7% of the long queries missed their limit while builds ran. Background work had 1.05 of 4 cores, although the longest statements left it 2, and the processes used 2.8. | Learning falls back to a quarter while the next of those statements has waited 2.5 s. |

Neither change has been measured on more than one node. The first ran once on two storage cores, whose broker was itself overloaded, so that run shows only that the rule refuses statements. The second has only a unit test.

Once the cluster had learned, none of 104,013 short queries failed while an erasure computed its deletions. During the purge 205 timed out.
After 210 s of the cold start, ten indexes had 16 days in all. The order of builds was not changed.

## What stands in the way

- **The first 20 s are lost to compilation.** Nearly every query misses in the first 10 s under both builds. No order helps while the short queries alone exceed the node, and the scan limit then still refuses them. A restarted node
  replays its samples first, but a new one has none. The remaining option is a warm-up on generated queries after the first large load, which [cold-start.md](cold-start.md) rejected without a measurement.
- **A week's dashboard** is as large as a cheap month's scan. It shares the third level with them, and joins the aging levels after 1.5 s.
- **A client's own timeout is invisible.** `bench --timeout` closes the socket and sets no `statement_timeout`, so the early stop had no part in these runs.
- The runs are too short to show when the long queries meet their limit. One node also serves the whole shared cache and every lookup, which 30 nodes divide.
