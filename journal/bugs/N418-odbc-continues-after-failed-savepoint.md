# N418: psqlODBC continued in a new transaction after a failed savepoint

Found by a model, as a tester, with the real driver.

- **Symptom.** The driver's `SAVEPOINT` failed, for example after a concurrent `CREATE INDEX`. The application saw the error of one statement and went on, and `commit()` succeeded without the earlier rows.
- **Cause.** [V12](V12-autosave-loses-insert.md) makes the `COMMIT` of such a transaction fail. psqlODBC never sends it: without a savepoint it rolls back and begins again. It does the same after a syntax error, which keeps the leading `SAVEPOINT` from running.
- **Fix.** If a savepoint with that driver's name fails, the broker refuses the next `ROLLBACK`, which is the driver's. The transaction stays failed until the application's `rollback()`, or its `commit()`, which reports `25P02`. Such a savepoint also runs before a syntax error.
- **What failed.** Ending the connection. The driver then considers no transaction open, and `commit()` succeeds without a message.
- **Tests.** `test_odbc_cannot_continue_after_failed_savepoint` and `test_odbc_keeps_rows_after_syntax_error` in `test_drivers.py`
- **Case.** The tester's `odbc_commit_succeeds_after_failed_savepoint` passes.
