# Per-key work with tens of millions of keys

## Problem

On 300 storage nodes with 40 million subscribers, two thirds of the blend's CPU went to three kinds of query, and many of them timed out at
50 queries/s. One machine with 536,000 subscribers had hidden all three.

| Query | On 300 nodes |
|---|---|
| Distinct subscribers per day | 34 ns a row in the scan, then a futile combine of 0.6 s, then 2.7 s in the few tasks that had a day |
| An aggregate of per-subscriber totals | 2 GB in 223 x 256 pulls of 36 KB for one day |
| A join to the 40 million subscribers | Both sides were shuffled for every query |

The figures below are from three storage nodes and a broker on four cores of a 32-vCPU machine at a load average of 15 to 60: 30 million rows in ten
days, 40 million subscribers with Zipf ranks, so that each node has a million rows a day. The page cache was warm, and caches and learning were off,
except for the join. They are CPU ms of the storage nodes' scan stage unless they say otherwise.

## Distinct counts

A set of 600,000 values in a range of 40 million was too sparse for a bitmap. So it was scattered into hash runs, read back, and sorted through a bitmap of 5 MB, in
which every value missed the cache (27% of the profile). The threads of a scan then decoded, merged and encoded their sets once more.

| Option | Verdict |
|---|---|
| Set bits directly in a bitmap of the whole range | It is what dense sets did, at 22 ns a row: the misses remain. |
| Send unsorted 16-bit offsets | It saves the sort, about 4 ns, but doubles the bytes, which cost 3 ns each even on loopback. It would also be a new stored form. Not built. |
| **A list of offsets for each 65,536 integers; bits are set one block at a time** | Appends touch 610 cache lines, and a block's bitmap fits the L1 cache. The serialized forms do not change. |

| Query | Before | Blocks | And no merge of the threads' sets |
|---|---|---|---|
| Per day, with a filter and a sum (140 without the distinct count) | 927, 1,094 | 442, 547 | 301, 352 |
| By region, 12 million rows | 832 | 506 | 220, 274 |
| All rows | 674 | 459 | 245 |

Those runs were not alternated. These were, on one thread without a scan, in ns per value to add and serialize 614,000 values, at a load average of 53:

