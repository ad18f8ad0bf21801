# Choosing learned rollups

## Problem

The first advisor merged repeated templates with plain keys. It gained nothing on the drill-down mix, whose column sets
hardly repeat, and could not serve CASE bins, prefixes, local time on a `timestamp` column, or buckets under an hour.

The setting of the local figures is in journal/rollup-building.md. Result caches are off. CPU per query is the storage nodes'
own account plus the broker's process time, over queries sent one at a time.

## Design

| Choice | Alternative, and why not |
|---|---|
| A template keeps derived expressions with their literals, and the advisor generalizes them | The broker cannot know whether a literal recurs or how many values a column has. Equalities are the exception: they become the column at once, or they would flood the log. |
| A bin's key is its first value, and a prefix is itself a value | The query's own expression is then evaluated on the key, so no comparison is rewritten. Only the test that it is constant within a bin is new. |
| A join is served through its key column | A dimension's attribute as a key would be smaller, but needs the dimension's version in the catalog and a join in the builder. 50,000 towers leave one row in 40 here. For millions of subscribers that fails; see below. |
| The log is a priority sample of 8,192 templates | Evicting the cheapest biases against many cheap templates that one rollup serves together. |
| Templates seen once count, if a rollup serves eight queries | Ignoring them leaves almost nothing of drill-down traffic. |
| Keys are added greedily by saving per (bytes + build cost + 1/64 of the budget) | By bytes alone, the selector chose a rollup with 0.29 rows per base row, whose build took 65 s. |
| Groups of an hour come from the whole day's sample, scaled to an hour's rows | Hashing the hour leaves 2,700 sampled rows per hour. A column that follows the time is overestimated instead. |
| Rows count up to six times by the query's CPU time | A grouping by tower took 8 ns a row, and one by small keys 2.5. |
| The checkpoint is a file on every catalog member | It is 1.7 MB and changes constantly, which the Raft log should not carry. |

Estimated against built MB for six drill-down rollups: 10 and 9, 64 and 61, 174 and 147, 197 and 231, 22 and 24, 49 and 31.

## Wrong guesses and bugs

- **`greatest(bin, minimum)`** kept the lowest bin within the type, and turned NULL into the minimum. The property test of
  the matcher found it before it was used.
- **A literal seen twice is not recurring.** A drill-down session repeats its threshold up to eight times, and nine of the first
  fourteen rollups had such a key. A predicate now needs more than 15 queries.
- **One threshold made bins** of its own width, 709,409, on the slice. Two variants are now required.
- **Small sets are slow to merge**: about 95 ns per stored row, against under 10 for plain states. Such rollups were slower than the base layout until the price was raised from 5 to 40 rows.
- **Keys that are unique but mostly NULL**, beside the tower, made an estimate of 5 GB for a rollup of over 16 GB on the slice. An
  estimate is now at least that of each key alone.
- A pause of ten times the last search's duration stopped learning for four minutes, because that search had waited for a sample. It is now at most 20 s.
- Two thirds of a search went into a hash table of sampled groups. It now walks the rows in the order of the known groups.

## Results

| Mix | Learned | CPU ms per query without | With | Rows read per query |
|---|---|---|---|---|
| BI, 11 of its 13 tuning templates, 300 queries | 11 rollups, 101 MB (about 3% of the base layout), within 80 s | 253, 269 | 20.7, 15.3 | 36.6M, then 0.3M |
| Drill-down, 500 queries of a new seed | 20 rollups, 1,073 MB, after 8,800 queries in 200 s | 57.8 | 55.1, 72.5 | 17.9M, then 15.7M |

The runs could not alternate freely, since turning learning off drops the rollups: BI ran off, on, on, off. 100 answers from
rollups equalled those with pruning off.

| BI template | Served by | Without | With |
|---|---|---|---|
| Exact percentiles | A histogram per hour | 585, 792 | 34 |
| Heat map in a local time zone | Half-hour buckets | 612, 601 | 10 |
| Exact distinct subscribers | A set per day and segment | 777, 768 | 32 |
| Wrapped join to towers | The join key | 271, 306 | 28 |
| Series limit | Hours by handset model | 429, 443 | 39 |
| CASE bins joined to handsets | The CASE as a key | 272, 272 | 25 |

**Drill-down gained nothing measurable.** Only 17% of its queries found a rollup. Its 21 dimensions become popular in turn,
and a query needs two to six of them and one of twelve measures. Of the remaining CPU time, 34% was groupings by tower or host,
which leave no fewer rows in a rollup, and 26% had a fresh threshold on a measure; the two overlap. The log had seen only nine
changes of popularity, and a day has a tenth of the rows of the standard slice, so this is the unfavorable end.

