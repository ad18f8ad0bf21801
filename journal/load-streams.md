# One load over many connections and machines

## Problem

One load of 80 million rows by 250 columns, with a subscriber index, a rollup and three replicas, must
be acknowledged within 120 s on 32 cores, and sooner on more. The first run on separate machines took
144 s, and the single COPY stream through one broker took 120 s of that.

## Changes

| Commit | Change | Its own gain |
|---|---|---|
| 43b05ea | A load is several transactions that commit together: a stream per connection and a shard per client. They meet on a storage node chosen by hashing the load ID, and learn the outcome from the catalog alone. | Removes the 120 s of the single stream. The record of a run with only this change was lost. |
| 43b05ea | `--local-sort`: storage nodes on the broker's machine sort its input, which saves one transfer of the files. It is off by default, because without a broker and a shard on every storage machine the other nodes would not sort. | Not recorded |
| 3848472 | Columns with few values stay 16-bit codes, and doubles travel as decimal keys ([load speed](load-speed.md)). | Runs, and so the shuffle, are 8 to 11% smaller. |
| 64a1a71 | A bulk transfer opens a further connection, up to eight, while the earlier ones have two calls pending. | Into the slowest machine, 115 MB/s over one connection per peer and 215 MB/s over four. Whole load: see below. |

## Result

Seconds to the acknowledgement on separate virtual machines, after a warm-up load:

| Machines | 536cd7d (one connection per peer) | 64a1a71 |
|---|---|---|
| 4 × 8 cores | 152, 124, 117 | 119, 117, 104 |
| 8 × 8 cores | Not run | 61, 57, 55 |

The limit was the machines' tunnelled network, not their cores. A row crosses it up to four times: as
input, as part of a run, and to two further replicas.
