# Scanning in narrow lanes

Later work is in [dense-days.md](dense-days.md).

## Problem

Month-long aggregates with small keys cost 3 to 7 ns a row, and computed keys up to 55. The goals were
2 to 3 times less CPU on random shapes, and a query 4 times cheaper behind a filter that keeps 1% of the rows.
**Both were missed:** the results are 1.4 and 2.1 times. Computed keys gained far more.

## Method

`bench shapes` draws the suites `random`, `derived`, `unfiltered` and `selective` from all columns. A storage node's scan
requests for them were recorded once, and replayed through `ScanExecutor` on one thread in two JVMs,
e02036e and this build, alternating per query. So the figures leave out planning, RPC, garbage collection and JIT compilation.
The table has 40.2 million rows of 40 columns, one replica, in a warm page cache; the chunks of its largest segment have about 33,000 rows.
The 32-vCPU Xeon (AVX-512) had a load average of 35 to 70, and one query varied by 25% between runs.

Tuning used query seed 1. The results are for seed 2, of which eight shapes were timed once by mistake during tuning.
Every answer was bit for bit that of e02036e, floating-point sums included.

| Suite, CPU ms in three runs | e02036e | Now | Ratio of sums | Geometric mean | Copy roofline |
|---|---|---|---|---|---|
| `random`, 48 shapes | 4,166; 4,433; 4,315 | 3,066; 3,221; 3,049 | 1.39 | 1.29 | 585 |
| `derived`, 20 | 4,966; 4,895; 4,505 | 1,524; 1,537; 1,487 | 3.23 | 1.69 | 248 |
| `unfiltered`, 8 | 2,276; 2,075; 2,387 | 1,375; 1,381; 1,526 | 1.60 | 1.57 | 132 |
| `selective`, the same 8 | 1,135; 1,248; 1,266 | 661; 687; 704 | 1.78 | 1.72 | 197 |

Shapes whose filters keep a few rows per chunk gained nothing: 16 of them took 0.86 to 1.08 times as long.
One threshold changed after the table's runs, because of such shapes of seed 2. With `-XX:UseAVX=2`, one run of seed 1 gave 1.54, 1.61 and 2.35 for
`random`, `unfiltered` and `selective`. Recorded scans of the mixes, with caches off, gained 1.3 times in `reference.long_range` and `wide.long`,
1.1 in `drill-down.long` and `reference.ad_hoc`, and 1.03 to 1.18 in lookups, searches and dashboards.
Through `bench shapes` at scale factor 0.5, with the other query changes since e02036e, SSB was unchanged: 0.99 times after 8 warm-up
passes and 1.05 after 50, with single queries from 0.76 to 1.47. Five TPC-H scans gave 1.11. Neither was profiled. Loads and 250 columns were not timed.

## Each change

Each mechanism was switched off by itself in one JVM, on seed 1. The figures are the CPU time without it over that with it, from two runs; 1.03 is within the noise.

| Mechanism | `random` | `unfiltered` | `selective` |
|---|---|---|---|
| Arguments are 32-bit offsets (`KeyRange`), and bounds come from the chunk. The next two need this. | 1.16 | 1.33 | 1.03 |
| Up to 20 key codes: masked SIMD passes that count and sum four codes each | 1.04 | 1.14 | 0.99 |
| Decimal doubles are summed as two integers in one word (`DecimalSums`) | 1.11 | 1.24 | 1.01 |
| Sparse selections share one list of rows, which each encoding looks up in batches | 1.14 | 1.01 | 3.01 |
| Later passes select from recorded key codes | 1.03 | 1.02 | 0.99 |
| A pass without inputs only marks the codes that occur | 1.03 | 1.02 | 1.01 |
| Dictionaries apply to runs and exceptions before these are expanded (`CodeMapper`) | 1.01 | 1.02 | 1.00 |

The 3.01 overstates the gain, because e02036e also read the sparsest ranges by random access.
Verified windows (`VerifiedRange`) were not measured apart. They replace a second copy and repeated checksums, and cost a reading thread 512 KiB.
Compressing lanes with AVX2 raised its `unfiltered` ratio from 1.31 to 1.61.