**The two other BI templates are not served.** A join to 6.4M subscribers and an aggregate of per-subscriber aggregates took 8 to
21 s of CPU each on the slice, far more than all others together. A daily rollup by subscriber keeps up to a third of the rows, and the cost is
in the groups. Plans that use the exchange now have their whole result cached, which helps exact repeats only. Its gain was not measured.

## The simulation that this design followed

| It assumed or predicted | Measured here |
|---|---|
| A backfill of about 19 ns per row and rollup | 126 ns for a narrow rollup, and 400 to 1,700 for wide ones on a busy machine |
| 128 rollups for drill-down, built in 5.5 minutes on a quarter of the cores | On the 48-core slice under load, about one wide rollup a minute |
| Rollups cut drill-down to a quarter | 12% fewer rows, with 20 rollups |
| BI at 5 ms with caches and 47 without, with all templates served | 15 to 21 ms without caches at a tenth of the rows, 11 of it on the broker; two templates unserved |
| Estimated sizes within 0.7 to 1.6 times the true ones | 0.85 to 1.6 in the sample above |
| Merging a set costs 0.5 ns a byte | That may hold for large sets; each set also has a fixed cost near 100 ns |

## The month partials and the shared cache stay

They were to be deleted if rollups measured as well. No run compared them directly. Rollups take minutes to cover a new
pattern, and never cover a saved report with its own threshold on a measure before its 16th miss, or a grouping by a nearly unique key. The
caches serve those from their second run. At the end of the cold start on the slice, 1,944 of 18,922 queries had hit the shared
cache, and 1,116 of those had read no learned projection.

## Narrow rollups by measured CPU time

