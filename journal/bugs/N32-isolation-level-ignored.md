# N32: isolation levels were silently ignored

Found by a model, as a lead.

- **Symptom.** With `REPEATABLE READ` as the session's default, each statement of an implicit transaction read a new version. A change to `READ COMMITTED` after a transaction's first query succeeded, and the old snapshot stayed.
- **Cause.** `Transaction` kept a snapshot only in a block, and did not check changes of the level.
- **Fix.** An implicit transaction keeps its snapshot too. Its first change releases it, so that autocommit DDL and COPY work as before. Leaving `REPEATABLE READ` after the first query fails with `25001`, as in PostgreSQL 15.
- **Tests.** `SessionSemanticsTest.implicitRepeatableReadKeepsItsSnapshotUntilItsOwnChange` and `isolationLevelCannotChangeAfterSnapshot`. Without the fix, the bugs were seen only in psql.
