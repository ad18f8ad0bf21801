# N417: a transaction that became REPEATABLE READ missed its own rows

Found by a model, as a tester.

- **Symptom.** After `BEGIN; INSERT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ`, a query lacked the row, and after `ROLLBACK TO` it kept removed ones. With that level as the default, so did `INSERT; BEGIN; SELECT`.
- **Cause.** Such a transaction cannot make changes, but one with changes could take the level. Its snapshot then preceded the staging of its loads.
- **Fix.** A transaction that has made a change reads the latest version. An explicit request for the level fails with `25001`, as in PostgreSQL, and `BEGIN` keeps the level in effect instead of the default.
- **Missed at first,** as a model found as a tester: `DISCARD TEMP` counted as a change, so a following block was `READ COMMITTED`.
- **Tests.** `RequestOutcomeTest.transactionWithAChangeCannotBecomeRepeatableRead` and `discardKeepsTheIsolationLevelOfTheNextBlock`. Only the testers' scripts were seen to fail.
- **Case.** The tester's `isolation_change_hides_own_rows` passes.
