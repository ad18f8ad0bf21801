# Matching aggregates to rollups by meaning

## Problem

A rollup answered an aggregate only if it stored the same argument and filter. BI tools spell one drop rate as
`count(*) FILTER (WHERE p)`, `sum(CASE WHEN p THEN 1 ELSE 0 END)` or `avg(p::int)`, and each spelling scanned the base layout.

## Design

| Option | Verdict |
|---|---|
| Rewrite queries and view definitions into one form, and match by equality | Stored rollups keep their old form, so the matcher must understand it anyway. A view that stored only the filtered count would also lose the row count that a query without keys needs. |
| **Describe what each stored column holds, and compute a query's states from those** | Chosen. It changes no format or message, and the states are exact, so they merge with those of the base layout and can feed a coarser rollup. |
| Give a sum the count 1, since only "no rows" matters to it | A coarser rollup would store that count, and later serve a wrong average. |

`ValueBranch` splits an argument into disjoint branches, and `StateMeaning` names a stored column's rows by their `Filter`. The
translator of predicates already makes `x > 5`, `6 <= x` and `NOT x <= 5` one domain, so no second normalizer was needed.
A stored state matches if its rows, intersected with the query's conditions on keys, are the query's rows.

- Counts are subtracted to a depth of two, which gives `ELSE` branches, `NOT p` and `x IS NULL`.
- Sums of several branches are added only for 32-bit values. The low words of wider sums could overflow.
- A condition on the keys that can fail is refused after a condition on other columns, which may be its guard.
- `sum(p::int)` needs `count(p)`, like the average: it is NULL where every `p` is.

One form is applied to every query. On 40M rows and 4 busy cores, grouped by a small key, `sum(CASE WHEN p THEN 1 ELSE 0 END)` took 0.11 to
0.15 CPU s and the filtered count 0.05 to 0.09. Grouped by city, they took 0.12 to 0.16 and 0.09 to 0.16. `sum(p::int)` took 0.09 to 0.11 and would
need two counts, so it stays.

## Keys

Nine queries in the forms of the tuning templates ran against declared rollups. Joined attributes, coarser buckets, subtotals, histograms and distinct
sets matched already. A key in epoch seconds, as Grafana writes it, and `substr(x, 1, n)` gave nothing coarser; they now do. A declared key `x / 10` still
does not answer `x < 60`: its bins are not even around 0.

## Constants of time, and NUMERIC states

A key such as `CASE WHEN t >= '2026-10-12 09:41' THEN 'this' ELSE 'last' END` matched no rollup, and each new constant was a new template. It is constant
in all buckets but one. `TimeSteps` finds the steps of a monotonic function of time; whole buckets within a step come from the rollup, and the others from finer
rollups or the base layout. Steps under four hours are refused, since the base layout cannot skip so little.

A NUMERIC state is stored as text, which keeps its scale and needs no new encoding. A fixed-width integer would need a bound on the scale of a quotient.

| CPU ms for 14 days of 40M rows, learned, uncached, single runs on 4 busy cores | Before | After |
|---|---|---|
| A period as the key | 28 to 36 | 2.1 |
| Sums of `CASE`s by period | 118 to 126 | 19.7 |
| Two windows joined by `OR` | 4.7 | 1.1 |
| `date_bin` with an unaligned origin | 21 to 42 | 6.8 |
| `sum(x / 60.0)` | 202 to 323 | 2.8 |
| Ratios of NUMERIC sums | 838 to 893 | 5.3 |

Local time in a joined zone matches a declared rollup, but at this density none was worth learning. `floor(extract(epoch FROM constant - t) / 86400)` still matches nothing.

## Wrong guesses

The seeded spellings found three missed matches and no wrong answer. The domain of `NOT (p = false)` is every number but 0, and had to be cut to the
booleans. `(a AND b) IS NOT NULL` stayed a residual in each spelling, until it became `p OR NOT p`. And `100.0 * x` was not known to be NULL only with `x`.

## The sum of a floating-point key

It cannot be derived. The sum is -0 only if every value is, and one stored row stands for both zeros. Keeping them apart needs a mark on the rollup,
because earlier releases merge them. A view that stores `sum(x)` answers it.
