# Exact distinct counts of identifiers

## Problem

On 30 nodes, nineteen statements took 28% of the CPU of all queries, and one took 204 CPU s. Each counted the distinct values of a text identifier per group, beside a sum.
No profile of that run was kept, so the cost was reproduced on one machine.

Unless a figure says otherwise, it is CPU ns per row of the broker and four storage nodes, without compiler threads: the best of three executions on 24 million rows with
16 million subscribers, one replica, a warm page cache and no result cache. All five processes shared four cores of a machine with a load average of 50 to 100, where a plain
grouped sum took 11 ns. The same code varied by 40%, and the builds did not alternate. These figures only steered the work; [Results](#results) has the alternating runs.

| 906d618a, beside a sum | 12 groups | 3,000 | 50,000 | 11 million | Bytes a row, stored; sent by 12 groups |
|---|---|---|---|---|---|
| Phone number | 112 | 138 | 147 | 848 | 4.6; 2.7 |
| 15 digits | 124 | | | | 6.6; 7.1 |
| 16 hexadecimal digits | 280 | 273 | 268 | 839 | 9.3; 17 |
| UUID | 581 | | | | 17; 37 |
| E-mail address | 443 | | | | 15; 31 |

At 5 GB/s a core, the limit of the stored bytes is 1 to 3.5 ns a row. Four causes showed in the code and the profile:

1. A string that is not numeric was hashed up to seven times, and scattered three times.
2. Sparse sets beside any other aggregate were partitioned by key. Twelve groups then made twelve tasks, on any number of nodes. Beyond 24 MiB, each also copied and spilled its input into
   sub-buckets by key, of which one got everything.
3. A small group cost five objects, which were allocated again for each of 512 partitions, on the scanning and on the merging node.
4. Phone numbers have 65,536 blocks of integers, most of them empty. From eight values a block, their runs were converted to `LongBlocks`, which took 28% of the profile.

## Design

| Decision | Alternative | Why |
|---|---|---|
| A string becomes a row of words in one of about 220 formats. Its first word is replaced by a bijective hash of the row. | A stored hash beside the string | The hash takes no bytes, is computed once, and orders the runs, so they need no index. Rows with equal first words are still compared in full. |
| | Send only hashes, and verify equal ones in a second scan | Every repeated value would need the second scan. Not built. |
| Hexadecimal strings and UUIDs take four bits a digit, and come from the stored pattern by table lookups. | Decode the string and parse it | That is the fallback. It was 25% of the profile, against 16%. |
| The new forms share the second state column with the old entries, and every reader takes both. | A third column | Rollups, caches and nodes of the earlier release keep their layout. Only a scan at feature level 6 starts to write the new forms, and a merge continues if it has read one. |
| Nodes report their bytes per bucket by key. The broker divides only the large buckets into shares of values. | Split every group by value, as counts alone were | 3,000 skewed groups in 240 tasks would make 720,000 rows per thread of a scan. With shares, small groups stay whole, any other aggregate can accompany the count, and each argument is split by range or by hash as suits it. |
| Small sets are pairs of group and value in one array, sorted by group when they are read. | An object per group | Cause 3 |

A share's cell has a fixed cost of several microseconds, by estimate. A query that caches partials has one for each day and thread, so a node joins up to 16 MiB of them before it splits.

## Steps

| Change | Query | Before | After |
|---|---|---|---|
| Words and shares | Hexadecimal; UUID; address, 12 groups | 280; 581; 443 | 138; 225; 345 |
| | 15 digits, which gains only from shares | 124 | 84 |
| Lookups from the pattern, and a table loop in three passes | Hexadecimal; UUID, 12 groups | 138; 225 | 107; 167 |
| `LongBlocks` from 64 values a block | Phone number, 12 groups | 106 | 82 |
| Small sets in one array | Phone number; hexadecimal, 11 million groups | 848; 839 | 332; 407 |
| Sets stay in the table up to 65,536 groups, instead of 2,048. One build with a switch, the second of two alternations. | Phone number; hexadecimal, 3,000 groups | 171; 256 | 129; 183 |
| | The same, 50,000 groups | 193; 235 | 128; 165 |

Not measured by themselves: the sampling of growing buffers for repeats, the second partitioning of a partition beyond the L2 cache, which needs over 20 million values in a group,
narrow offsets for small sets of numbers, and numeric strings as words in scattered rows.

## What failed

- `LongBlocks` from 96 values a block made 100,000 values in a range of 60 million exceed the 3 MiB that `GroupValuesTest` allows, because they first became runs.
- Small sets alone made 3,000 and 50,000 groups no faster (179 and 164 against 138 and 147 for phone numbers). Scattering the strings was their cost.
- Before an upgrade is finalized, a node turns its words back into strings. With real bucket sizes, one large group then exceeded a node's 819 MiB where 906d618a had not.
  A task now keeps a sole group in its table, since sub-buckets cannot divide it, and the query succeeds.

## Results

Three alternating runs on the shared machine above, at a load average of 50 to 65: CPU ns per row, the better of two executions in newly started processes. The answers were equal.
The newer build also has that day's other speed work, which includes faster key tables for many groups.

| Distinct values, beside a sum | 906d618a | 57ae170e |
|---|---|---|
| 16 hexadecimal digits, 12 groups | 251, 320, 411 | 80, 87, 68 |
| UUID, 12 groups | 419, 562, 660 | 120, 130, 162 |
| E-mail address, 12 groups | 528, 512, 538 | 306, 205, 498 |
| Phone number, 12 groups | 92, 103, 118 | 64, 62, 48 |
| Phone number, 3,000 groups | 208, 193, 215 | 78, 69, 129 |
| Phone number, 11 million groups | 819, 850, 966 | 283, 275, 444 |
| 15 digits, 12 groups | 58, 96, 85 | 134, 104, 66 |
| Dense integers, 12 groups | 56, 66, 77 | 108, 75, 48 |

The last two queries ran first, while the JIT compiler was busy, and were mostly worse. With twelve executions, in two alternations, their best were 81 and 81 against 80 and 77 for digits,
and 42 and 62 against 51 and 37 for integers. So **they gain nothing here**, and the step from 124 to 84 above was probably noise. Their groups have 14 MB at most, and four nodes have eight cores.
The effect of shares on 30 nodes, where cause 2 applies, was not measured.

Before an upgrade is finalized, one run took 332 ns for hexadecimal digits, 309 for UUIDs, 441 for addresses, and 335 for hexadecimal digits in 50,000 groups.

## What stands in the way

The target of four times the limit of the bytes is **missed**. Every distinct value must still cross the network once. For 15 digits in 12 groups, the profile is flat:

| Share | Work |
|---|---|
| 16% | TCP, encryption and decoding of the pages |
| 14% | Five copies on the sender: into the partial, the share, the cell, the page and the frame |
| 14% | Reading, verifying and unpacking the columns |
| 10% | Removing duplicates in the merge |
| 9% | Appending values and writing runs |
| 12% | Garbage collection and the kernel's scheduler |

No other method has over 2%. Not built:

- Removing the duplicates among a node's threads and days before sending. By these shares, it pays from about 1.5 rows per value, and saves a fifth at 2.5.
- Free text is sent uncompressed, with its padding: 35 bytes for an address that is stored in 15.
- With shares, the broker holds every group while it adds the counts. Their limit ignores its free memory. A test with a broker heap of 420 MB, one huge group and 368,000 small ones failed with 53200
  in two of three runs; the cause is unconfirmed, and 906d618a fails likewise on similar queries.
- Percentiles were measured and not changed: 13 to 22 ns for a narrow range in few groups, and 67 to 142 for a wide range or thousands of groups.
