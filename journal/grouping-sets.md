# ROLLUP, CUBE and GROUPING SETS

## Problem

BI tools ask for subtotals with `ROLLUP`, which was refused. Storage nodes, rollups and caches know one
grouping per scan.

## Options

| Option | Verdict |
|---|---|
| A `UNION ALL` of one aggregate per set | Always right for a repeatable input, but a cube of three keys scans eight times. Kept for aggregates that do not merge from final values, such as distinct counts and percentiles. |
| Repeat each row per set on the storage nodes | Not built. It multiplies the hashing by the number of sets, and no rollup or cached partial would match. |
| Group once by all keys, and merge on the broker | Right for `ROLLUP` and `CUBE`, whose largest set is part of the result anyway. For `GROUPING SETS ((subscriber), (tower))` it would build their product. |
| Group by each set that no other contains, and merge the rest from those | Chosen. It is one scan for any `ROLLUP` or `CUBE`, and never has more groups than the result. |

The plan uses existing operators. The groups are cross joined with one row per set, a `CASE` blanks the
keys that the set lacks, and a second aggregate merges them with the decomposition that already served
aggregates below joins. The set's number is a key, so repeated sets and real NULLs stay apart, and
`grouping()` is a lookup by that number.

## Traps

- An empty set has a row even for no input. The merge gets one extra row of NULL partials for it.
- Several scans of `WHERE random() < 0.5`, or of a `LIMIT`, would give totals that disagree with their
  details. Such an input is computed once on the broker.
- A constant key cannot be told from an equal literal after folding, so it was refused unless every
  set had it. [Key identities](group-key-identity.md) now allow a literal.
- The first differential run showed `0.00` for a group whose rows all had `0`. The cause is not here:
  a grouping by several keys interns each `numeric` key column by SQL equality.

## Not done

Variances and sketches have mergeable states, but plans pass only final values, so they scan once per set.
