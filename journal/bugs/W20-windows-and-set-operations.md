# W20: infinite RANGE offsets, `ntile` with NULL, and chains of set operations

Found by a model, as a tester, by comparing with PostgreSQL 15.

| Symptom | Cause | Fix |
|---|---|---|
| An infinite key with an infinite `RANGE` offset had an empty frame. | The bound was infinity minus infinity. | That bound admits every number. |
| `16777217 EXCEPT 16777216 EXCEPT 1::real` was empty. | A chain was one node with one type. | The operands before the first floating-point or `timestamptz` one are combined first. |
| `ntile(x)` was NULL in a partition whose first `x` is NULL. | The argument was read from the first row only. | Tiles begin at the first row that has one. |

The queries are in rewrites.sql (`RewriteDifferentialTest`), with both float types, both directions, `INTERSECT` and `UNION ALL`.
Only the case script was seen to fail before the fix. There is no measurable cost.

`SELECT (SELECT x + 1) … GROUP BY (SELECT x + 1)` was refused with 42803, because each occurrence of a subquery bound to a
function of its own. In a `SELECT` with `GROUP BY` or `DISTINCT`, subqueries with equal syntax now bind to one expression, in every
clause. A volatile one is shared only between a whole output and an equal key. Two spellings of one subquery, such as `x` and `v.x`, match
since the fix of [N93](N93-equal-grouping-keys-merge.md). The tests are in `SubqueryGroupKeyTest`, and the case script passes.

A model, as a tester, then found that an unmatched subquery gave a wrong answer in `ROLLUP` if its columns were keys too: it was not NULL in
subtotals. Equal subqueries with a `WITH` did not match, because the parser counts references over the whole statement; they do now.
With several grouping sets, a subquery that occurs only in `GROUP BY` is refused with `0A000` if an ungrouped one has the same type and
outer columns. That also refuses some that do differ. Grouping by position works.
