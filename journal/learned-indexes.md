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

Existing indexes, new locators and column sets fill three quarters of the budget by saving per byte, and the first that does not fit sets the price. The price has a floor,
so that `SELECT *` by a unique key gets no copy of the table. In the care mix, the first index on the subscriber had the nine columns of its four templates.

Later columns need a wider index. The planner takes the best index for the days and loads that it covers, and plans the rest again, so the old one serves meanwhile. The
builder gives the old one no day that the wider one is to cover.

## When to build

The rate of a key's lookups is known long before they have cost a build. `IndexForecast` multiplies the logged saving by the square root of a quarter of the query count,
by at most 16, and by no more than the half-life over the time since the index was first considered. The last bound keeps a small cluster from building what would take hours to repay.
The price is that a burst of a thousand lookups that never recurs can cause builds of 16 times its own cost.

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

## Fetching is bound by block reads

A fetch does not decode whole pages for its output columns: it reads single values. But each costs a 4 KiB block from memory for the descriptor, the value, and any dictionary or
exception list. Copying and verifying blocks took 35% of a node that fetched nine columns through a locator, `statx` 7%, and membership probes 4%. Smaller reads need smaller checksummed blocks.
