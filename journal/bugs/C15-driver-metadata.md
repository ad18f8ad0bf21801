# C15: pgjdbc's type lookup and psqlODBC's SQLStatistics failed

Found by a model, as a tester.

- **Cause.** The drivers' catalog queries used parts of `pg_catalog` that the broker lacked.
- **Fix.** See [console and clients](../console-and-clients.md).
- **Tests.** `JdbcOptionsTest.looksUpTheTypeOfAnObjectParameter`, and the ODBC script of `DriverTest.passesThePythonTests`.
