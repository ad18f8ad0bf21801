# N231: a key that folds to another key is not NULL inside an expression

Found by a model, by comparing generated queries with PostgreSQL 15. Fixed.

- **Symptom.** With `GROUP BY x, ROLLUP (CASE WHEN true THEN x END)`, that `CASE` is NULL in subtotals as an output, but `CASE ... END IS NULL` is false.
- **Cause.** The `CASE` folds to `x`, and the fix of [N93](N93-equal-grouping-keys-merge.md) tags it only as a whole output or key.
- **Attempt.** Tagging it everywhere was undone, because three generated queries that had agreed with PostgreSQL 15 no longer did. PostgreSQL folds the `CASE` too, and which key it then reads depends on the rest of the select list. Windows partitioned by such a key also differ from PostgreSQL's.
- **Fix.** [Keys have an identity](../group-key-identity.md), and an expression reads the key that it is written like.
- **Tests.** `SubqueryGroupKeyTest.foldedKeyIsNullInsideExpression`, an expected failure until this fix, and `expressionReadsTheKeyThatIsWrittenAlike`.
