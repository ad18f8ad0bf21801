# Learned parts through a DELETE

## Problem

On 30 nodes with 1.8 billion rows at 600 queries/s, an erasure of 1,000 subscribers failed 12% of the next 100 s of traffic, and the limits were missed until it ended seven minutes later.
Learned data fell from 30 GB to 5 GB. A thousand subscribers are in every day, and the catalog discarded the learned parts of each day that lost a row. The builds that were to bring
them back then competed with the purge, and with queries that cost three times as much. These are bugs V37 and L4.

The erasure threw away more: every learned rollup with any constant, such as `left(host, 4)` or `duration < 60`, in all tables and at each of its three changes of phase, and the templates with one.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Indexes | A deletion vector, found as for a declared index. The purge rewrites the part like any other. An index that omits NULL keys may lack such entries, so a missing one is no error there. | Deriving them again: 200 to 660 ns a row before the commit. It remains the fallback when a day's deleted rows exceed 8 MiB. |
| Rollups | The DELETE derives them again before its commit, which replaces them atomically. The total work is what the leader did afterwards, but queries keep the old parts meanwhile. | See below. |
| Conflicts with the advisor, builder and compactor | The commit does not name the learned parts that it replaces. The catalog discards each one that shares a day and load with a removed base part, and accepts a successor only if it still fits. | Naming them, as for declared ones: a dropped or merged part would fail a client's transaction. |
| Failures and timeouts | The correction has a context of its own, without the row limit, that ends after half of the statement's timeout. Whatever fails is discarded as before. The fourth attempt of a conflicting DELETE skips it. | No bound: a DELETE that met its timeout would fail because of learning. |
| Constants | From feature level 6 the leader drops only rollups with an [identifying constant](bugs/E1-learned-literals.md), which only 0.2.0 learned. | Deciding in the state machine, which would freeze `IdentifyingConstants` for all later releases. |
| The commit's size | A part that keeps its manifest is sent without segments, and shares the packed list of its predecessor. | Commit 4018f3a alone, which shared the list but still sent it. With indexes in the commit, it would have doubled. |

Other ways to correct a rollup were considered, and none was built:

- **Rebuilding first after the commit.** A month or quarter costs 4 to 30 CPU s from the base layout at that size, and such reports are 7% of the reference mix. The gap itself is the overload.
- **Subtracting the deleted rows.** It fails for minimums, maximums, sets and sums of floating-point numbers, and a cube of up to 48 aggregates nearly always has one. Rewriting a stored row costs 5 to 7 µs,
  so for a rollup with one row in 100 it is no cheaper than the scan.
- **Hiding the affected groups and adding a part with their new values.** 3,000 deleted rows a day hit every group of a coarse rollup. For a fine one, finding the groups' rows scans the same key columns.
  It also needs two parts for one day and load, which every planner and rewrite rules out.

The price is the DELETE's duration, which now includes those builds. Many small statements pay it many times.

A rollup may be derived from a finer one. `RollupSources` therefore gets the table as it will be after the commit, without the outdated parts.

## Measurements

### One machine

32 cores: four storage nodes pinned to 4 cores each, 51M rows × 40 columns over 8 days on three replicas in memory, 2,200 connections, the tuning templates at 600 queries/s, no loads, a 15 s timeout.
906d618a learned once, for 60 s, and each run began from a copy. The builds alternated, with fresh queries and subscribers. The second is 46f3c488 with only the changes above and the filter below, without the purge's limit.

```sh
bin/rehearse_erasure.py prepare DIR --server-launcher OLD --days 8 --seed 4471 --rate 300 --duration 60 --connections 400
bin/rehearse_erasure.py run DIR --server-launcher BUILD --days 8 --seed 4471 --rate 600 --warmup 18 --duration 42 --window 10 --verify 5
```

| In about 41 s from the statement | 906d618a | With the correction |
|---|---|---|
| Short queries failed, of about 17,600 | 29, 8, 54 | 0, 0, 0 |
| Long queries failed, of about 7,000 | 913, 342, 1,375 | 0, 0, 0 |
| Short p99, ms; in the worst 10 s | 1,052, 394, 918; 1,588, 577, 2,003 | 63, 53, 78; 93, 55, 108 |
| Long p99, ms | Timeout in all | 431, 236, 614 |
| Learned days before; after the commit | 166; 0 | 154; 154 to 168 |
| Storage CPU ms of a query | 16.7, 15.4, 15.8 | 9.6, 7.2, 7.9 |
| **The statement, s** | 2.6, 1.9, 2.8 | **21.4, 17.2, 23.9**, of which rollups 17.3, 14.1, 18.2 |

Five answers of each run equalled full scans. No run lasted until the purge had ended. The host took much CPU in the first and third run of 906d618a, and in the third of the other.
The second build had two projections fewer at its start; why was not examined.

On one node with 32M rows, finding the index entries first took more CPU than all rollups: 1,659 samples against 1,331, mostly in `TextPattern.locateBound`. The filter had a value set for each of
15 included columns. It now has only the key and locator columns. That gain was not timed alone.

### 30 machines

Commit e2f13495, without that filter and the purge's limit, on the half slice at 600 queries/s, with 39 GB of learned indexes and 47 rollups of 13 GB. These are single runs.

| Phase | Result |
|---|---|
| The statement: **272 s**, of which 214 s built 1,342 parts | No short query of 104,013 failed, and their p99 was 279 to 894 ms in every window. From 55 s on, **3.4 to 5.6% of the long ones missed**, after 10 s in node queues. |
| The purge: 34 days in 160 s | **Missed:** a short p99 of 3 to 12 s, 205 short timeouts, and 7 to 10% of the long ones |
| After it | p99 of 650 ms and 8.1 s |

**A wrong guess** was that the low priority of write threads makes a purge yield. They took 1.2 cores a node, but transfers took 0.6 more and the kernel 17%, at the normal priority.
Seven jobs each kept three tasks in flight on a node. All jobs of a purge now share one task per four cores of a node. **Its effect was not measured.**
The share is fixed, so a purge is slower on an idle cluster too. One that follows the nodes' queues was not built.

### What stands in the way

- While any background thread is runnable, long statements leave it a quarter of the cores. The correction, like any build, thus starves the largest statements of a busy cluster. It is not throttled, since that would lengthen the statement further.
- The statement's duration grows with the learned rollup days. Only a correction whose cost follows the deleted rows would change that.
- The smaller commit was not timed with `bench catalog`. `DeletionEditorTest` shows that it has no segments, and that their list is shared.
- The commit and the purge each change every part ID, and the erasure then clears all caches. Cached partial aggregates are computed again each time.

## Tests

`LearningTest.deletesAndErasuresKeepLearnedPartsCurrent` runs each DELETE in a transaction. The leader cannot build on that state, so a learned part that serves a query there is a corrected one.
`DeletionEditorTest` has the concurrent changes and the accounting of files.
