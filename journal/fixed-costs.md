# Fixed costs and wasted work

## Problem

On the half slice a small request cost a storage node 0.8 to 2 ms, a query cost its broker 9 to 37 ms and contacted 14 of 30 nodes, texts that had
already run at the same load version took a fifth of the CPU, and the costliest query hedged 624 of its 684 requests.

Unless stated otherwise, figures are from one storage node with 40.2M rows × 40 columns, one replica, in the page cache. All processes and the
driver shared four cores of a machine at load average 40. CPU is that of whole processes. "Before" is e02036e. Nothing was run on 30 nodes.

## Most of the fixed cost was a cold JVM

| Traffic | Broker, ms a query | Storage node | Catalog, all members |
|---|---|---|---|
| Blend at 50/s, 25 to 70 s after the start | 14.0, of which the JIT compiler 44% | 30.0, of which the compiler 7% and the collector 7% | 4.2 |
| Tower searches at 600/s, about 30,000 queries later | 1.5 | 1.4, of which the scan 1.0 | 0.4 |

At 50 queries/s, code that runs once a query reaches C2 after minutes, and runs with profiling until then. The catalog's 4.2 ms are that, and
heartbeats that do not grow with the rate. A warm profile is flat. The wrong guess was that `KeyRange`, `mincore` or the linearizable read would
stand out: `KeyRange` did not appear, and `mincore` took under 2% of a storage node at 12 queries/s.

Four new brokers shared the blend at 80/s, which overloaded the cores. CPU seconds in three intervals of 30 s, in one run:

| Flags | Whole process | Of which C2 |
|---|---|---|
| G1, the default | 21.7, 19.1, 16.0 | 7.0, 8.4, 6.8 |
| `FreqInlineSize=50 InlineSmallCode=500 MaxInlineLevel=6` | 22.7, 15.5, 14.6 | 4.5, 5.5, 3.9 |
| `TieredStopAtLevel=1` | 12.4, 10.1, 11.4 | 0 |
| ZGC | 25.1, 22.1, 12.6 | 6.5, 10.2, 4.6 |

C1 alone wins the first minutes, but has no vector or cipher intrinsics, and its queries already cost the most in the third interval. The
collectors are alike. No compiler flag or collector changed.

**A local cluster's heaps shrank.** They start at up to 3 GB, but lacked the `MaxHeapFreeRatio=100` of `server`. G1 shrank a storage node's heap to
1.1 GB, and then started a marking cycle at every third collection. With that flag, in the BI run of the next section, it marked 9 times instead of
32, and its collector took 4.3 s instead of 8.6. A broker's took 0.5 s instead of 1.7.

## Identical work ran once per broker

Brokers shared only partial aggregates that reach a broker. The costliest queries are the others: those that merge on storage nodes or run through
the exchange, and the later scans of top-N plans. Each broker ran them itself, often at the same time. There were two smaller causes:

- When the owner of a cache entry timed out, all its waiters ran the query at once and none cached it. One of them now succeeds it.
- Brokers divide a window into single parts or month blocks by what each has learned, and looked up only their own division. A broker now looks up
  every candidate in the same request, and divides by what exists.

| Option | Verdict |
|---|---|
| Route equal texts to one broker | Not built. Clients choose their broker, and the result would cross the network twice. |
| Share every final result | Two more requests for each lookup. |
| **Share the results of shapes that are new or have cost 10 ms, with a claim** | Chosen. The claim's fields are hints, so an older node only misses. |
| Key results by day, load and row revision, so that compaction keeps them | Not built. Repeats at a new version took 0.1% of the blend's CPU, and a mistake would be a wrong answer. |

The BI mix at 14/s for 60 s on two new brokers, with a load every 20 s and learning off. One run each of the same 831 queries:

| Storage CPU s | Before | After |
|---|---|---|
| First run of a text | 56.2 | 61.8 |
| About 40 repeats at a new load version | 0.07 | 0.04 |
| About 310 repeats at the same version | **16.0** | **2.5** |

Runs are ordered by their start, so a text whose second arrival won the claim counts as a repeat. After a load, repeated texts already scanned only
the new parts, unless they merge on storage nodes.

Waiters first gave up after 20 s. Under overload the owner took longer, so duplicates started when they hurt most. They now wait a minute.

Join inputs had a cache of their own, with a second copy of the logic for concurrent reads. They are now entries of the result cache.

## Hedges

The slice's run was not repeated. Reading the code gave four causes; `HedgerTest` and `DispatcherUsageTest` cover them.

