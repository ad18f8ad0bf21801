# Sort order, chunk size and page size

Tower searches and subscriber lookups both have to skip, and a tower search may read at most 1.5 times its matching rows.

## Order and page size

`bin/microbenchmark LayoutStudy 80000000` simulates min/max pruning on one generated load of 80 million rows. The table has the mean rows left to read over 200 uniformly drawn queries, by the size of the pruned unit.

| Query | Order | 256 | 1,024 | 4,096 | 16,384 | 65,536 |
|---|---|---|---|---|---|---|
| 81 towers; 126,826 rows match | **Tower** | 127,083 | 127,856 | 130,867 | 143,360 | 191,037 |
| | Hilbert | 294,181 | 468,316 | 824,263 | 1,533,153 | 3,010,273 |
| | Z-order | 324,480 | 529,080 | 943,477 | 1,761,628 | 3,411,025 |
| One subscriber; under 2 rows match | **Subscriber** | 257 | 1,024 | 4,096 | 16,384 | 65,536 |
| | Hilbert | 172,079 | 353,085 | 718,960 | 1,421,972 | 2,848,168 |
| | Z-order | 290,145 | 594,411 | 1,185,894 | 2,359,459 | 4,670,689 |

Arrival order, and the order of the other key, leave over 99% of the rows at every size.

Hilbert beats Z-order, but with 1,024-row pages it reads 3.7 times the rows for towers and 345 times for a subscriber, compared with two separate orders. The base is therefore sorted by tower, and an index by subscriber.

Chunks without pages would read 1.51 times the matching rows. Pages of 1,024 read 1.008 times, and pages of 256 would save another 0.6% for four times the bounds. With 1,024, a chunk has at most 64 pages, so a set of pages is one `long`. Other page sizes were only simulated, never timed.

## Chunk size

`bin/microbenchmark LookupStudy 40 4000000` writes real segments of 524,288 rows. Timings are the range of three runs at successive commits, on one core of a busy 32-core AMD EPYC.

| Rows per chunk | Bytes per row | Manifest bytes per row | Encoding, ns/row | Filter on `handset_model`, ns/row |
|---|---|---|---|---|
| 8,192 | 43.96 | 0.0325 | 366 to 467 | 0.22 to 0.27 |
| 16,384 | 43.74 | 0.0170 | 292 to 350 | 0.14 to 0.22 |
| **65,536** | 42.99 | 0.0060 | 243 to 283 | 0.08 to 0.13 |

The largest chunk wins every column. Pages do the fine pruning on the storage node, so smaller chunks would only enlarge what every broker holds.
