# B3: a conjunct ran before its guard

Found by a model, as a tester. `WHERE EXISTS (…) AND 100 / samples > 1` and `HAVING count(*) > 1 AND 100 / samples > 1`
failed with 22012 for rows that the first conjunct excludes.

- **Cause.** Predicate pushdown moved the division into the scan, past a conjunct that stays on the broker. The manual had
  gained an exception for this instead of a fix.
- **Fix.** In `WHERE` and `HAVING`, a conjunct that can fail still prunes first. A value error before the first row
  repeats the query in the written order.
- **Failed attempt.** Never overtaking in `WHERE` broke a query of subqueries.sql whose later conjunct guards an earlier
  subquery, which PostgreSQL and the release both answer.
- **Undone.** Never overtaking above groupings and windows lost pruning and such later guards, and repeating without semi joins
  or join keys took quadratic time. A model found both while testing the fix.
- **Test.** `ConjunctOrderTest`. Two of its inputs failed during the work, and the case script failed before it. PostgreSQL
  raises these errors, so the test is not differential.
- **Cost.** A query with a real value error can run up to three times, and the repetition holds its result on the broker.

## Joins, `FROM` subqueries and correlated `EXISTS`

- **Fix.** The repetition now also applies over joins, groupings and windows. It holds back only a conjunct that divides by a column or parses text, and
  reads one input of the join. All others still prune and serve as keys, which avoids the quadratic time of the earlier attempt. The operand of a later
  `IN (SELECT ...)` and a `HAVING` conjunct after a subquery are repeated in order too.
- **Failed attempt.** 6c016a1 always kept a correlated `EXISTS` before later conditions, and was undone after a model, as a tester, saw `HAVING EXISTS`
  time out on 100,000 groups. Now only a repetition does that.
- **Test.** `ConjunctOrderTest` and `SessionSemanticsTest.subqueryGuardPrecedesCastInHaving`. Three of their inputs were expected failures.
- **Cost.** A query with such a conjunct has a fallback in its plan, so `INSERT … SELECT` passes its rows through the broker. That was not measured.
- **Open.** A guard in `ON` (`ConjunctOrderTest.joinConditionGuardsDivision`), a failing conjunct that reads several inputs and may be the key, and an
  error after the first row. A barrier above one join would keep `WHERE` from pruning; that was not built.