| Key, ns per row, one run | Before | After | Mechanism |
|---|---|---|---|
| `CASE` on a timestamp, and region | 44 | 1.1 | `BranchCodes`: filters on encoded data, or synopses |
| `CASE` on three columns | 35 | 1.6 | The same |
| Bins of two doubles with four decimals | 55 | 5.4 | `WidenedCodes` for decimals and NULLs |
| Bins of full-precision doubles | 19 | 3.7 | `BinCodes` |
| The hour in a joined time zone | 45 | 3.0 | `TimeOperands` |
| A joined column of few values, and the day | 6.4 | 2.4 | The join key's codes are mapped once per scan |
| Joined columns of thousands of values | 10; 6.5; 5.0 | 6.8; 4.2; 5.0 | The same. Scalar additions dominate. |

## Summing doubles as integers

A decimal double is `key / 10^scale`, rounded. Summing only the keys would be cheapest, but the result
would differ from the sum of the stored doubles, by 2^-24 for `real`, and so depend on the access path.
The rounding error times `10^scale` is a small multiple of a power of two, and one fused multiply-add gives it exactly.
Keys and these residuals are both summed as integers, so the total is exact.

## Rooflines

Loops over one cached block, in ns per row: the best and the median of 15 runs.

| Kernel | Best | Median | Limit |
|---|---|---|---|
| Copy and verify 4 KiB from memory, per byte | 0.15 | | A plain copy takes 0.10, and CRC32C in the cache 0.023 |
| Unpack 12 bits to ints | 0.10 | 0.14 | 0.04: two cycles for an unaligned 64-byte store |
| Unpack and select | 0.14 | 0.21 | 0.09: four cycles on the shuffle port |
| Range filter | 0.05 | 0.07 | |
| Masked sum of four codes | 0.10 | 0.12 | 0.09: eight operations on two ports |
| Scalar count by slot | 0.35 | 0.61 | One cycle, 0.35 |
| Scalar count and sum by slot | 0.70 | 1.24 | The same |
| Residuals of decimals | 0.22 | 0.29 | |

The limits are estimates from instruction counts at the measured 2.9 GHz. Scalar loops lose most to the other hardware thread of a busy core.

**Copying and verifying now take 19% of `random` and `unfiltered`, and 30% of `selective`.** A buffer pool would save only part of that, since the bytes still come from memory.
With 1% of the rows at random positions, every 4 KiB block of a narrow column has one, so the filter saves no verification.
The rest of the profile is flat: no kernel has over 7%. A ratio of 4 would need the other work of `selective` to fall from 480 ms to 150.

## What failed

- **Narrow arguments alone gained 1.1 times.** I had estimated 1.5 from cycle counts on an idle core.
- **Keys and residuals in two scalar passes** took as much of the profile as the compensated sum. Packing both into one word fixed that.
- **Extremes as offsets per chunk** restarted every slot in each chunk, so the branch was unpredictable: 3,000 groups took 1.7 times as long as before. The slots now keep keys across chunks.
- **Setting bits in memory** to turn a list of positions into a bitmap took 11% of `selective`, against 5% through an array of flags.
- **A rank search per looked-up row** took about 16 ns, by the profile. Ranks of whole words are faster above one row in 512.
- **Filtering by lookup below one row in 64** made shapes with three selective filters up to 20% slower. It now starts at one in 256.
- **Hiding memory latency.** Touching later pages first, or copying several blocks in turn, gained under 8%, and usually lost. One copy of 16 blocks gained 10% of the copy, and was not built.
- **No measurable effect:** the Vector API without bounds checks, `FreqInlineSize=325`, masked passes up to 32 codes, a ring of 256 KiB, and widening offsets before the scalar addition.

Not built: 8 and 16-bit lanes for aggregates. They need VBMI2 to compress, and such sums overflow after a few rows.
Also not built: summing one group inside the decoders, and packing two integer columns into one word.
