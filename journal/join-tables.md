# Cached join tables

## Problem

Each query read a dimension, boxed it, sent it to every node and indexed it there. A table of over
100,000 rows was not sent at all, so the fact rows streamed through the broker.

## Design

- **A join stays an expression.** A key set filters the scan, and a lookup yields each column. Pruning,
  indexes, rollups and evaluation per code need no knowledge of joins, and any number of them combine.
- **Arrays are named by the digest of their content**, with the keys sorted first. A name made of part
  IDs and a plan would not cover `IN` lists or subqueries of a changing table, and would give the key
  set and the lookup of one table two copies of its keys.
- **A request names its arrays, and a node replies with those it lacks.** Brokers track no node's cache.
  The first use on a node costs one more round trip.
- **The broker caches the small input by its parts**, and with it the sorted keys, dictionaries and digests.
- **Keys are indexed by density**: a bitmap for dense integers, and a hash table otherwise.

## Measurements

CPU ms of broker and storage node without the JIT compiler's threads, least of several runs. 10.1
million rows, one storage node, broker caches off, so the dimension is read and prepared each time.
The machine was busy, the builds were not alternated, and the newer one has other changes too.

| Query | 7c05e48 | Now | Faster peer |
|---|---|---|---|
| Join to 50,000 towers | 237 | 46 | 200 |
| Join to 3,000 handsets on a text key | 595 | 39 | 145 |
| Join to 1.68 million subscribers | Refused | 199 | 1,420 |
| All three | 6,726 | 116 | 280 |
| `IN` subquery | 1,125 | 77 | 145 |
| Long `IN` list | 640 | 85 | 120 |
| SSB Q4.1 | 295 | 53 | 93 |

The saving in network traffic on hundreds of nodes was not measured.

## A wrong estimate

With joins ordered by cost, the three-way join took 4,388 ms. Synopses do not count the values of a
text column, so `handset_model` was assumed to have a million, and its join to 3,000 handsets to leave
0.3% of the rows. The fact table thus became a build input. `ForeignKeys` now limits such a count to the
rows of the table that the column is joined to. A short list of selected keys is then overestimated,
which keeps the fact table streamed; a dense integer range 32 times that list's size is still trusted.

## A fact table read as the small input

On the half slice, a day of one region joined to 16M subscribers took 1.2 s on the idle cluster, 750 storage CPU ms and 200 on the broker, and a median of 3 to 7 s under
traffic. Its 4M call records were read ahead through the broker, and their 3M keys sent to every node. The same join over a week looked its keys up and took 31 ms.
The day was probably estimated at a few thousand rows: one sampled part without a value set makes a text column's count unknown, and small parts often lack one.

- The sampled parts with most of the rows now decide the count.
- A popular value of a column with many values is still underestimated. So if the other input can be looked up, reading ahead stops at 200,000 rows instead of 4M.
