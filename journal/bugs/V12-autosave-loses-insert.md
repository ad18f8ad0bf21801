# V12: with autosave, COMMIT succeeded without acknowledged INSERTs

Found by a model, as a tester of transactions.

- **Symptom.** With pgjdbc's `autosave=always`, row 1 was acknowledged, a storage node died, and the next statement failed. The application repeated it and committed. Row 1 was missing.
- **Cause.** `SAVEPOINT` builds the pending load, so it can fail, which PostgreSQL's hardly can. The driver's `ROLLBACK TO` then found the older savepoint of the same name, discarded row 1 and reopened the transaction.
- **Fix.** A failed `SAVEPOINT` removes all savepoints, whatever its error: a load, a pending `DROP LOAD` or index build, the limits of 1,000 steps or savepoints, or a request that was canceled or refused while it was parsed. `COMMIT` then fails with `25P02`. The tag `ROLLBACK` is not enough, because pgjdbc's `commit()` ignores it, and an application with autosave expects to commit after an error.
- **The same mistake elsewhere.**
  - A refused `ROLLBACK TO` (`0A000`, within a load with an ID) was followed by a silent `COMMIT`. That fails too now.
  - A load with an ID whose build failed stayed pending, so `ROLLBACK TO` succeeded and `COMMIT` used the broken load. The failure now ends the load.
  - Parameter inference ignores binding errors, and thereby swallowed the error of a pending definition, which was then lost. The error now recurs until a rollback.
- **Not chosen.** Building each load at its `INSERT` would make a JDBC batch one load per row. Removing only the savepoints of the failed name leaves a silent `COMMIT` with `cleanupSavepoints`, and the name is unknown if parsing fails.
- **Test.** Seven tests of `RequestOutcomeTest`, which all failed before.
- **Case.** `changes/jdbc_autosave_loses_acknowledged_insert`
- **Cost.** After a failed `SAVEPOINT`, a client cannot return to an earlier savepoint.
