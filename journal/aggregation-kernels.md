# Aggregating a chunk

With caches off, long-range and ad-hoc aggregates over a few hundred groups took half of the CPU of the reference mix, so the cost per row of filter, decode and aggregate decides the mix.

Later work is in [narrow-scans.md](narrow-scans.md).

Unless stated otherwise, figures are CPU nanoseconds per scanned row from `ScanStudy`: 6.3 million generated rows of 40 columns in a warm page cache, six scans and one merge, median of five rounds. The 32-vCPU EPYC machine was shared (load average 12 to 150), and the same code varied by up to 2x between runs. Columns marked "side by side" ran at the same time; only large differences mean anything elsewhere.

## Group IDs per row against slots per code

**A (commit `6f7982d`).** Each row's dictionary code is mapped to a query-wide group ID, and each aggregate makes its own pass, with a NULL test and an overflow check. Selected rows are listed, then gathered per column. I estimated 1.5 ns for a count and a sum, and measured 6.4.

A calibration loop showed why. One scalar pass costs 0.4 ns here, and 0.76 ns when four groups make consecutive rows wait for each other's stores. A had six such passes.

**B (commit `dfd669d`, kept).** A chunk is aggregated into arrays indexed by code, and only the used codes are mapped to groups. A chunk has at most 2^16 rows, so count and sum share one addition and cannot overflow. A code has up to eight slots that rows use in turn. With one group, the slots are SIMD lanes. Columns are read through the row bitmap with SIMD compression; that went in with B and was not measured apart, but it affects only the filtered shapes.

| Shape | A | B (side by side) |
|---|---|---|
| Count by 4 values | 3.18 | 0.87 |
| Count and sum by handset (thousands of values) | 6.36 | 4.77 |
| Two double aggregates, no groups | 5.30 | 2.78 |
| The same on a filtered half | 11.13 | 4.24 |
| Three aggregates by tower | 12.72 | 5.96 |
| Three aggregates by 5-minute bucket | 11.92 | 6.36 |
| Two integer sums, no groups | 3.44 | 3.44 |
| Count and sum of the dropped calls only | 2.50 | 2.86 |

The last two are bound by decoding.

## Later changes, each by itself

| Change | Before | After | Kept |
|---|---|---|---|
| A column with over a third NULLs gets its own pass over the other rows (doubles by region) | 9.45 | 6.05 | Yes |
| Top-N bound on the second sort key too, when the first has many ties | 19.0 | 1.64 | Yes |
| Loading slots, offsets and bytes of 128 strings in separate loops before probing (60,000 text groups) | 37.5 | 33.2 | Yes; within noise |
| Time bucket by integer multiplication instead of doubles | 6.61 | 6.80 | Yes, as its exactness is easier to prove; no gain |
| Branch-free NULL handling in the general accumulators (side by side) | 56.4 | 54.7 | No |

The ties were found by timing each query of the mix on a cluster: one top-50 took 935 ms where its neighbours took 13.

Keeping a decoded dictionary across the chunks that share it went to the cluster together with larger G1 regions, so its own gain is known only from the profile: decoding fell from about 30% to 11% of the samples, and a grouping by host name over 71 million rows from 6.7 to 3.7 s.

## Dividing rows before decoding them

Decoding took three times as long as aggregating. Commit 59f865b reads a sparse column from its exceptions alone, skips the key column for rows of one key, keeps the slots from chunk to chunk, and runs `LIKE` on pattern-encoded strings without decoding them. These four were not measured apart. Commit 07d80cf turns the minimum or maximum so far into a filter, which page synopses mostly answer. Commit 7d3ad90 converts a sparse column's positions once per chunk; the last column has that and all later work.

The four builds ran side by side, at a load average of about 40.

