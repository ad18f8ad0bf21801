# Index buckets

## Problem

An index part was cut into key ranges, and each segment went to a random replica set. A 90-day lookup
thus read 90 segments on up to 90 nodes: 54 of 60 on the slice, at about 3 CPU ms each. The index saved
rows, not requests.

## Dividing the rows

| Option | Why not, or result |
|---|---|
| Key ranges with bounds that are fixed for the index | The bounds must be known before the data, and sequential keys would put every new day on one node. Not built. |
| A bucket count in the index's definition | `CREATE INDEX` on an empty table knows no size. Changing the count would need a schema change, and the streams of one load would have to agree on it before they sort. Not built. |
| **A 14-bit key hash in the runs, and the count chosen per part when its segments are planned** | Chosen. A part records its count and each segment's hash range, so old and new layouts coexist, and compaction migrates both released indexes and outdated counts. |

The first phase of a load now sorts an index's rows only by hash, since the builder sorts by key anyway.
A bucket that exceeds a segment is halved by hash, so a lookup still reads one segment per part. Only a
single hash that exceeds a segment, that of a very frequent key, has several. NULL keys get the hash of
their row number: all in one bucket, a sparse column would put most of an index on three nodes. `IS NULL`
reads every bucket instead.

The design asked for 20 to 100 MB per bucket and day, which is over 1,000 buckets in production, and three
files for each with every hourly load (its own day and two days of late rows). Placement needs only one
bucket per node, and halving gives large parts their segment size. So the count is the node count.

## Placing the buckets

| Option | Balance | Moved by a resize | State |
|---|---|---|---|
| A replica set per bucket in the catalog (the design; not built) | Exact | The minimum | A new command, and rules for restores, drains and outages |
| Plain rendezvous hashing (calculated) | A node has 3 ± 1.7 buckets, and 5% have none | The minimum | None |
| **Rendezvous hashing with a bound of three buckets a node** | At most 4 in every simulated cluster of 3 to 300 nodes | See below | None |

| Nodes, and added | Moves over the minimum | Share of the index moved |
|---|---|---|
| 12 + 1 | 2.2 | 17% |
| 60 + 1 | 3.7 | 6% |
| 60 + 3, three zones | 2.8 | 13% |
| 60 + 30, three zones | 1.5 | 49% |
| 300 + 9, three zones | 3.1 | 9% |

The figures are from `BucketPlacementTest`. A tight bound makes one freed slot start a chain of moves. That
is the price of having no state, and it applies to indexes only. Nodes that are down stay members of the
assignment, so an outage changes no home, and writers and repair derive the same substitute.

## Reading a cold bucket

With the columns of a segment one after another, one subscriber's 92 days of 10 columns took 842 to 986 disk
reads, 9 to 11 a day, although those segments had only 1.8 MB.

| Option | Reads per day | Bytes per day |
|---|---|---|
| Column-major, as the base layout | 9.2 to 10.7 | 250 to 300 KB |
| Chunk-major with 65,536 rows (calculated) | 1 and the directory | 1.4 MB, which takes a modest disk as long as 22 reads |
| **Chunk-major with chunks of about 160 KB** | 2.0 for a segment that was never opened, 1.0 afterwards | 180 KB |

One machine, 30 million rows, the files evicted from the page cache, three keys each. Dictionaries are no
longer shared among chunks, which cost 1% (22.3 to 22.5 bytes a row) and nothing on the narrow indexes.
The manifests have about eight times the chunks: 2.9 MB of key synopses per index and production day. A
broker needs 260 MB for 90 days of a wide index there. That is the main cost of this layout; a second
level on the storage node would remove it, and was not built.