| Cause | Now |
|---|---|
| A node's answer that it lacks a join table counted as an accepted reply. It was fast and had many rows, so every real request looked slow. 684 − 624 is two requests for each of 30 nodes, which fits. Such an answer to a hedge also cancelled the request that was working. | The dispatcher repeats the request with the arrays, and accepts nothing. |
| A hedge took one token, but its tasks went to up to 29 nodes. | Every request is charged. CPU time has a budget too, since lookups earned the tokens that long scans spent. |
| With no reply yet, a query that costs over 30 ns a row was slow on every node. | A request is slow only once half of its peers have answered, and beyond twice the learned cost of its shape. |
| A request of over 10 s counted as hung, however busy. | It must also have used under 1 s of CPU in that time. |

## Fewer nodes

Tasks were assigned one by one, with a preference for nodes already chosen. A greedy set cover now picks those nodes first. The simulation in
`ReplicaChooserTest` has 30 nodes whose load follows their requests. Each cell is nodes per query, and the busiest node over the mean:

| Choice by | 8 of 300 segments | 25 | 100 | The same 25 in every query |
|---|---|---|---|---|
| One task at a time | 6.0; 1.01 | 11.5; 1.01 | 18.2; 1.02 | 13.3; 1.12 |
| Cost per covered task | 4.7; 1.06 | 8.6; 1.08 | 11.7; 1.07 | 13.4; 1.18 |
| **Cost cubed per covered task** | 4.8; 1.02 | 8.7; 1.03 | 11.6; 1.04 | 11.8; 1.13 |

## Lookups without an index

A probe of a segment read three blocks, visited each chunk, and called `statx` to detect [a file that was copied over](file-identity.md). An open
segment now keeps its filters' directory and the checksums of its segment filter, so a probe reads one block, and needs no `statx` if that block
rules the segment out. With 1,500 segments, `statx` had been 41% of the node.

A table of 1,500 daily parts of 4,200 rows, after a warm-up, with learning off. Two alternating rounds of three 3 s intervals, in CPU ms a query:

| Query | Storage, before | After | Broker, before | After |
|---|---|---|---|---|
| An absent key in every segment, 100/s | 7.6 to 7.9 | **3.7 to 4.2** | 4.9 to 5.4 | 4.6 to 5.4 |
| One hour of one segment, 1,000/s | 0.23 to 0.29 | 0.23 to 0.27 | 0.88 to 0.93 | 0.87 to 1.05 |

Without the `statx` change, the first cell was 6.4 to 7.1 in one round. A small request on a warm node was already below the target of 0.3 ms. Two
changes aimed at the second row gained nothing measurable: one dynamic call per encoded field instead of three, and a platform thread for the
catalog read, which stays for [its priority](bugs/K24-shared-threads-inherit-nice.md).

The broker still takes 3 to 5 µs for each part, mostly in cache misses on synopses and in encoding the request.

## Copying and verifying is at the roofline

Copying and verifying blocks is 27 to 32% of a node on searches and lookups. A loop over the mapped segments, in ns per 4 KiB block, two runs:

| Access | Copy and CRC32C | The same after touching the next blocks | Only one load per cache line | Only 8 bytes |
|---|---|---|---|---|
| A random block | 740, 730 | | 793, 773 | 286, 300 |
| 24 consecutive blocks | 479, 523 | 503, 530 | 489, 502 | |

A verified copy costs what reading the bytes from memory costs, 8 GB/s on one core. Prefetching gains nothing, and a pool of verified blocks would
gain nothing for scans and 2.5 times for single values. It was not built.

## Results to clients

Twelve hours of all 40 columns, and 3,000 cached counts on one connection. The last two of three runs, before the fix below:

| Path | Large: seconds | Large: broker CPU s | Small: broker CPU ms a query |
|---|---|---|---|
| `SELECT`, text | 2.1 | 1.1 to 1.2 | 1.0 to 1.2 |
| `COPY TO`, text, CSV or binary | 1.4 to 1.7 | 1.1 to 1.5 | 0.8 |
| `COPY TO`, Parquet | 2.5 | 2.3 | |
| HTTP, JSON | 2.2 | 1.8 | 1.4 to 1.5 |
| HTTP, CSV | 2.9 to 3.2 | 2.3 to 2.4 | |

HTTP's CSV escapes formulas. Every text field took the quoting path, and every phone number two regular expressions. Without both, the broker
takes 1.3 to 1.7 s instead of 1.8 to 2.2 in two alternating rounds, for the same lines.

## Not done

- Dimension tables with a new filter are still read one after another. With caches on, that is one request of 0.25 ms each.
- A query through HTTP with a password makes two linearizable reads.
