# Inverting functions in filters

## Problem

Synopses describe columns, but analysts filter on `start_time::date = '2027-01-05'`,
`date_trunc('week', start_time) >= ...` or `duration / 60 > 5`. Comparisons across types add casts that
nobody wrote. Each must become a range of the column, and it must be exact: only an exact range lets
the pruner answer ALL, which synopsis-only answers, rollups and the partial-aggregate cache depend on.

## Options

| Option | Assessment |
|---|---|
| A handwritten inverse per function | Not built. Every rounding mode, sign and zone rule would be written twice, and any disagreement between the two is a wrong answer. |
| A loose range, conjoined with the original predicate | Safe, but never gives ALL. Used only for a `LIKE` pattern that has more than a prefix. |
| Binary search over the function's own kernel | Chosen. The only knowledge per function is its direction, one line in `Monotonicity`. |

A bound costs up to 64 single-row evaluations. `FilterTranslationBenchmark` on `time::date = constant`,
in wall time on a 32-core EPYC with a load average near 60, five iterations:

| Session zone | Best | Mean | Worst |
|---|---|---|---|
| UTC | 8 µs | 15 µs | 32 µs |
| America/New_York, on the day of a transition | 23 µs | 32 µs | 58 µs |

Comparisons of a bare column, and casts that only widen, need no search. The cost grows with an `IN`
list, so above 1,000 ranges a wrapped column stays a residual predicate.

## What is not monotonic

- Local time goes backward when daylight saving time ends. In St. John's until 2011 even the date did,
  since clocks changed at 00:01. The preimage of one local range can thus be two ranges of instants.
  Such a function is monotonic between transitions and across any three days, so the search finds one
  crossing and then searches each piece within three days of it.
- `time + interval '1 month'` maps January 30 at 23:00 after January 31 at 01:00.
- A `numeric` quotient has a scale that depends on the value, so rounding can reorder dividends of 16
  or more digits.
- Functions of floating-point columns are left alone because of NaN and underflow errors.

Rows for which an operand overflows are left to the evaluator; see [W12](bugs/W12-overflow-in-inverted-filters.md).

## Rollup buckets

`TimeBucket.cover` uses the same functions: the usable keys are the complement of the image of the
excluded times, and the times they cover are the preimage of those keys.

Whether one bucket is a coarsening of another depends on the data. Days in New York consist of whole
UTC hours only since 1883; before that the offset was -4:56:02. A rule that had to hold for all time
would never let a session outside UTC use an hourly UTC rollup, so `TimeGrid` checks only the offsets
and transitions within the table's time range.