| Shape | Before | 59f865b | 07d80cf | a0238c7 |
|---|---|---|---|---|
| Two double aggregates on a filtered half | 2.90 | 1.07 | 1.07 | 0.82 |
| Sparse doubles by region | 5.45 | 1.15 | 1.10 | 0.90 |
| Average by a mostly NULL key | 3.39 | 1.24 | 1.45 | 1.15 |
| Minimum and maximum by OS version | 4.77 | 2.85 | 2.19 | 1.82 |
| Count by 4 values | 0.76 | 0.47 | 0.45 | 0.46 |
| Count and sum by handset | 3.41 | 2.85 | 2.85 | 2.69 |
| Two keys | 4.16 | 2.89 | 2.19 | 2.41 |
| `LIKE` on session IDs | 18.2 | 3.74 | 2.96 | 3.17 |
| Three aggregates by 5-minute bucket | 4.50 | 5.15 | 3.64 | 5.27 |
| Two integer sums, no groups | 2.19 | **2.60** | **2.68** | **2.99** |
| Three aggregates by tower | 4.06 | **5.67** | **5.00** | **5.78** |

The last two shapes lost, and the cause was not isolated. Three quarters of the sums' time is decoding: patched values, then dictionary look-ups. In the grouping by tower, a third goes to assigning groups row by row, outside the slots.

07d80cf gave wrong answers until 445737b: the group IDs that bound an extreme were in a buffer that the first aggregate's pass overwrote.

## Tried only as loops

For compensated double sums, in ns per row on cached data: scalar two-sum into slots 1.15; values split beforehand into two plain sums 0.9; one masked SIMD pass per group 0.2 for each group. The split saves little and loses accuracy in groups of small values. Masked passes win only below five groups. Neither was built.

## Wrong guesses

- The first profiles blamed trivial SIMD loops such as `zeroNulls`. Samples of the scalar loop inlined after a Vector API call appear to be attributed to that call.
- Process CPU time included 25 to 50% JIT compilation for the first 20 s. The study now warms up for 40 s and leaves out the compiler threads.
- I took the fifth of scan time spent copying pages from the mapping for latency that prefetching would hide. Touching ahead made scans slower: it is memory bandwidth.

## Distance from the ceilings

`ScanBenchmark` through the executor on one core, beside bare loops over 16-bit off-heap arrays run at the same time (load average 76), in billion rows per second:

| | Engine, mean (range of 12) | Bare loop then | Bare loop on the idle machine |
|---|---|---|---|
| Range filter | 2.3 (1.8 to 3.5) | 2.5 to 3.1 | 7.4 |
| Count and sum over 2,048 groups | 0.33 (0.27 to 0.46) | 0.52 to 0.67 | 1.2 |

An earlier pair of runs gave 1.6 against 1.7 to 3.0, and 0.35 against 0.8 to 1.0. The engine reads 11 bits per value where the bare loops read 16.

In the grouped sum, the addition loop is 22% of the samples, copying and unpacking 32%, and folding each chunk's 2,048 slots into the query's groups about 28%. Reusing the map from integer codes to groups across chunks removes half of the folding by that profile, but side by side only the best iteration improved (2.71 to 2.19 ns) and not the mean (3.06 and 3.03). The next step would be to fold once per segment, which needs a wider count in the packed sum.

Copying packed values in batches of 2 KiB instead of 8, so that the hardware prefetcher overlaps the next copy with the comparison, was tried and dropped. In eight side-by-side pairs on a busy machine the range filter took 0.19 to 0.30 ns a row with it and 0.15 to 0.34 without.

JMH reported 9 to 12 ns a row for a comparison that takes 0.8, and a random read of 2.6 µs that takes 0.25. Single iterations were up to 70 times slower than their neighbours. With a heap of fixed size, touched beforehand, those outliers were gone, so they were probably the virtual machine's page faults on a growing heap.

At dc06606, with the slots kept from chunk to chunk, an idle machine gave 3.7 to 3.9 billion rows a second for the filter and 0.54 to 0.58 for the grouped sum: 50 to 53% and 45 to 48% of the ceilings. The grouped sum had reached 0.63 to 0.81 in five of six runs on the shared machine, so the miss was found too late to work on it.
