# N400: a reused JDBC statement rounded numerics

Found by a model, as a tester of clients.

- **Symptom.** `SELECT amount * ?` ran with 2, and then returned 1.35 for 1.25 × 1.0837. A column of a replaced table likewise kept the old scale.
- **Cause.** pgjdbc describes a named statement once, and rounds to the scale of the type modifier. The modifier of a computed column depended on the parameter's value, and the check for a changed result ignored modifiers.
- **Fix.** In a statement with parameters, only a table's column or a cast has a modifier, as in PostgreSQL. A modifier that was described and no longer holds gives `0A000`, on which pgjdbc prepares the statement again.
- **Not chosen.** The check alone would fail a transaction whenever a value's scale changes.
- **Test.** `JdbcOptionsTest.reusedStatementKeepsScaleOfComputedNumeric` and `reusedStatementFollowsChangedScaleOfColumn`, which failed before.
- **Case.** The tester's `jdbc_prepared_statement_rounds_numeric`
