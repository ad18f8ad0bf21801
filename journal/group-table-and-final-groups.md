# Group lookups and final groups

## Problem

Aggregates of per-key aggregates and long drill-down queries should use at most 4 times the limit of their bytes, at 5 GB/s a core. **That is missed.** The changes below save 0 to 35%.

## Profile and roofline

Four storage nodes and a broker shared 4 cores of a machine with a load average of 60 to 100; one replica, page cache warm, caches off. These are shares of all their threads but the compilers.

| | Through the exchange | From an index | 130 drill-down queries, after the changes |
|---|---|---|---|
| Rows | 16.5M, of 16M subscribers | 29M, of 1.2M subscribers | 27M, at 2M an hour |
| Limit | 1.0 ns a row | 0.8 ns | Usually 0.3 to 0.7 ns |
| Measured | 80 to 140 ns | 11 to 21 ns | 1.9 ns in the mean |
| Hash table | 20% | 27% | Under 1% |
| Accumulators | 8% | 9% | 5% |
| Scattering; RPC | 8%; 8% | None | None; 4% |
| Copying and verifying blocks | 1% | 12% | 24% |

No other method had over 6%. The costlier drill-down queries were at 4 to 23 times their limit, and a grouping by tower and host at 50 to 80. Groupings of a text prefix range were at 2 to 13 for phone numbers,
of which a top N scans twice, and at 17 to 27 for hosts.

## Changes

Two of the four nodes ran 906d618a and two the change, so that both saw the same load. The figure is the ratio of their CPU times. Equal builds gave 0.93 to 1.10, and the restarted nodes 0.77 on drill-down
queries that no change affects, so only the first row stands out.

| Change | Ratio |
|---|---|
| `RunAggregator` takes aggregates with a `FILTER`, in one more pass over the matching rows | 0.49 to 0.78 |
| Together: an insertion compares four slots at once, and sets a slot without a branch; tables from 4,096 keys are up to half full; sums check for overflow in a loop without a call; final groups reach the next aggregation in reused arrays; extremes of decimals and intervals box one row per group | 0.92 to 1.04 through the exchange, and 0.85 to 1.02 from an index |
| The slots of a keyed grouping ascend with its key (`KeyOrder`) | Lookups fell from 17% to 10% of the profile; 0.82 to 1.06 with the above |
| A maximum over more than 2,048 slots is raised without a branch | 0.61 for one query. **The run below contradicts it.** |

In isolation, with two accumulators, comparing four slots after a prefetch took 8.7 ns a row against 13.1 for 21,000 mostly new keys, and 21.7 against 34.9 for 96,000. It was no faster for keys that mostly exist.

## Result

906d618a against e2f13495, which has other work too, alternately on a separate machine of 32 cores: eight storage nodes, one replica, 18 columns, data seed 8842, page cache warm, caches and learning off.
The figures are CPU ms of the nodes and the broker, compilation included. The host withheld CPU time in the first three runs, which timed out, so some cells have fewer than three values.
Both builds had the answers of `skipline.pruning = off`.

| Query | Before | After | After, over its limit |
|---|---|---|---|
| From an index, 52M rows of 2.4M subscribers: totals by tariff | 1,094, 1,052, 1,031 | 1,102, 976, 1,013 | 30 |
| `HAVING` with a `FILTER` | 1,532, 1,446, 1,536 | 1,075, 956, 972 | 44 |
| First and last time | 1,189, 1,170 | 1,088, 1,011, 977 | 21 |
| Through the exchange, 48M rows of 16M subscribers: totals by tariff | 5,185, 5,543 | 5,092, 4,888 | 105 |
| `HAVING` with a `FILTER` | 4,837, 5,008 | 4,930, 4,838 | 132 |
| First and last time | 6,053, 6,535 | 5,490, 5,668 | 100 |
| Rows per IMEI | 4,292, 4,582 | 4,420, 4,560 | 87 |
| Top hours by city and tariff, with a maximum | 592 | **694, 664** | 29 |

The last row is worse. The maximum without a branch is the suspect, but was not isolated.

## Wrong guesses

- Branch misses in the hash table were expected to be most of its cost. Removing them hardly changed its share: in a running node it waits for the cache, as do the accumulators.
- Key ranges of a half, a quarter and an eighth of the size gave 0.95, 0.95 and 1.12. Opening chunks more often takes what the cache saves, as keyed-groupings.md found.
- Loads do not wait for earlier stores on this CPU: a lookup in 512 KB took 1.2 ns alone and 2.2 ns beside other threads, against 5 to 8 ns in a node.
- Insertion in branch-free rounds, and comparing eight slots, were slower than comparing four.

## What stands in the way

- **Through the exchange,** a row is scattered, packed, encrypted, copied several times, unpacked and merged into a table that exceeds the L2 cache. Scattering and RPC alone cost 20 times the limit, so no kernel reaches the target.
- **From an index,** copying and verifying the blocks takes twice the limit on a busy machine, and the rest is spread over about 15 passes.
- Cells sorted by key would save about 11 of 45 bits a group and allow `KeyOrder` in the merge. They need a new wire form, and loopback cannot show their gain. Not built.
- Searching each segment's dictionary for the chosen values is 13 to 23% of a top N by host.