| Values | 70493c4b | Blocks from 16,384 values |
|---|---|---|
| One set, from a range of 40 million | 52.6, 47.2, 19.6 | 9.4, 10.1, 9.8 |
| Twelve such sets | 18.2, 35.0, 23.2 | 17.4, 21.2, 19.7 |
| Twelve histograms of 3,000 values ([below](#percentiles)) | 7.7, 9.9, 9.0 | 5.0, 4.0, 4.0 |

With 84 values in a block, clearing and searching its bitmap cancelled the gain. Sets of up to 65,536 values now stay in their buffer and are radix-sorted: 13.8, 10.4 and 25.6 ns against 18.0, 20.7 and 25.2.

Of the remaining 10 ns a row in the first query, appending takes a fifth, and listing the bits and coding the gaps a third.

A split by value used a hash, so each value was decoded, scattered and coded again, and each task's sets were sparser than the original. Dense sets are now cut into stripes of 262,144
integers by copying bytes. Sums and extremes beside a distinct count go to the first task, where before they forced a split by key, with one task for each day. Such groupings also skip
the combine tree once they exceed an eighth of a byte per row. Whether sets are dense is the nodes' report: a split of sparse identifiers by range would lose their hash runs.

Reading that code showed a wrong answer. A scan that is repeated after a node's death, and that spills, reports the sizes of buckets by key. A merge by value took them for its own,
skipped the output as empty, and counted too few values. `StageRecoveryTest` got 0 instead of 24,000. Such an output is now read and partitioned again.

## The join

Code arrays for a large dimension existed, but the broker first collected the rows, and required them to fit a thirty-second of its heap. It now streams them into pages of two bytes per value, and
caches only the arrays: 20 MB for 40 million keys with six values, and 5 MB for the keys. The join becomes an expression before the joins are ordered again, so no operator has to know of an input without rows.

The query went from 7,670 and 10,720 ms of the nodes' processes to about 100 ms in the scan. The first one after a restart took 3.2 s, in which the broker read 40 million rows.

`IN` and `EXISTS` use the bitmap of the keys, if the other input is the larger: `NOT EXISTS` went from 6,400 ms to about 600.

A broker would send 6 GB to give that array to 300 nodes. It sends it to three, and each node that has it serves three more. A node polls its parent instead of waiting in a call, because
the trees of two concurrent scans can make two nodes each other's parent.

Aggregating by key first and sending ranges to the dimension's nodes was not built: a subscriber hardly repeats on one node, so it would exchange nearly every row for every query.

## Aggregates of aggregates

Pulls now grow to 128 KiB before a stage gets more than 16 tasks, and a page holds such a pull whole. For the day above that gives 72 tasks and 16,000 pulls instead of 256 and 57,000, by arithmetic.

A harness without RPC, for 60 nodes with 1.6 million rows each and 16 million subscribers, gave these ns per row:

| Step | Before | After |
|---|---|---|
| Scatter | 4.3, 4.5 | 4.7, 4.8 |
| Pack the cells | 9.7, 10.1 | 5.7, 5.8 |
| Merge | 11.6, 13.3 | 15.1, 15.9 |
| Bytes per row | 6.2 | 6.3 |

Rows that skip the hash table now skip the aggregator too, and their cells are not copied again. The slower merge was mostly a colder compiler: after 60 rounds it took 14.6 ns against 13.2.

On 30 machines this query then took 46% of the blend's CPU: 25 s and 2.1 GB for a week. RPC threads and tunnels took 18% of the machines for about 2 GB/s, so a byte cost up to 10 ns there.
A few machine subscribers in each cell made every count two bytes wide, and a sum's count repeated `count(*)`. Cells now pack numbers by bits, with exceptions, and name a column that repeats another.
The time to pack did not measurably change.

| Bytes per scanned row | Whole bytes | Bits |
|---|---|---|
| 16 million subscribers, 1.6 million rows a node (a day on 30 nodes) | 6.18 | 5.51 |
| The same, 11 million rows a node (a week) | 5.33 | 3.91 |
| 40 million subscribers, 5.6 million rows a node (a week on 300 nodes) | 7.39 | 5.97 |

Half of the rest is the key. Sorting a cell to send gaps would save 12 bits a group, and by my estimate cost as much CPU time as those bits do.

**What failed.**

- Branch-free insertion, in two forms, took 6 to 13 ns a key against 6 to 13 with branches, for 16,000 to 76,000 groups. This repeats the finding of radix-aggregation.md on another CPU.
- Sending raw rows up to 1.7 rows per group gained nothing for a week: packing fell from 25 to 13 ns, but the merge and the bytes grew by as much. The threshold is 1.35.

**What stands in the way** is the network. The RPC threads took 420 ms for 140 MB between nodes, and the collector 170 ms more, so a row of 6 bytes costs over 20 ns even on loopback, as much as all operators together.
Buckets by key range with dense arrays would save 2 bytes and half of the merge, which I estimate at a fifth to a third of the total, and would need a second partitioning in the planner, the spill and the broker.
Only rows that are stored by key avoid the exchange.

## Percentiles

Each value was appended, encoded, decoded and counted in a hash table. An array of counters for each group now takes the values near the least one, and the tail goes the old way. The median of 3,000 values
by region went from 371 to 505 ms to 175. Doubles do not gain, because their sort keys are sparse.

## Not done

- Distinct IMEIs are packed into words already, but are sparse: 15 ns a row in the scan, and 7 bytes on the wire. Hexadecimal identifiers are still strings.
- `ChecksummedFile.copyBlock`, 6.5% of a node, is one copy from memory and a CRC in the L1 cache. In isolation it takes 300 to 530 ns a block, for runs of 32 to 2 blocks. Touching later blocks
  first made it 1 to 15% slower. One copy for a whole run was 13% faster, which is under 1% of a node, and was not built.
- A cancelled query keeps none of its finished days.
