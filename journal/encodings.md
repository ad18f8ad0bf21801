# Column encodings

The base layout may take at most 1.1 times the bytes of zstd Parquet. A lookup must read one row without decompressing a block, filters must run near memory bandwidth, and a load has about 15 ns per value for encoding.

Timings are from one core of a 32-core AMD EPYC (AVX-512) that was busy with other work, at load averages from 7 to over 60. Single runs varied by up to 2x, so small differences count only where both variants ran alternately. Sizes are exact. Unless stated otherwise, the program is `bin/microbenchmark EncodingStudy COLUMNS 416000`.

## One order-preserving code per row

Every type maps to integer codes in value order, with NULL as the last code. Four integer encodings and one set of kernels then serve filters, page bounds and grouping for all types. This has two costs, neither measured against an alternative:

- Decimal doubles have no exception list, unlike ALP. One NaN sends the whole chunk to a dictionary or to IEEE 754 bits.
- A NULL code adds a bit when the values already fill a power of two.

| Bits per row | zstd Parquet | First version (7654c79) | Now |
|---|---|---|---|
| 40 columns | 413 | 335 (0.81x) | 346 (0.84x) |
| 250 columns | 1,596 | 1,427 (0.89x) | 1,498 (0.94x) |
| 40 columns, loads of 23,000 rows | 419 | not measured | 359 (0.85x) |

The expectation was that size would be the hard target, because nothing here is entropy-coded. That was wrong. Skewed categories do lose (`handset_model`: 12.9 bits against 11.1), but the sort order (`tower_id`: 2.0 against 18.9), the common divisor (`start_time`: 22.1 against 37.5) and text patterns (`callee_number`: 27.1 against 40.4) gain more. The Parquet files are in arrival order; sorted ones would be smaller.

## Spending the spare bytes on speed

The first version patched whenever that saved 10%. Since df303a0 patching must also save one bit per row, which accounts for the growth above. The kernels changed in the same commit, so the last row shows their share.

| Column | Bits, before and after | Decode ns/row | Filter ns/row |
|---|---|---|---|
| `setup_time_ms`, patched to packed | 10.3, 12.0 | 0.36, 0.18 | 0.23, 0.13 |
| `access_point_name`, patched to packed | 1.8, 3.0 | 0.77, 0.10 | 0.28, 0.11 |
| `handset_vendor`, packed in both | 4.0, 4.0 | 0.15, 0.11 | 0.18, 0.11 |

With patching penalized, the 2% boolean `dropped` fell to run lengths and filtered at 0.25 to 0.83 ns/row, against 0.08 for a packed bit. Runs got a penalty too.

## Filter kernels

A 1-bit column took 80 ns per page with almost no kernel work, so the fixed cost per page dominated narrow columns. For the 2-bit `network_type`, in ns/row: 0.18 at first, 0.10 with 16-bit lanes and hoisted tables, 0.06 with one call per run of pages.

Kernels read a copy of the mapped bytes (see segment-integrity.md), so copying and computing alternate. The guess was that this wastes bandwidth and that touching memory ahead would recover it. Medians of 15 interleaved runs over 100 million 16-bit rows:

| Variant | Filter ns/row |
|---|---|
| A bare kernel directly on the mapping, with no bitmap | 0.341 |
| **Copy, then kernel** | 0.356 |
| Touch one byte per 4 KiB of the next 64 KiB | 0.379 |
| Touch every cache line of the next 16 KiB | 0.399 |
| Touch one byte per 256 of the next 16 KiB | 0.527 |
| Touch one byte per 256, 8 KiB ahead | 0.609 |

The copy costs 4% at the 6 GB/s that the busy machine gave one core, and every form of touching made the filter slower. Whether the copy costs more at an idle machine's bandwidth was not measured.

`LIKE` on a dictionary selects hundreds of scattered codes. A bit table probed with 64-bit codes took 1.70 to 1.88 ns/row; a byte table probed with 32-bit codes takes 0.57 to 0.61 (58b085c, three alternating runs).

## Shared text dictionaries

Adjacent chunks share a dictionary, which is then sorted, stored and matched against `LIKE` once. At first a chunk could add at most half of its values as new entries, which excluded the long Zipf tail of `service_host`. Allowing three quarters took that column from 8.95 to 7.35 bits per row.

## Encoding speed

The first version took 11.6 ns per value on 250 columns, statistics and filters included. Most of those columns are sparse, yet every pass ran over all rows. Removing NULLs first, with SIMD lists of exceptions and runs, took `drop_cause` (2% not NULL) from 8.4 to 0.8 ns per row. The mean is now 6.6 ns. Text identifiers remain the slowest, at 43 to 78 ns for a phone number and 178 ns for a UUID: the alphabet, the words and the filter key each take a scalar pass over the bytes.

One profile was misleading. It gave 16% of encoding to a min/max kernel that takes 0.085 ns per value in isolation. With inlining of the kernels disabled the share was 4%, so profile Vector API code with `-XX:CompileCommand=dontinline`.
