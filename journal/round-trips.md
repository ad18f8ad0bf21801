# The catalog read and the other round trips

## Problem

On 300 nodes at 600 queries/s, the fastest 90% of the queries took 203 ms on average: 71 for the network and event loops, 61 for the catalog and 24 for the shared cache or
another statement's result. See [time-budget.md](time-budget.md). **Nothing below was run at that width.**

The roofline is one round trip: the version and the rows can be requested at once. A statement that the broker's cache answers still needs the one for the version.

## Counting the round trips

The kernel had no `netem`, so `DelayProxy` delays the bytes to each catalog member and storage node. With a round trip of 60 ms, the `elapsed_*` figures divided by 60 count the sequential ones.
Three brokers of different builds shared one cluster and one stream of the reference mix at 18 queries/s: 14.4M rows × 40 columns on three storage nodes and three replicas, in the page cache, with the
declared index and rollups and learning off. All processes shared four cores of a busy machine. One run, 32 to 89 queries a cell.

| Statement | Release 0.2.0: catalog; shared cache; storage | With optimistic reads | Median ms, before and after |
|---|---|---|---|
| Panel | 1.5; 1.3; 1.3 | 0.1; 1.3; 1.5 | 286, 217 |
| Top-N of groups | 1.5; 1.4; 1.7 | 0.1; 1.3; 1.5 | 308, 208 |
| Search | 1.5; 0.5; 1.3 | 0.1; 0.3; 1.4 | 194, 101 |
| Lookup | 1.5; 0.4; 1.7 | 0.1; 0.3; 1.7 | 203, 142 |

| Round trip | Count | Now |
|---|---|---|
| The catalog read | 1.5: the rest of the running read, and the next one. The leader has no quorum round of its own, since the broker asks the followers at the same time. | Beside the others |
| The claim of a plan's result | 1, for new and costly shapes | Not awaited if the shape hardly repeats |
| The lookup of shared partials | 1 for each projection that lacks a million rows | Unchanged, but that of the base layout overlaps the rollup's scan |
| Manifests | 1 for each projection, if a column's synopses are not cached | Unchanged |
| A rollup, and then the base layout for the window's edges | 1 each | 1 together, if the rollup's partials are small |
| An index that lacks a column, and then the base layout; the rounds of a LIMIT; the candidates of a top-N | 2 or more | Unchanged: each needs the one before it |

## Optimistic reads

