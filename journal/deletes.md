# DELETE

## Problem

Removing one subscriber meant reloading every affected hour from its source files. An earlier DELETE rewrote each segment
with a match (`f6b48f3`): 1,000 subscribers are in nearly every segment, and it wrote 1,246 of a table's 1,249 MB. Its
successor with deletion vectors was removed unfinished (`fce70aa`). It had no grace period, and a resent load revived rows.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where readers apply a vector | `ScanTask.createSegmentScan` for queries, which fails if a task lacks its bitmap, and `Shuffle.listSegments` for rewrites. The vector's file ID is the part's, so no cache needs a check. | Storage nodes that read the vector themselves: it would need the replicas of all segments of its part. |
| Restoring | Copy the deleted rows into a removal, and restore it as an overwrite's. | Keeping the old vector: the first compaction would end the grace period, or pin the old segments, and removals could return only in reverse order. |
| Indexes | A vector too. Entries are found by their values; equal ones are interchangeable. If one is missing or the values exceed 8 MiB a day, the day's index is derived again. | Always deriving: the index below is 12% of the table. |
| Rollups | Derived again for the affected days and loads. | Minimums, sets and sketches cannot subtract. |
| Subqueries | Rows have no ID. A query finds the matches, and storage nodes select by a hash of the columns that those conjuncts name. The two row counts must agree, so a collision is an error. | A position column in every plan, pruner and cache key. |
| Learned parts | [Corrected like declared ones](learned-parts-and-deletes.md). | Discarding them, as at first. |
| Compaction | The DELETE reserves its loads, as DROP LOAD does, and a merge checks that again before its commit. | The earlier table lock, a second mechanism in the catalog. |
| Resends | A load record counts its deleted rows by removal. One check in `LoadEditor` refuses the same content as its replacement, which covers lost files, expired rows and new columns. | A flag: a restore must clear it. |
| Backups | A superseded vector is held as a part without segments. | Reference counts for files. |

## Measurements

40.2 million calls with 40 columns (2,208 MB) on 25 days, one storage node, one replica, warm page cache, learning off. All
processes shared 4 cores of a busy 32-core machine. Each statement deleted all rows of 1,000 other random subscribers, about
73,000, through `IN (SELECT ...)`.

| Table has | Time of each run | Bytes written | Share of the table |
|---|---|---|---|
| No index | 3.9 s (first after the start), 1.3 s, 1.4 s | 4.5 to 4.8 MB | 0.2% |
| An index on `subscriber_id` | 2.0 s, 1.6 s, 1.4 s | 4.9 to 6.1 MB | 0.3% |
| That index and an hourly rollup | 1.7 s | 5.7 MB | 0.3% |

In the first run, 4.38 of the 4.54 MB were the restorable copy. The index does not speed the search up: DELETE scans the base
layout. Restoring the last removal took 2.5 s. Deleting 5% of the rows took 6.4 s and wrote 121 MB. A billion rows were not measured.

Scans after the first DELETE, with the result cache off. One session read the snapshot before it and another the latest,
alternately; each cell has the medians of 25 queries in ms, before / after.

| Query | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `count(*), max(x)` | 6.4 / 28.8 | 4.2 / 16.0 | 2.8 / 13.2 |
| `sum(x)` | 27.9 / 31.3 | 31.4 / 30.9 | 25.3 / 36.7 |
| Count and sum by region | 34.3 / 35.8 | 32.4 / 31.8 | 27.3 / 31.7 |
| Filtered average by model | 34.7 / 38.0 | 36.8 / 35.8 | 41.9 / 42.6 |
| Count by hour | 17.8 / 20.0 | 14.9 / 17.8 | 12.5 / 18.0 |
| Top 5 towers by a sum | 68.6 / 75.2 | 56.5 / 60.8 | 55.0 / 62.6 |
| Distinct subscribers | 37.3 / 39.8 | 31.5 / 34.3 | 31.3 / 35.0 |
| One subscriber, without an index | 15.6 / 18.8 | 9.7 / 11.9 | 8.9 / 11.4 |

The goal of at most 10% is missed by about half of these cells. Most queries take 2 to 4 ms more whatever their length, which
suggests the cost of sending the bitmaps; that was not profiled. Caching them on storage nodes is the next step. The first
query loses its answer from the manifests.
