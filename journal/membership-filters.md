# Membership filters, a thin index or a second copy

Identifiers arrive in random order, so minimum and maximum prune nothing. A lookup on one that nobody indexed must read under 1% of the rows in its window.

## Per-chunk filters failed

The first design (7654c79, removed in f8c6275) had one Bloom filter per segment and one per chunk, in the end at 10 and 6 bits per key. It passed under 0.2% of the chunks for an absent key, which looked sufficient. The mistake was to consider only false positives. A device recurs, so many chunks really hold its IMEI, and each was then scanned whole.

The second level is now per page, at 8 and 12 bits per key. A chunk's page filters are interleaved, so six loads yield the mask of its candidate pages.

`bin/skipline bench --class identifier --by-template --set skipline.cache=off`, 40 columns, one storage node. The figures are percentages of the table's rows read:

| Column | Per chunk, 72 loads of 420,000 | Per page, same data | Per page, 240 loads of 23,000 |
|---|---|---|---|
| `call_id` | 0.604 | 0.029 | 0.058 |
| `session_id` | 0.561 | 0.021 | 0.043 |
| `callee_number` | 1.295 | 0.071 | 0.197 |
| `imei` | 5.146 | 0.218 | 0.732 |

Windows are 1 to 30 days and the tables hold 3 and 10 days, so the share of a window is somewhat higher. For `imei` on the small loads it is probably about 1% or more: with only 184,000 subscribers, a 1,024-row page holds 0.5% of them, and no filter can skip a page that holds the key.

Page filters open more chunks (8.5% against 5.1% for `imei`), because any of 64 pages can be a false positive. Bytes read still fell from 8.85 to 0.85 MB per query.

## Cost

| Bits per row | zstd Parquet | Base | Filters |
|---|---|---|---|
| 40 columns, loads of 23,000 | 419 | 359 | 93 |
| 250 columns, loads of 416,000 | 1,596 | 1,498 | 268 |

On the cluster with 72 loads, the live segments took 54.5 bytes per row for the base and its filters, 8.6 for the subscriber index and 0.2 for four rollups: 1.23 times Parquet's 51.6. With 240 small loads they took 55.1, 8.6 and 2.6: 1.26 times 52.4. Manifests are not included.

Columns are selected by their values alone, and the test errs toward building a filter: `service_host` gets one, although it is a category with a long tail.

## Against an index and a copy

`bin/microbenchmark LookupStudy 40 4000000` fetches all 40 columns of one subscriber (1.14 rows on average) from eight real segments. It ran on one core of a busy 32-core AMD EPYC. The base takes 43.0 bytes per row and 273 ns per row to encode; sorting is not included.

| Structure | Extra bytes per row | Extra encoding, ns/row | Pages read | Warm, µs | Cold: read calls, KiB, ms |
|---|---|---|---|---|---|
| Per-chunk filter (two runs, the cold figures from the second) | 2.0 | within noise | 107.3 | 98 to 143 | 119, 2,374, 16 |
| Per-page filter | 2.5 | about 40 | 3.8 | 77 | 123, 794, 13 |
| Thin index, with the page filter | 6.1 more | 24 more | 2.1 | 49 | 88, 589, 6.0 |
| Second copy | 45.8 | 315 | 1.0 | 28 | 76, 450, 5.6 |

The copy is 1.7 times as fast as the index warm and about equal cold, but it doubles the bytes, which the size limit of 1.4 times Parquet rules out. Filters alone come close on eight segments, but they probe every segment in the window: by extrapolation, 330,000 segments for 90 days of 80-million-row loads, where an index probes one page per part. Filters are therefore the automatic fallback, and a thin index serves the identifiers that are looked up often.
