# W19: pg_cancel_backend ran for rows beyond the LIMIT

Found by a model, as a tester.

- **Symptom.** `SELECT pg_cancel_backend(pid) ... ORDER BY ... LIMIT 1` returned one row and canceled every statement.
- **Cause.** The select list was computed before the sort, and for whole batches before the limit.
- **Fix.** `VolatileOutputs` moves every volatile output that is not a sort or DISTINCT key above the sort, and puts the limit below volatile projections, also those of a subquery. That covers `pg_terminate_backend`, `set_config` and `pg_sleep` too.
- **Test.** `SessionTest.volatileOutputRunsOnlyForRowsWithinLimit`.
- **Differences that remain.** PostgreSQL also calls the function for the rows that OFFSET skips.
- **In WHERE.** A filter with a side effect reads one row at a time, so a limit stops it (`SessionStateTest`, an expected failure before). `random` and `clock_timestamp` keep whole batches.
