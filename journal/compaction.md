# Compaction

## Problem

An hourly load with 2% late rows adds about three parts per projection. With an index and four
rollups, 2,160 loads leave about 39,000 parts, and a 90-day lookup probes thousands of them. The goal
is one part per day and projection, without rewriting a large day after every load.

## Policy

| Option | Times a row is rewritten | Parts per day |
|---|---|---|
| Merge the day after every load | About 12 (calculated) | 1 |
| Merge 8 or more parts when that at least triples the largest | Under 6 after 2,000 equal loads (simulated in `CompactionPolicyTest`) | Under 20 |
| The same, and merge everything once the day is idle (chosen) | One more per idle period | 1 when idle |

A fixed idle time would turn the third into the first, because hourly loads leave a day idle for most
of each hour. Adding little to a large part therefore waits one second per 4 MiB of that part. Base
parts of 512 MiB or more are never merged, so a production hour is written once.

Merging is the load's shuffle with segments as input. A streaming merge would save the temporary runs,
but backfill and load removal need the shuffle anyway, and a day's index of two billion rows must be
spread over many nodes. It was not built.

### Late rows

The wait of one second per 4 MiB was a wrong guess: any part below 14 GiB was rewritten in each hourly pause, and one
late row for each of 395 days rewrote the whole table. What matters is how much a merge adds, not how long it waited.

Simulated: one day of an index, with 24 hourly loads, then 36 hourly loads of late rows (1/75 of an hour each), then
3 idle hours. Each cell is for hours of 2 MiB; of 640 MiB. The old rule's count of parts omits its merges of 8 parts.

| A merge in a pause must add | Bytes written per byte | Most parts | Final parts |
|---|---|---|---|
| Anything, after the wait (old) | 49.9; 13.2 | 1; 38 | 1; 1 |
| A tenth | 8.3; 8.3 | 3; 4 | 3; 4 |
| Half | 5.2; 5.1 | 6; 6 | 1; 1 |
| Three quarters (chosen) | 4.2; 4.1 | 5; 6 | 2; 2 |
| As much again | 4.4; 4.3 | 5; 7 | 1; 1 |

A tenth alone was the first idea and misses the goal of 5. Half was estimated at 4.3 by hand, without the late rows.
Doubling leaves two nearly equal parts unmerged, which real loads produce all the time. After 3 idle hours a tenth
suffices, which leaves one or two parts. The cost is up to 7 parts instead of 1 for a lookup in the newest days, and a
lasting second part on a day that gets a stray row.

Two faults of that rule showed later. Parts under 256 KiB merged in every pause, so a small rollup was rewritten by each
of a day's 60 loads. And the last merge of such a day brought it to 5.08 in the simulation. The compactor now learns each
day's interval between loads. Until the next load is overdue, a merge must add one and a half times its largest input,
whatever its size.

### Stray rows

10,000 rows with random times made 36,404 parts, and one row for each retained day left a second part in all of them.

| Option | Verdict |
|---|---|
| Refuse or quarantine implausible times | Changes answers. |
| Add the rows to the part of the load's main day | Widens its time bounds, so that it is never pruned, and retention would rewrite it. |
| One shared part per month or year | Still hundreds of parts for times over decades, and retention could not drop them whole either. |
| A pseudo-day for all of a load's stray rows (chosen) | Coverage, row revisions and merges work per (day, load) as before. |

The choice is made per load and day, after the sort, from the base layout's row counts, so all projections agree.

- A rollup without a time key answers for whole days because its parts lie within one. That would give wrong answers
  for a stray part, and a stray row hardly aggregates. So stray days have no rollup parts, and plans scan their base
  parts with the query's whole filter. A plan with rollups thus costs a few more chunks.
- Retention rewrites the stray parts that hold expired rows. Restoring those rows under the same pseudo-day would give a
  (day, load) pair two parts, one of which an index might lack. They are retained under a pseudo-day of their own.
- The first rule, any day under 4,096 rows, would have made a small historical table all stray and its materialized
  views useless. Hence the limit of 2% of the load.

`bin/test WriteAmplificationTest -Damplification.loads=10000 -Damplification.hourMillis=200` ran 10,000 loads of 2,000
rows with 2% late rows and 0.01% at random times within ten years, beside a clean table. One storage node, on a busy
machine, in 38 minutes. Every day's count and sum were right. The table had 2,189 parts and the clean one 1,733.

| Projection | Written per loaded byte | Per loaded row |
|---|---|---|
| Base | 4.24 | 4.26 |
| Index | 4.37 | 4.36 |
| Hourly rollup | 2.84 | 5.27 |
| Daily rollup | 1.56 | 1.69 |

The policy compares bytes, and a rollup part of 200 rows is mostly fixed overhead, so it merges more often than its rows
warrant.

### Large commits

A commit is staged in entries of about 2 MiB and published by one. Splitting the encoded bytes inside Raft would have
been more general, but it would put unfinished entries into the commit markers' protocol. A load of 20,000 days with 32
rows each, an index and a rollup, committed its 60,000 parts in 78 s on three storage nodes. With one row a day it is two
parts.

## Scheduling

1. **One job at a time, over many days** (commit b52320f). It kept up on 4 nodes: 881 parts in 6.6 s.
   On 300 one-core machines a job of 2.7 MB took 33 s, because it contacted most nodes for the first
   time, and one connect timeout failed all of it. One unreadable part would have blocked a table for
   good.
2. **Independent jobs, one per 12 nodes** (a0dc3b6), each a day of a projection or up to 64 small
   segments, with sources read on as few nodes as possible. Jobs took 8 to 30 s with nodes at 30% CPU:
   the limit was latency, not work, contrary to our guess.
3. **One job per 4 nodes** (7accf9b), and one more worker thread than cores, since a build waits for
   its fetches. A day that fails is retried alone, with a growing delay.

## Removing a load

Masking removed rows at query time would slow every scan and rule out merging rollups. Removal
rewrites the affected parts instead, and derives index and rollup parts again from the base layout.
It costs a rewrite of up to three days for a merged hourly load, and only a commit for an unmerged one.

Parallel replacements of one day each rewrote the day and failed one another, and compaction merged the results in
between. Retrying 100 times made them succeed at quadratic cost. Now a write reserves its loads in the catalog, which
stops the merges of their days. The first write to be ready gives every reserved load parts of its own, in commits that
change no row, and each removal then only drops parts. The same steps bound a commit to 128 MiB or 64 segments per node,
so the size of a load's days no longer limits its removal. The compactor could have done the dividing, but its errors
would not reach the client. At first only the reserved parts were held back, and every merge of the day's other parts
then failed on the row revision.

| 24 hours of 50,000 rows replaced at once, three runs | Failed with 40001 | Seconds | CPU seconds of all nodes |
|---|---|---|---|
| f259730 | 10, 10, 11 | 15.2, 13.9, 13.1 | 166, 130, 120 |
| With reservations | 0, 0, 0 | 7.6, 5.8, 6.3 | 31, 22, 20 |

The two ran one after the other on a busy machine. A load that shared 400 small days with another was removed in 8.9 s,
with its parts divided in seven commits. Days of production size were not run.