This replaced the selector above. [learned-rollups.md](learned-rollups.md#on-the-rehearsal) has its results.

| Choice | Alternative, and why not |
|---|---|
| A read's measured storage CPU time is divided among the parts that it scanned | Counting rows priced a join or a distinct count like a plain sum. A statement's total cannot tell cached days from rescanned edges. |
| A query counts only if another query has needed each of its keys and aggregates | Otherwise the union of many one-off queries looks worthwhile. This is a leave-one-out estimate. |
| A rollup takes in another template only while it has at most one row per 256, and that template pays for what it adds | Wide merging made builds of 400 to 1,700 ns a row. |
| A derived key becomes its columns if they have few values, else a prefix, else itself if it recurs | Bins at a shared step are not ported yet. |
| The saving that operators see compares each read with the time per row that its templates took before | A trial without the rollup would cost what the rollup saves. |

The constants of `LearningCosts` are judgments from the first attempt's figures, not fitted. Wrong guesses that the rehearsal showed:

- **Many distinct values do not make an index useful.** `handset_model` has thousands, but most rows have a frequent one. The test is now the frequency of the median row's value.
- **One session's threshold on a measure** made the measure a key, in a rollup of 12.5M rows that no query read. A column with many values now needs over 16 such queries.
- **Merging keys into a rollup with a set** divided the set among more groups for one-off queries. Such a rollup now takes only keys that add no rows.

## Cubes by price

This replaced the narrow selector. Its fixed limits (a row per 256 for merging, a row per 32 for any rollup) had been tuned on a small table, and a narrow rollup serves no shape that is new.

### The best possible gain

**Method.** The table reads of 150,000 blend queries (tuning templates, caches on, no loads, 40M rows, one busy node of 4 cores) were recorded with their measured CPU time. Rows and times were then
scaled to a denser table, and the real log and selector replayed the first three quarters against a simulated builder. The last quarter was scored with the selector's own read model, so the figures
are predictions. 89% of the CPU time had a template. The replay program was temporary.

| Rows an hour | Conditions | Rollups; bytes per base row | Share of the templates' CPU time that remains |
|---|---|---|---|
| 2M | **Bound:** every query has a free rollup of its own keys | Thousands | 0.35 |
| 2M | As many queries as recorded: a minute at 1,800/s | 19; 6 | 0.72 |
| 2M | Builds priced as for 15 times as many | 41; 31 | 0.66 |
| 2M | The same with a budget of 100 bytes instead of 40; with 200 entries | 45; 53 and 61; 30 | 0.62; 0.64 |
| 2M | Builds nearly free, 100 bytes, a log of 16,384, twice the seeds | 31; 98 | 0.61 |
| 267,000 | As many queries as recorded | 18; 5 | 0.78 |
| 80M | Builds priced as for 15 times as many | 40; 33 | 0.39 |

**Rollups cannot remove most of the warm blend's CPU time at 2M rows an hour.** No setting got below 0.61, and the defaults get 87% of that gain. Caches already answer what repeats. Drill-down is 41% of the
recorded time. It needs two to six of 21 dimensions, whose popularity changes every few seconds at these rates. Even the 17 small ones have about 28 bits of entropy together, and a day has 2^25.5 rows.
At production density the same keys leave far fewer rows, and the advisor removes three fifths. The scaling keeps the small table's subscribers, which flatters rollups by subscriber.

| What remained at 2M rows an hour | Share of all recorded CPU time |
|---|---|
| Keys that leave over one row in 33: subscriber, tower, host or handset model beside others | 0.24 |
| Smaller combinations of keys that no chosen rollup has | 0.19 |
| A fresh threshold on a measure | 0.10 |
| Sets and histograms | 0.04 |

### Design

| Choice | Alternative, and why not |
|---|---|
| A rollup grows from one demand by the key with the greatest saving per logarithm of added rows | Not tried: by surplus alone, which would take a popular large key first and leave no room for small ones. Keys that follow from others (region and switch beside city) are free in this order. |
| Bytes and entries have a price: all free ones together cost a tenth of what rollups could still save | The logged cost grows for hours while build costs do not, so without a price the first candidates fill the budget. Factors of 0.03 and 0.3 changed the result by under 0.03. |
| A demand counts by `1 - 1/n`, where `n` queries have needed its rarest key or aggregate | `1 - 4/n`, meant to discount sessions, changed nothing. |
| Logged queries must repay a build in full, or down to a quarter by the square root of their effective number | See [below](#investing-earlier). |
| A rollup is designed for six times the logged queries, and its seed's own keys are the fallback | The same. |
| The log is a priority sample | Evicting the cheapest never admits a new frequent template once single costly queries fill the log. Four times the size gained nothing. |
| An existing rollup is worth what the logged queries would cost more without it | Its measured saving also counts what a wider rollup would have saved, so superseded ones would never leave. |
| A search repeats when the logged cost has grown by a fifth | A pause of 100 times the last search made the first reaction take 30 s. |
| Four build steps run at a time | One step at a time used 2.4% of the cores of 300 nodes, since each phase waits for its slowest node. The gain was not measured alone. |
| Beyond two steps, only one within a factor of four of the best running priority starts | On 30 busy nodes, builds got about 13% of the cores, and rollups that went on to save 2,000 to 3,000 s shared them with indexes that saved under 50. The gain was not measured. |
| Builds rely on the node's share for background work | A second thread pool at normal priority, used while brokers refuse queries, was written and removed as a duplicate of that share. |

The build model predicts 20, 88 and 420 ns a row for three rollups that were measured at 18, 100 and 460. A search takes 1 to 3 CPU s with a full log, whatever the number of nodes or queries.

### Investing earlier

The tables above are for full repayment and a design for twice the logged queries. On the half slice at 300 queries/s, that version was still adding rollups after eight minutes. Several large ones had been chosen for a few costly
queries, and saved a tenth of their build. The advisor now counts queries by Kish's effective sample size, and forecasts from it. These are single replays of 113,000 queries with 15% of the cores for builds; repeats differ by about 0.02.

| Rule | 2M rows an hour: remains at the end | CPU time of the run, with builds | 267,000: remains | With builds |
|---|---|---|---|---|
| Full repayment, twice the queries | 0.69 to 0.71 | 0.85 to 0.87 | 0.78 | 0.87 |
| Forecast, twice the queries | 0.69 | 0.88 | | |
| **Forecast, six times the queries** | 0.65 to 0.67 | 0.87 to 0.90 | 0.76 | **0.93** |

It reaches in six minutes what took 15 times as many queries, and costs more in those minutes. Builds use cores that queries leave idle or a fixed share, so the remaining cost of queries decides the rate that holds.

In that run of the half slice, 55% of the CPU time of costly drill-down queries named the tower, host or handset model, and 24% had a threshold on a measure. Distinct counts took as long from rollups with sets as without.

### A second sort order

400 drill-down queries, drawn by the length of their time range, ran over 16.7M rows of 2M an hour, on the base layout and on a copy sorted by nine small columns. The machine was busy, and caches were off.

| Pass | Base layout, CPU s | Sorted copy | The cheaper one for each query |
|---|---|---|---|
| 1, cold code | 13.6 | 6.8 | 5.0 |
| 2 | 6.7 | 5.4 | 3.5 |
| 3 | 6.4 | 6.3 | 3.7 |

A perfect choice would save up to 45% of drill-down for twice the storage, and the minimum of two noisy times overstates that. The costliest queries filter on a frequent value and spend their time on
groups, which no order removes; groupings by tower got slower. It was not built.

### Bounding builds (N290)

A query evaluates its aggregates on the rows that pass its filter, and a build on all. The sample now times every expression in the median block of 64 rows, and the price includes that. An expression that exceeds
1 s plus 20 µs a row in the first sampled segment is not learned. The median misses rare costly rows, so each node also stops a step at ten times its predicted CPU time plus 5 s. A limit on wall time would have
banned honest builds on busy nodes. A step with several projections is repeated one by one, so that only the cause is banned.
