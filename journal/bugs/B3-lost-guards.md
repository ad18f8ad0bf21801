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
- **Open.** Guards over a join or a `FROM` subquery (two tests of that class are expected to fail), and an
  error after the first row. Keeping such conjuncts above the join would stop `date_trunc` and arithmetic from pruning; that was not built.

**Also open, not attempted.** A tester showed that a correlated `EXISTS` does not guard a later `IN (SELECT ...)` operand, or a
`HAVING` conjunct on a group key. The expected failure is `SessionSemanticsTest.subqueryGuardPrecedesCastInHaving`.

**Failed attempt for correlated `EXISTS`.** 6c016a1 kept it before later conditions in `HAVING` and subqueries. It was undone after a
model, as a tester, saw `HAVING EXISTS` time out on 100,000 groups. That was not compared with the earlier build.
