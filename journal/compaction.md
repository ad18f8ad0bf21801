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
