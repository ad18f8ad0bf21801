# Learned indexes with included columns

Unless stated otherwise, figures are from one storage node with 40.2M rows × 40 columns over 25 days, one replica, in the page cache. All processes and the
driver shared four cores of a machine at load average 30 to 50. They are single runs, in CPU time.

## Problem

On 300 storage nodes with 6 billion rows, a lookup contacted 290 nodes and cost 130 to 500 CPU ms, plus 0.5 ms a node. In 110 s of learning no index was built: one
had to have saved its whole build, which takes over a thousand lookups. And a learned index was only a locator. Storage CPU ms in the care mix:

| Template | No index | Declared locator | Declared covering index |
|---|---|---|---|
| A subscriber's recent calls | 3.1 | 3.7 | 0.72 |
| A device's history | 3.7 | 4.8 | |
| A watch list over a week | 27.6 | | 12.9 |

With few segments, finding the rows is cheap and fetching them is the cost, so a locator alone gains nothing. With many, it saves the search but still contacts a node for each hit.

## What a lookup logs

Its cost is the reported CPU time plus 0.4 ms for each node after the first. Without that term, half of the cost on 300 nodes was invisible. `LookupCosts` logs a search
and a fetch. Storage nodes do not report matches, so the hits are the pages read, less the 0.02% that membership filters pass for an absent key. A hit is priced at 30 µs
and 4 µs a column. If a quarter of the pages were read, they tell nothing, and four hits per key and day are assumed. These are estimates from profiles, not a fit.

## Choosing the columns

| Option | Verdict |
|---|---|
| Include a column once it has repaid its own build | Not built. The locator is always repaid first, so every key would be built twice, and over hours every column is repaid. |
| **Include by saving per byte, and judge the build of the whole index** | Chosen. The ratio does not depend on how long the traffic has run. |
| A fixed share of the budget per key | Not built. Per byte, the subscriber's columns save more than a locator on a unique key. |

Existing indexes, their other days, new locators and column sets fill three quarters of the budget by saving per byte, one age class at a time, and the first that does not fit
sets the price. The price has a floor, so that `SELECT *` by a unique key gets no copy of the table. In the care mix, the first index on the subscriber had the nine columns of its four templates.

Later columns need a wider index. The planner takes the best index for the days and loads that it covers, and plans the rest again, so the old one serves meanwhile. The
builder gives the old one no day that the wider one is to cover.

## When to build

The rate of a key's lookups is known long before they have cost a build. `IndexForecast` multiplies the logged saving by the square root of the query count, by at most 32,
and by no more than four half-lives over the time since the index was first considered. The last bound keeps a small cluster from building what would take a day to repay.
The price is that a burst of a thousand lookups that never recurs can cause builds of 32 times its own cost.

## On nine nodes

11.9M rows, three replicas, the care mix, with a first version of the selector. The run with indexes had a load every 20 s, and the indexes lagged by up to 30 s. Nodes contacted
are the means of a few sampled queries.

| Template | Nodes without learning | With |
|---|---|---|
| A subscriber's recent calls | 3.7 | 1.5 |
| A device's history | 4.5 | 1.8 |
| An absent device | 3.3 | 1.5 |
| Who called a number | 4.3 | 2.4 |

## What the first version got wrong

On 30 nodes with 1.9 billion rows, after eight minutes of the blend at 300 queries/s, covered lookups contacted 2.3 nodes and cost 1.3 ms. But most were not covered, and contacted
11 to 28 nodes for 5 to 55 ms. The changes below were not measured at that size.

| Observation | Cause | Now |
|---|---|---|
| The subscriber's index had only four small columns. | Probably the price of a byte: it was set as if every item covered nearly all days, and the disks limited the budget. | Items are priced by age class, so the newest days get columns before old days get locators. A candidate also fits the free space. |
| The indexes on two identifiers stayed at eight days. | The forecast was at most 16, within one half-life. | 32, within four. |
| `session_id` got no index. | It is NULL in 72% of the rows, so its median row had a frequent value. | NULL is no value. An index on text also omits those rows. |

With a budget of 53 bytes a row on one node, 200 s of the blend then gave the subscriber's index 17 columns in 29 bytes a row. That run showed another fault:
`WHERE callee_number = x GROUP BY subscriber_id` became a [keyed grouping](keyed-groupings.md) of that whole index, 46 ms instead of 1.7, and logged no lookup. Synopses do not show what membership filters
skip, so a filter that seeks a few of a column's many values now rules that plan out.

A lookup with a time range also loaded the time column's synopses of every index part, although a chunk spans its whole day. A learned index now needs only its key's.

## Building is bound by memory

| Index | Bytes a row | CPU ns a row, warm |
|---|---|---|
| `(imei)` | 7.2 | 200 to 230 |
| `(callee_number) INCLUDE (subscriber_id)` | 10.4 | 360 to 420 |
| `(subscriber_id)` with eleven columns | 24.6 | 590 to 660 |

A row makes about twenty passes of 5 to 30 ns, and a segment's arrays exceed the 1 MiB cache that a core has to itself. For the second index: sorting 17%, gathering rows in
key order 18%, encoding 19%, ordering and packing the runs 21%, decoding and hashing 7%.

- **Gathering in blocks of 128 rows, with prefetched strings, gained nothing:** 198, 404 and 662 ns against 226, 424 and 639. The time moved into the prefetching loads. It was not kept.
- Partitioning a segment's rows by key range before sorting would keep the sort and the gather in the cache, but adds two passes. From the profile it would gain 1.2 to 1.3 times. Not built.
- Ordering an index by its key's hash would need no such pass, and might gain 2 times. It is a new stored form that cannot serve ranges. Not built.
- Sharing one scan among indexes would save only the decoding of the time and cluster columns, under 5%.

Omitting NULL keys is the only change that saves rows. Its gain was not timed.

## Fetching is bound by block reads

A fetch does not decode whole pages for its output columns: it reads single values. But each costs a 4 KiB block from memory for the descriptor, the value, and any dictionary or
exception list. Copying and verifying blocks took 35% of a node that fetched nine columns through a locator, `statx` 7%, and membership probes 4%. Smaller reads need smaller checksummed blocks.

## Fixed costs

In a closed loop at 1,400 covered lookups/s, a query cost the storage node 0.63 ms, of which the scan took 0.33, and the broker 1.16 ms. Both profiles are flat, as in
[fixed-costs.md](fixed-costs.md): system calls and thread wake-ups take about a quarter of the broker, and nothing else over 8%. Nothing was changed.
