# Lookups: learned indexes and the cost of a request

[index-buckets.md](index-buckets.md) has the layout and placement. Unless stated, figures are from one
machine of 32 cores that other work kept at a load of 25 to 140: 6 storage nodes, one replica, 30 million
rows of 40 columns over 90 days, caches off, CPU time. Such a machine inflates small requests most.

## Problem

Without an index, a lookup probes the membership filter of every chunk in its range. On 12 machines with 864
million rows, the care mix cost 384 CPU ms a query and failed 77% of them at 600 a second.

## Planning by coverage

A learned index lacks the newest loads, and while it is built, most days. The base reads are therefore
divided by (day, load): the index takes what it covers, the next best index narrows the rest, and membership
filters get what remains. Only the first index may replace the base layout. A second one would need the
loads of the first excluded, while narrowing is safe with any superset of hits.

Hits used to name a time and a cluster key. Every part with late rows of that hour then had to be read, up to
36 of them. Hits now carry their load number, and a unique key reads one part.

A first version broke commits: the catalog still required a ready index to cover every load, so compactions
of a day without its part failed. The integration test found it minutes after it had landed.

## Choosing indexes

Brokers log two templates per lookup, in scanned rows: searching (a twentieth of the planned rows, from 532
CPU ms for 8 billion) and fetching (40,000 rows a hit and 5,000 a column; estimates, not fitted).

| Attempt | Result |
|---|---|
| Count a query as a lookup only if it read or returned few rows | An aggregate on a column with no membership filter was never learned. A short key list now counts too, and a sample's distinct count rules out columns such as a region. |
| Build a locator first, and learn its fetched columns from exact hit counts | Correct, but the two builds were 7 and then 22 bytes a row. On the 12 machines the locator took 6 minutes beside the rollups, and the wide index was chosen only then. |
| **Estimate the hits from the pages that the membership filters pass, less their false positives** | The first index already includes the columns. |
| Count every hit as a fetch | `SELECT *` by a unique key got a copy of all 40 columns, 46 bytes a row, to save one request. The first hit is now free. |
| Let any index include columns up to 60% of the budget | After many `SELECT *` lookups, the second wide index was dropped for the budget and its key had no index at all. A first index now includes only what fits in half of the free budget, and a rejected size lowers the next proposal. |
| Charge all rows that the query read to its uncovered loads | A few rows without a time looked costly, and each index was built again to cover them. |

The size comes from encoding 32,768 sampled rows per column. It predicted 8.0, 23.3, 14.0, 11.4 and 9.0 bytes
a row for the five indexes below. It errs high where a column follows from the key, as the subscriber from
the device.

| Index | Bytes a row (base layout: 55) | Storage CPU to build, per row |
|---|---|---|
| `(subscriber_id)` | 7.1 | 0.53 µs |
| The same with nine included columns | 22.5 | 1.8 µs |
| `(imei) INCLUDE (subscriber_id, city)` | 9.3 | |
| `(callee_number) INCLUDE (subscriber_id)` | 10.6 | |
| `(session_id)` | 7.0 | |

The build times are single runs of `CREATE INDEX`. Its profile is flat: encoding 23%, gathering sorted rows
15%, packing runs 12%, garbage collection 15%, TLS 10%. A learned index adds nothing to a load, which never
builds it. A declared one does the same work within the load. A load of 1.7 million rows took 8.1 and 10.7
storage CPU s without an index, 7.8 and 9.5 with the locator, and 8.8 and 11.5 with the wide index, so the
noise exceeded the difference. Every index follows the policy of [compaction.md](compaction.md), whose
simulation writes 4.2 bytes per byte; that was not measured again with buckets. A changed bucket count adds
one rewrite.

The four indexes of the care mix take 49 bytes a row, 90% of these 40 columns. The default budget of 45% is
meant for 250 columns. Storing wide keys as hashes was not built: the widest key here already takes only 7
bytes with its time and tower. A random UUID would take over 20.

## Particular shapes

| Shape | What was wrong | Now |
|---|---|---|
| Either party's number | Both indexes only narrowed the base layout. | If both cover the query, the second returns the rows that lack the first key. Later, [one sufficed](either-column-lookups.md). |
| The newest rows of a busy key | All 88,508 hits were fetched before the limit applied. | The probe takes the limit, and 16 more hits for ties. |
| 100,000 text keys on an indexed column | The probe exceeded the hit limit, and the base scan then searched a domain of 200,000 bounds for each row: 9.7 s and 61 CPU s. | The base layout keeps the hash set, and a list that would read a quarter of the index skips the probe: 1.1 s and 4.3 CPU s. The same list on an expression, which no index serves, took 0.5 to 0.9 s. |
| One very hot key | It all goes to three nodes. | The broker caches its rows. Caching partials per part was rejected: the edges of each sliding window would still go to those nodes. |
| Top subscribers by a count, with HAVING | HAVING turned the bounded plan off, and merging the distinct sets was the top of the brokers' profile on the 12 machines. | Bucket bounds hold under any HAVING, since the proof counts only groups that pass it. |

Planning 500 keys over 90 production days (324,000 base segments, and 108,000 index segments of 200 chunks)
took a median of 68 CPU ms on one thread, with a recursive search for the chunks and a second pass over them
through the general pruner. One binary search per key, and no second pass for a rare key, gave 39.
`LookupPlanningTest` with `-Dlookups.plans=100` repeats it. It does not include encoding the requests.

## Size of the table

Eight days, 24 rows per subscriber, a covering index, three alternating runs of 4 s:

| Rows a day | Broker CPU ms | Storage CPU ms | Cold disk reads for 9 parts, one run |
|---|---|---|---|
| 288,000 | 1.19, 1.12, 0.99 | 1.08, 1.25, 0.81 | 17 |
| 2,880,000 | 1.07, 0.93, 1.17 | 1.05, 1.07, 0.89 | 18 |

## The cost of a request

The slice had shown about 3 CPU ms per contacted node: 174 ms on 54 nodes. A lookup of 24 keys on six nodes
against one key on one node, with a chunk or a few each and no matches, gives the cost of a node alone:

| Run | One node: broker, storage | Six nodes | Per added node |
|---|---|---|---|
| 1 | 1.10, 0.76 | 1.86, 2.30 | 0.46 |
| 2 | 1.06, 0.82 | 1.77, 2.32 | 0.44 |
| 3 | 1.21, 0.94 | 1.95, 2.74 | 0.51 |

That is with warm code, at a machine load of about 65. It was not compared with the previous release on this
machine, and no change here was aimed at the transport, so the difference from 3 ms is no gain of this work.
The guess that RPC cost 3 ms was probably wrong: each of those nodes also fetched five or six hits of nine
columns, from pages that it had not verified before, and low rates leave code uncompiled. Shortly after
a restart, the one-node lookup took 1.3 ms on its storage node.

A storage node's profile for one small request has no peak:

| Share | Work |
|---|---|
| 15% | Socket calls and `epoll_wait` |
| 14% | Decoding the request and encoding the reply |
| 12% | The scan, with 3% for the `stat` that detects a changed file |
| 8% | Waking and parking threads |
| 6% | TLS |
| 13% | The scheduler's sampler and the scrubber, which do not grow with requests |

The rest is spread over the pipeline and bookkeeping. Native TLS or a native transport could each save a few
percent, and were not tried. What lowered the cost of lookups was contacting one node instead of all. Beyond
the request, a key costs 5.5 µs a day in a watch list (500 keys, 8 days, 22 ms).
