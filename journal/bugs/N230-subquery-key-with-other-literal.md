# N230: a subquery key with a differently written literal is not NULL in subtotals

Found by a model, while fixing [N93](N93-equal-grouping-keys-merge.md). Fixed.

- **Symptom.** With `GROUP BY x, ROLLUP ((SELECT x + 1))` and that key in the select list, `ORDER BY (SELECT x + '1')` sorts subtotals by the value. PostgreSQL sorts them as NULL.
- **Cause.** Subqueries are compared by their syntax with resolved names. PostgreSQL compares them after it has coerced literals.
- **Attempt.** Ignoring the types of literals fixes uncorrelated subqueries, whose values are compared too. It is unsafe for correlated ones, since `x / 2` and `x / 2::float8` differ. Comparing bound plans was rejected because they omit nested subqueries, CTEs and limits.
- **Fix.** The checking pass records the type to which each literal is coerced, and `CanonicalSyntax` compares the typed constants. Subqueries that differ only in casts are refused, because the syntax does not show whether the other has the cast implicitly.
- **Trap.** A factory with a literal listener had its own flag for having read the current time, which decides caching. The flag is now shared.
- **Tests.** `SubqueryGroupKeyTest.sortKeyWithQuotedLiteralIsNullInSubtotals`, an expected failure until this fix, and `group-keys.sql`.
