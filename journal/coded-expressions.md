# Evaluating once per distinct input

## Problem

Only an expression of one column ran per dictionary entry. One more column, or `to_char`, meant 20 to
500 ns a row. Predicates that no domain described skipped nothing.

## Method

One storage node with four threads; 9.6M generated call records of 40 columns, one replica, warm page
cache, result caches off, no rollups. Figures are the CPU ns per table row of the broker and the node
without JIT threads, the least of two to four executions; about 1 ns is fixed cost. The 32-core EPYC had
a load average of 60 to 230. Answers were equal in all runs. "Before" is main at the start of this work,
so "after" includes other changes to aggregation.

The builds first ran alternately, three times. Learned rollups then answered the repeated queries (5 ns
for a regular expression), so those "after" figures were discarded. The three below ran one after
another with learning off, **not alternately**, and at a lower load than the "before" runs.

## Codes

| Query | Change | Before | After |
|---|---|---|---|
| Key `concat_ws` of two text columns | Combined codes | 216, 443, 218 | 7.8, 3.9, 2.6 |
| Two text columns compared | Same | 20, 24, 25 | 2.7, 1.8, 1.4 |
| `sum(CASE WHEN lower(a) = … THEN x ELSE y END)` | Coded operand | 37, 49, 48 | 16, 11, 11 |
| `CASE` bins and two more keys | One code per distinct result | 18, 21, 17 | 8.5, 9.3, 7.9 |
| Key `to_char(t, 'YYYY-MM-DD HH24')` | Time buckets | 454, 512, 463 | 5.8, 2.0, 1.7 |
| Time zone from a `CASE` | Coded operand; rows grouped by byte range | 109, 106, 107 | 42, 45, 38 |

An operand replaces its subexpression only if its whole dictionary evaluated without an error, so a
guard such as `CASE WHEN d <> 0` still holds. Runs have no codes of their own.

**Failed: widening integer ranges.** To evaluate a range once for many chunks, mappings used
`IntegerCoder`'s codes. Those keep their dictionary key while the offset changes per chunk, and the
cached mapping kept the first offset: wrong answers. The differential test missed it, because its lanes
each saw one chunk. `CodedExpressionTest` runs 30 chunks on one lane and fails with it. It had gained
nothing (10.4 against 10.5 ns), and 7886dbc removed it. A cached `CodedValues` must not hold state of a chunk.

## Skipping

| Query | Change | Before | After |
|---|---|---|---|
| `t::text LIKE '2026-10-01 07%'` | Evaluated per time bucket | 81, 87, 98 | 1.2, 1.4, 1.1 |
| `constant - t < interval` | Monotonic | 46, 51, 65 | 1.2, 1.4, 1.2 |
| `t + interval '1 month' > …` | Monotonic within each local day | 41, 41, 41 | 1.4, 1.6, 1.3 |
| `CASE … END = 'A'` | Expanded to domains | 9.3, 12, 12 | 1.6, 1.6, 1.3 |

`ColumnPredicate` evaluates any predicate of one column on a unit's value set, short range or time
buckets. A part gets a domain, which its segments, chunks and pages then use. A chunk gets only "all" or
"none", because a domain per chunk would make a task per chunk. One domain from the table's time bounds
was rejected without a trial: each load would change the cache keys of a periodic predicate.

`id::text = …`, `lower(city) = …` and `ILIKE` already ran at the fixed cost on this data, by dictionary.
Their gain is in bytes read, which `PruningHazardTest` asserts.
