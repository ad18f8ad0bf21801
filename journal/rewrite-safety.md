# When a plan may be rewritten

## Problem

Reading the optimizer turned up rewrites that were right only for well-behaved functions:

| Rewrite | Assumed | Counterexample |
|---|---|---|
| Aggregate below a join; rollup keys | Equal values are interchangeable | `date + '1 month'` and `date + '30 days'`; `atan2(-0, -1)`; `1.0::text` |
| Aggregate below a join | A subexpression may run on every row | `CASE WHEN n > 0 AND tag = 'a' THEN total / n END` |
| Aggregate below a join or union | A key may run once per group | `GROUP BY random()` |
| `CASE x WHEN`, `BETWEEN`, `IN`, `ALL`, windows, CTE inlining | An operand may be copied | `random()` |
| Hash join | Both keys have the probe's width | `5 = 4294967301` |
| Rollup matching | A key may replace any equal expression | A constant key replaced an item of `IN` |

The random tests had missed them for two reasons. Their joins compared like-typed columns. And they
had been taught to hide known differences: `key` columns ignore -0 and scale, and every numeric
conditional was wrapped in `round(..., 4)`.

## Function properties

`FunctionProperties` says per call whether it can fail and whether it distinguishes equal values. They are predicates, because `+` cannot fail on DECIMAL but can on
integers. An undeclared function allows no rewrite, so a new function is safe. Volatility is a field of
`BrokerFunction`, since no function that storage nodes run is volatile.

One rule covers equal values: a call needs its exact arguments if it distinguishes equal values, or
if its own result must be exact. Grouping keys and join keys need not be exact. The aggregate
pushdown, the rollup matcher and the pushdown of predicates below groups and windows all use it.

Options for expressions that can fail:

| Option | Verdict |
|---|---|
| Never group by them below a join | Rejected: `sum(a * b)` over a star join would stream through the broker. |
| Group by them only if every row would evaluate them anyway | The first choice (`bb045a8` has it). That holds for left joins, and for inner joins on one key whose values filter the scan. Otherwise a key was replaced by its arguments, and an aggregate was not split. |
| Group first, and rerun unsplit after a data error | Rejected at first, because `EXPLAIN` shows one of two plans and an error costs two scans. Chosen after the measurement in [answer-review.md](answer-review.md). |

The upper aggregate reads all its input before it returns a row, so no row is sent twice. If the split
plan raises no error, its answer is that of the unsplit plan.
`date_trunc`, `date_bin`, `extract` and `timezone` are declared not to fail, although they can within
one unit of the ends of the timestamp range. Grouping by the raw time instead would defeat the split.

## One evaluation

The parser marks shorthand with the operands that it repeats. The binder binds each once, and wraps a
volatile one in a let-call that the broker evaluates as an extra column. Other operands are still
copied, so they prune as before. Sharing the bound expression also matters when it is not volatile
itself: `sum(random()) BETWEEN ...` made two aggregates.

PostgreSQL evaluates the operand of `BETWEEN` twice. Nobody can rely on that, so we evaluate it once.

Making volatile calls equal, as PostgreSQL does, would have merged `sum(random()), sum(random())`.
They stay unequal, and `GROUP BY`, `ORDER BY` and windows compare them with `areEquivalent`.

## Wrong guesses

- An inner `USING` join returns the side that needs no conversion, so I expected `5.00` for an integer
  joined to `numeric(6,2)`. The stateful test showed `5`: PostgreSQL counts dropping the type modifier
  as a conversion.
- I expected `RANGE` frames to be settled. A `bigint` key near its limit overflowed its bound.
