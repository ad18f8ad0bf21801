# K2: floor(x / n) of a wide numeric

Found by a model, as a reviewer.

- **Symptom.** With `amount numeric(19,4)`, `floor(amount / 10)` raised XX000 as a value, and selected wrong rows as a filter.
- **Cause.** `FloorQuotient` took any dividend with at most 15 integer digits for a long. A column of over 18 digits is stored as text. Four rewrites share that matcher: the kernel, filter inversion, time grids and rollup coarsening.
- **Fix.** `matchCall` requires the LONG representation. The call keeps its DECIMAL result type, so that it is still a long key and a rollup can store it; the general kernel computes it.

## Stored rollups

My first guess was that no rollup could hold a wrong value, since evaluating the call always failed. Loads into such a rollup did fail, and so did 15 of 15 builds with an ordinary `FILTER`. But a build inverts the `FILTER`, and a bound beyond the range of a long gave an empty domain, which reads no column. `b457c9a` stored 0 instead of 100 for `count(*) FILTER (WHERE floor(amount / 10) >= 95000000000000)`. On that data directory the new build returned 100 from the table, and after `finalize-upgrade` from the rebuilt rollup. That check is not automated; `RollupSemanticsTest` covers the fingerprint.

| Option | Why not |
|---|---|
| Increment `FUNCTION_REVISION` | It needs a full stop of every cluster, and rebuilds every rollup that uses a float or a function. |
| Change only the fingerprint of such rollups | Catalog members are upgraded first. The new leader would rebuild on old storage nodes, and store the same wrong counts under the new fingerprint. |
| Bind the call in a form that old nodes do not match | Stored rollups would never match a query again, and the odd form would stay for ever. |
| **The fingerprint, and rebuild once the upgrade is final** | Chosen. New brokers stop reading the rollup at once. |

`CORRECTION_REVISION` is also in the keys of the shared cache, whose entries outlive the old brokers that stored them. A view that a new broker creates while old storage nodes still run is not covered; the documented restart order has brokers last.

## The rest of the kind

I read every rewrite that looks through a cast or at a type's digits: `Monotonicity`, `MonotonicFunction`, `FilterTranslator`, `EncodedPreimages`, `TextPreimages`, `TimeGrid`, `Coarsening`, `FixedPointForm`, `FixedPointGrouping`, `isBinaryCompatible`, the cast kernels and the join key filters. Each tests the kind or representation, or is safe by its digit limit.

`StorageFormDifferentialTest` applies each registered function, operator and cast to 23 forms of numbers and four of times, as a value, key, filter, `FILTER` and aggregate argument, with and without pruning, against PostgreSQL. By default it draws a sample of the pairs; `-Ddifferential.scale=12` runs all. Without the fix, nine of its queries failed.

The whole sweep found one more wrong answer, of another kind. `sqrt(1 - 1e-30)` at scale 30 lies 1e-61 below a tie, which 20 rounded guard digits made an exact tie, so the last digit was rounded up. It now truncates an integer square root. `power(x, 0.5)` still differs there in the 30th digit; PostgreSQL approximates that series too, so the sweep compares such functions within a tolerance.
