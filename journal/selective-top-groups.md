# Long top-N groupings with fresh filters

## Problem

Once groupings per subscriber were served, long drill-down queries were the largest share of the blend on the half slice: 40 ms of every query, against a budget of 47. Their filters are new, so
[no rollup or cache has them](rollup-selection.md). The aim was to read far fewer rows. The 1,268 costly ones of one run (2,062 CPU s) showed that the rows were not the main cost:

| Queries | Share of their CPU time | ns per row of the window |
|---|---|---|
| Small keys, one scan | 30% | 1.8 to 2.5 |
| Hourly series that scanned their window two to seven times | 26% | 6.5 to 35 |
| No series; the tower, host or handset model is a key | 21% | 6.6 to 34 |
| Distinct counts, most with a first scan for row counts | 20% | 10 to 44 |

## Options

Only the last two were built. The other savings are estimates from that table and from single timings.

| Option | Saving | Why |
|---|---|---|
| Cache a filter's selection per segment | About 5% | Two filters took 0.2 of a query's 1.1 ns a row. The next query of a session needs another column, and a selection of one row in 1,000 still reads all its blocks. |
| Also cache the selected rows' columns | About 7% | Only filters that keep under 5% gain, and those are the cheap queries. |
| A second sort order | [Up to 45%](rollup-selection.md#a-second-sort-order) | It needs a copy of 33 columns, on nodes whose page cache is already too small and whose builds lag. It does nothing for many groups. |
| Reuse when a window grows | Under 13% | Partials per part already give about half of that. |
| Answer from finer cached partials | None | Each step of a session groups by a column that the last did not have. |
| Shared scans | Small | They share only the copying of blocks, a tenth of a node's samples. |
| Cached unfiltered counts of each value as bounds | About 14% | They are too loose by the filter's selectivity, and by 14 times for hourly groups. |
| **Ranges of text keys** | Below | |
| **Run bounds of the cluster key** | Below | |

## Ranges of text keys

A sample of 4 to 16 chunks chooses values of the key, and the scan groups by `search_position`: a listed value, or the gap between two. A gap's count bounds every group in it, under the query's own filter.
Dictionaries are sorted, so a node finds the positions by bisection and decodes few entries, and the codes are dense and the same in all segments. The same holds for distinct counts, whose sets become few.

- A query keeps its values in the result cache under a key that names no part. Otherwise each load would change them, and with them the keys of its cached partials.
- A key that follows the sort order, such as the city, is not divided: 16 chunks show 16 of its values.
- An `IN` list of the frequent values was tried by hand first, and took 31 ns a row for 250 hosts against 7.9 without it. Each chunk searched the shared dictionary again, one string at a time. That is fixed for all filters.
- Synopses list up to 32 values, so a key of 40 tariffs counted as millions. Series by such keys took top-N plans that cannot succeed. A key's values are now estimated from one chunk, once an hour.
- A node omitted 2,000 groups from a partial and so caused a second scan of 40M rows. It now truncates only if that omits a group per 2,048 scanned rows.

## Run bounds of the cluster key

The first scan builds no group. For each run of a tower it sums the other keys' codes in 4,096 slots, and adds the greatest sum to the tower's bound. The second scan reads the best towers: a tenth to a third of the pages at 1M rows an hour.

| Version | Tower alone, ns a row | Hour, tower and direction |
|---|---|---|
| Towers decoded for each row; a bound per tower and day | 2.9 | 12, with 2.1 scans |
| Runs from the encoding; a bound per hour and range of towers | 1.4 | 7.1 |

**The wrong guess** was that a day is sorted by tower. An hour is, so a day's bound added up 24 hours and exceeded every hourly group 14 times. Runs are also short, about 35 rows on the half slice.
A run far below the heavy ones so far is therefore bounded by its row count, which cut the tower's queries by another 15 to 25%.
That shortcut had a bug, which the authoring model found by rereading and no comparison of answers had shown: a chunk of only such runs added its bounds to the hours of the chunk before. `RunBoundsTest` now checks the bounds themselves.

Bounds are not cached. From its third time on a broker, a query takes truncated partials instead, if they fit.

## Results

The 200 costliest groupings of three half-slice runs that no rollup served, on 72M rows (1M an hour, 40 columns, one replica, page cache warm) and four storage nodes that shared four cores of a busy machine. Each query had a fresh filter.
Its time per row is multiplied by the rows of its windows on the half slice, and a series' `LIMIT` is scaled to the shorter window. "Without" is the same build with `-Dskipline.minSampledRows` above the table's size. The runs alternated.

| Keys | Queries | Without, CPU s | With |
|---|---|---|---|
| Tower | 31 | 254, 249, 227 | 113, 109, 122 |
| Host or model | 35 | 245, 261, 246 | 165, 163, 175 |
| Tower and host | 2 | 19, 23, 18 | **24, 23, 23** |
| Hour and tower | 15 | 128, 148, 131 | 89, 94, 102 |
| Hour and host or model | 15 | 97, 102, 98 | 67, 68, 69 |
| Hour and small keys | 39 | 169, 165, 164 | 124, 123, 139 |
| Distinct counts by tower, host or model | 9 | 68, 64, 68 | 31, 30, 32 |
| Other small keys | 54 | 247, 236, 244 | 231, 232, 254 |
| **All** | 200 | 1,234, 1,254, 1,204 | 850, 846, 923 |

Three days hide the failures of hash buckets on long windows, which took up to seven scans on the half slice. They also overstate the share of the samples. 67 of these queries had the answers of `skipline.pruning = off`.

## Large rollups

After eight minutes on the half slice, 25 GB of rollups had saved under 100 s each. By the build model, most of those that kept over one row in 50 had repaid under a quarter of their build, and most of those under one in 100 all of it.
They had been chosen at a quarter of their price, for a few sessions on then popular columns. The price now grows with the share of rows from 1%, up to four times. Its effect was not measured.

## What stands in the way

Queries by small keys are now over half of what remains, at 1.3 to 3 ns a row, and they need every row that their filter keeps. Only faster kernels, a sorted copy or denser data, for which cubes are small, can lower that.
Exact distinct counts by small keys take 7 to 20 ns a row in sets and their exchange.
