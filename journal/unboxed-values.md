# NUMERIC, intervals and text without an object per row

## Problem

Division and wide products allocated `BigDecimal`s per row, about ten times the cost of the same query in
double precision. The target is two times. The method and its limits are in [coded-expressions.md](coded-expressions.md).

## Design

`ObjectVector` can hold primitive arrays and boxes them on demand. A new vector class would have changed
every consumer. Kernels try 64 bits, then 128, then `BigDecimal`.

| Query | Change | Before | After |
|---|---|---|---|
| `sum(price * n * 1.2345)` | 64 bits; 128-bit sums | 215, 222, 231 | 18, 17, 16 |
| The same in doubles | A loop per operator | 19, 20, 22 | 11, 11, 12 |
| `price / (n + 1) > 0.001` | SIMD division; compared in doubles first | 178, 214, 215 | 37, 35, 33 |
| The same in doubles | A loop per operator | 21, 26, 24 | 22, 19, 20 |
| `avg(price / nullif(n, 0))` | SIMD division; 128-bit sums | 242, 239, 235 | 50, 45, 41 |
| The same in doubles | A loop per operator | 21, 21, 21 | 11, 11, 10 |
| `avg(extract(epoch FROM a - b))` | Intervals as longs | 95, 101, 107 | 17, 15, 11 |

Products (1.5x) and the filter (1.8x) meet the target. **The average of quotients misses it, at 4x.** The
likely cause, not profiled, is the scalar 128-bit sum: quotients differ in scale from row to row.

## Division

| Attempt | Result |
|---|---|
| a554296: one scalar routine with three integer divisions | 83 ns a row for the filter above |
| ef3f6c8: scalar loops, estimated in doubles and corrected modulo 2^64 | 78 ns; the kernel alone 32 |
| 853be80: the same in SIMD lanes | The kernel alone 13 with AVX-512, and 21 with AVX2 |

These are single runs. A cast and a division of doubles take 3.3 ns in the same loop, which is the
practical floor. The second attempt guessed that the latency of integer division was the limit. It was
not; the instruction count probably was. The SIMD version still has two scalar passes of table lookups.

## Text

| Query | Change | Before | After |
|---|---|---|---|
| `to_char` with milliseconds | Date parts once per day | 724, 650, 721 | 120, 125, 112 |
| `ltrim` | On bytes | 109, 111, 122 | 60, 61, 50 |
| `~ 'a[0-9]+ce'` | Literal prefilter on encoded data | 32, 36, 38 | 12, 12, 8.8 |
| `regexp_replace` with a group | No scan for items of fixed length; bytes out | 759, 957, 867 | 225, 236, 201 |
| `substring(… FROM pattern)` | One matcher per batch | 390, 497, 481 | 317, 327, 324 |
| Concatenation | Word copies: **no gain** | 66, 75, 71 | 72, 80, 72 |
| `coalesce` of text | One copy: **no gain** | 79, 77, 103 | 82, 87, 78 |

Copying with 16-byte vectors took concatenation alone from 28 to 23 ns. It was dropped, because the command
line client loads `ByteWords`'s package without the Vector API.

## Still slow

Single runs, ns per row: NUMERIC grouping keys (160 to 280), unanchored regular expression functions (about
300), `age` (100) and `div` (45). `min` and `max` of a NUMERIC box every value.

## Limits in SIMD lanes

In the profile of two averages of quotients, the scalar loop of `divideRows` took 43% and the sums 14%. That loop tested five limits per row, and a NULL divisor failed them, which is an unpredictable branch.
The tests are now a vector pass. With 30% NULLs, the kernel alone went from 16, 22 and 20 ns a row to 13, 12 and 12, alternately on a busy machine. Without reused arrays, allocation hid the difference.

The whole query [gained only 1.1 times](either-column-lookups.md#measurements). Before the change it cost 4.2 times the same average in doubles, which is how the peers divide, so **that gap remains**.
PostgreSQL rounds each quotient at a scale of its own, so a sum cannot be divided once. A kernel for constant divisors, and sums without a branch for NULL, were not tried.