[The protocol](../docs/internals/catalog-protocol.md#optimistic-reads) has the rules. The cached state is a committed one, and it is leased, so the work on it is that of a statement that arrived a moment
earlier. Only its result may be out of date.

| Question | Options | Choice |
|---|---|---|
| What outdates the state? | Any entry; the objects that the statement has resolved; anything that some query can see | The last. Builds and compaction commit every few seconds, so the first would restart too many. The second must track absent names, roles and `load_version()`, to save a restart after a load. |
| When does a statement learn of it? | At its first row; when the read ends | When the read ends, which cancels it. A statement thus loses at most the duration of one read, however long it is, and restarts at most once. |
| What restarts? | A new statement; the same one with a new context | The same one. An erasure waits for the statements that were running before it redacts the log, and would have missed a successor. |
| How is a cache kept clean? | Publish from the read's callback; wait before publishing | Wait. A callback would run the cache's eviction on the thread of all catalog reads. The second stage of a plan therefore starts only after the read. |
| What about an error before the outcome? | Hold it back; restart | Restart. One rule then covers binding errors, row limits and a router that lacks a node. Such a statement may take two reads. |
| What about a broker that is cut off? | Wait for the read's 10 s; give up after 500 ms | Give up. Its claims would otherwise block the same query on all other brokers. After 1 s it starts no further work. |

Many commits in a row would make every short statement run twice, so a broker starts none optimistically for 250 ms after a change.

The first design made a system table restart its statement, since it shows the whole state. A subquery's `set_config` could then have run twice. It now waits for the read and shows that read's state.

`OptimisticReadTest` holds back one broker's catalog link while the other commits. With a validation that always succeeds, 11 of its 15 cases fail. In two others the old state raises an error, which restarts the query anyway, and the last two change nothing.

## Rollups beside the base layout

A grouping read each rollup and then the base layout. A read now has three steps: start the scan, receive it, and wait for the entries of other statements. All reads finish one step before the next begins,
so that none waits while another owns entries. Only one running scan may leave its partials on the nodes, so a rollup with large or unknown partials of over 262,144 rows still runs alone.

`dashboard.standard` at 25 queries/s on the cluster above, 110 to 176 queries a cell. The builds differ only in this change:

| Caches | Storage round trips, before and after | Mean ms |
|---|---|---|
| On | 1.13, 0.98 | 141, 127 |
| Off | 1.67, 1.12 | 116, 89 |

## Claims that hardly ever hit

A broker took at most 16 entries from the shared cache in those runs, since a sliding window has new literals every time. A broker now counts each shape's misses in a row. Once the shape's CPU time divided by that count is below 5 ms, it sends
the claim and goes on. It still stores the result, and the answer still shows a hit, after which it waits again. Shapes that are new or cost a second always wait.

One panel with fresh literals, the last 25 of 50 runs on each broker: a median of 269 ms in release 0.2.0, 204 with the changes above, and 154 with this one too.

| Option | Verdict |
|---|---|
| Skip the claim altogether | If all brokers did, none would see that a shape has begun to repeat. |
| Look up the partials while the claim is open | Not built. A statement would have to unwind its reads when the claim hits. |
| Several catalog reads at a time | Not built. It would shorten the read from 1.5 round trips to about 1.2, by an estimate, for two to three times as many reads. The brokers' CPU time was not to rise. |

## All three changes

Release 0.2.0 (906d618a) and 67eb4d4d took turns on an idle machine of 32 cores, through `bin/delay-rehearsal` with a round trip of 20 ms. The cluster had three storage nodes, two brokers and 19.2M rows × 40 columns on three
replicas, in the page cache, with the declared index and rollups, caches and learning on. Each run started the processes anew, warmed up for 18 s, and sent the reference mix at 200 queries/s for 20 s, with a load every 10 s.
Each pair had a new query seed. No query failed, and the 10 sampled answers of each run were right.

| Three runs each | Before | After |
|---|---|---|
| Dashboards, median ms | 76.0, 73.2, 70.7 | 46.9, 44.2, 42.9 |
| Searches | 64.7, 64.6, 63.4 | 40.8, 38.0, 38.2 |
| Subscriber lookups | 67.9, 65.9, 65.0 | 42.6, 40.1, 41.5 |
| Searches, lookups and dashboards, p99 ms | 165, 159, 159 | 139, 122, 127 |
| Mean wait for the catalog, with the warm-up | 36.5, 36.2, 35.8 | 8.7, 8.1, 9.3 |
| Mean wait for the shared cache; for the network | 14.2, 12.9, 11.9; 29.7, 30.5, 30.7 | 13.3, 11.9, 11.1; 27.6, 27.4, 27.5 |
| Broker CPU ms a query, whole processes | 10.2, 9.8, 9.6 | 10.4, 8.0, 9.0 |
| Storage CPU ms a query | 18.4, 13.8, 12.7 | 22.4, 15.0, 11.5 |

The CPU figures are those of cold JVMs that also learn. The warm-up is a closed loop, so the new build had run about half as many queries again by then, which favors it. The storage figures vary more between runs than between builds.

## What stands in the way

- A dashboard takes 2.2 round trips at the median, against a roofline of one. The read itself takes 1.8 of them here, and nothing can be answered sooner.
- Most shapes of a short run are new to a broker, so the wait for the shared cache fell by only 1 ms.
- A round trip to 47 loaded nodes is as slow as the slowest of them, which a constant delay does not model. The short p99 of 4.1 s on 300 nodes is far above a catalog read, so these changes alone will not bring it under 1 s.
- `EXPLAIN`, `COPY TO`, cursors and the description of a prepared statement still wait for the read first.
