# A 48-core slice before and after the fixes and learned rollups

Twelve storage machines of 4 cores and 16 GB, two brokers of 8 cores and three catalog members, on tunnelled virtual
machines. 800,000 rows an hour is production's 16,700 per core, but 45 days is half of a slice's history. 864M rows × 40
columns, a subscriber index, four declared rollups, two replicas, caches on, no loads during the runs. f259730 loaded the
data in 200 s, and later builds opened it in place, so the runs could not alternate. Every row is one run. The newer
brokers use TLS toward clients by default, and f259730 does not. The driver verified no answers.

| Build and state | Traffic | Failed | Short p99, ms | CPU ms per query |
|---|---|---|---|---|
| f259730, just after loading | Reference, 600/s, 60 s | 0 | 77 | 32 |
| | Reference, 1,200/s; 1,800/s, 25 s each | 40 of 29,970; 496 of 45,132 | 163; 198 | 28; 25 |
| | Care, held back, 600/s | 87% | | 451 |
| | Drill-down, held back, 100/s | 323 of 5,943 | | 347 |
| | BI, held back, 100/s | 1,112 of 6,032, of which 66 were `corr` | | 649 |
| fbcb798, 70 to 130 s after a full restart, learning | Reference, 600/s | **12,618 of 35,995** | | 65 |
| The next minute, still building | Reference, 1,200/s; 1,800/s | **3,928; 9,815** | | 43; 33 |
| | Care, held back, 600/s | 77% | | 384 |
| | Drill-down, held back, 100/s, four minutes | 25; 0; 0; 0 | 922; 818; 374; **1,203** | 324; 301; 244; 322 |
| Warm, learning off | Reference, 600/s, 25 s; 1,200/s, 20 s | 0; 0 | 80; 225 | 26; 23 |
| Warm, building its first rollups | Reference, 600/s, four times 30 s | 0 | 432; 269; 261; 359 | 46; 42; 42; 49 |
| | Reference, 1,200/s, 20 s | 380 | | 34 |
| Warm, learning from nothing | BI, held back, 100/s | 132 of 6,032, nearly all 30 s timeouts | | 459 |

70 reference queries, 12 of them on learned rollups, gave the same answers as with `skipline.pruning = off`.

## What it shows

- The third of failures after the restart looked like a regression of the request path. It is not: the same processes
  served the same rate with learning off at less CPU than f259730. Three things coincided in that run, and they were not
  separated: a cold JIT, the first builds, and tests that started on ten other virtual machines, which may share hosts.
- **Building costs the traffic beside it.** It takes about 0.8 of a node's 4 cores and raises the short p99 three to five
  times, although its threads have low priority. A storage node's young collections averaged 48 ms, which is the first
  suspect. The builder has no CPU budget, and no run lasted until it had finished, so the saving is not measured here.
- Refusals at 1,200/s come from fixed counts of running scans per broker while the storage nodes are under 60% busy.
- On the tuning half of the care mix, a broker's samples were mostly merges of large groupings, not planning.

On one 32-core machine (20M rows, caches and learning off, 600 queries/s, three alternating runs), the reference mix took
13.1, 8.2 and 8.1 CPU ms per query at f259730 and 8.4, 8.5 and 8.3 at 11832f6.

## Overload

`OverloadSoakTest` on an 8-core machine with 1 GB heaps ran for 30 minutes at bb045a8: 49,380 short queries were right,
and no node ran out of memory. The slowest took 7.4 s. The guess was that slow slices held every scan thread, so overdue
slices no longer count against short requests. Ten minutes with that change still had one of 6.4 s, so the cause is elsewhere.
A second run of 30 minutes at fbcb798, with another seed, answered 56,010 short queries right; the slowest took 6.6 s.

## Power loss

`bench history record` ran for 170 s at 2dd540a on a new cluster of the same machines, with three replicas. One storage node,
all catalog members and all storage nodes lost power in turn, a zone was cut off, and one catalog member restarted while
another was down. 207 acknowledged writes and 20,068 checked queries had no violation, and 546 queries failed.

# The same slice with nothing declared

The hardware is as above, with one-core catalog members. The table has only `time_column` and `cluster_by`, learned structures may use
150% of its bytes, and a load commits every 20 or 60 s. The slice receives the whole query rate on a fifth of the standard slice's
cores, so costs that do not grow with the data weigh five times as much. Every row is one run, and other virtual machines of
ours ran tests or benchmarks at the same time. Each build opened the data of the last, so nothing could alternate.

| Build | Traffic | Result |
|---|---|---|
| 5405559 | Reference, 600/s from no structures, 3 × 30 s | 35, 10 and 15% failed. The builder spent minutes on one subscriber index first. |
| | Care 600/s; drill-down 100/s; BI 100/s (tuning halves) | 19%, 1.3% and 18% failed, at 91, 350 and 620 CPU ms |
| 3997231 | Reference, 600/s, learned, 3 × 40 s | No failure; 37 to 41 CPU ms; dashboard p99 89, **911** and 77 ms |
| | Twenty large joins, windows and sorts over a week or two | 0.3 to 11.7 s each |
| 546f018 | Reference, 600/s from no structures, 6 × 35 s | 25, 26, 5, 6, 12 and 5% failed. A rollup keyed by two byte counts and a session ID, estimated at 5 GB, passed 14 GB and held the builder for up to two minutes a step. |
| | BI, 100/s, tuning half | 13% failed at 525 CPU ms. Only groupings by subscriber and the subscriber join missed. |
| 5ee1d75 | Reference, 600/s from no structures just after a restart, 8 × 35 s | 11, 1.6 and 1.6% failed, then none. Dashboard p99 in the last five: **1,482**, 183, **1,862**, 186 and 225 ms |
| | Then 1,200/s; 1,800/s; 3,000/s | 12%, 6.5% and 17% failed; 1,800/s again later, 2.3% |
| | Incident, 3,000/s | No failure; p99 396 ms; busiest node at 55% of its cores |
| | Dashboards at 300/s, alone and beside 50 heavy queries of one user | p99 148 and 280 ms; no failure |

Stalls of 1.5 to 3 s hit every class a few times in five minutes and decide the p99. Profiling was the first suspect, but they
recurred without it. Three of three ended within two seconds of a commit of learned parts, but those come every five seconds.
The catalog logged no election. A probe of trivial statements saw no stall in 100 s of other traffic. The leader, which runs the
advisor and the builder on one core here, is the next suspect.

## Against f259730 on one machine

Three alternating runs on 32 cores, 20M rows, caches and learning off, reference mix at 600/s: 9.5, 18.8 and 7.9 CPU ms per query
for f259730, and 10.4, 11.4 and 8.1 for a59af52. Loads took 30, 24 and 32 s against 25, 36 and 27 s. Single classes varied by a factor
of two between runs of one build, so a limit of 5% per class could not be tested. Searches and subscriber lookups were cheaper in every
pair, and ad-hoc queries costlier in every pair (19, 27 and 17 against 21, 44 and 19 ms). The busiest of four nodes was at 1.5 to 1.9
times the mean before and 1.4 to 2.8 after, all under 4 of 32 cores.
