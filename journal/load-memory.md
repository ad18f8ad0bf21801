# Bounding a load in bytes

## Problem

Every unit of the load path was bounded in rows or in compressed bytes. A Parquet file of 4 MB with 335 MB
of text exhausted a 1 GB heap: a row group's column was decoded whole, and its delta pages were copied
three times. Dictionaries hid the size of repeated long values from the planning of segments, a fetch
returned any number of bytes, and a chunk of 65,536 rows could hold a whole segment.

## Options for decoding

| Option | Assessment |
|---|---|
| Cut ranges from page headers | Headers give the encoded size. A prefix-encoded file of 113 KB decodes to 1.4 GB. |
| A first pass for the lengths | Exact, but decompresses every text column twice in every load. |
| Decompress large pages to a file, with a second decoder | Bounds pages too, at the cost of a second implementation of each encoding. |
| Try a range, and retry with the rows that fitted | Chosen. Ordinary loads never retry. It also serves stored segments, which have no decoded size either. |

A page is still decompressed whole, once per attempt, so a task with a 256 MiB page runs alone.

## The other bounds

- Runs store text of more than 256 bytes on average without a dictionary, so sample weights, segments and
  slices follow the decoded size. Repeated long values cost more temporary disk space for that.
- A fetch returns at most 8 MiB of a run, and fetches share 10% of the heap.
- The dictionaries of a CSV piece share 2 million entries, and a piece of more than 512 text columns has none.
- A chunk holds at most 8 MiB of the columns that have long values.

## Results

Three storage nodes with 1 GB heaps and three replicas on one 32-core machine, whose load average was above
200 from other work; the times mean little. All seven loads ran at once, one run.

| Input | Rows | Seconds | Chunks |
|---|---|---|---|
| Parquet, 4 MB with 335 MB of text | 240,001 | 45 | 42 |
| Values of 100 KB: Parquet (Snappy), CSV, COPY of 100 distinct values, prefix-encoded Parquet | 14,000 | 116, 124, 91, 146 | 176 each |
| 1,600 text columns: CSV, Parquet | 60,000 | 71, 78 | 4, 3 |

## What went wrong

With the long values as the cluster key, a node still died. Sample keys were cut to 512 bytes, which also
cut off the run and row that break ties. Keys with a common prefix then gave one key range, and one task
fetched all 1.4 GB. The key columns are now cut before the tie breaker is appended.

The run above passed by luck for the wide CSV file: the large loads beside it took the memory budget, so
few of its pieces ran at once. Alone, it killed two nodes. Each text column's dictionary has about 50 KB
of caches whatever its rows, and the estimate counted only entries.
