# N230: a subquery key with a differently written literal is not NULL in subtotals

Found by a model, while fixing [N93](N93-equal-grouping-keys-merge.md). Open.

- **Symptom.** With `GROUP BY x, ROLLUP ((SELECT x + 1))` and that key in the select list, `ORDER BY (SELECT x + '1')` sorts subtotals by the value. PostgreSQL sorts them as NULL.
- **Cause.** Subqueries are compared by their syntax with resolved names. PostgreSQL compares them after it has coerced literals.
- **Attempt.** Ignoring the types of literals fixes uncorrelated subqueries, whose values are compared too. It is unsafe for correlated ones, since `x / 2` and `x / 2::float8` differ. Comparing bound plans was rejected because they omit nested subqueries, CTEs and limits.
- **Test.** `SubqueryGroupKeyTest.sortKeyWithQuotedLiteralIsNullInSubtotals`, an expected failure.
