# V13: a request that failed had committed its INSERT or DELETE

Found by three models, as testers of clients, changes and reports.

- **Symptom.** `DELETE …; DISCARD TEMP; INSERT …` returned the error of the `INSERT`, and the rows were gone. `INSERT …; DEALLOCATE unknown` returned `26000`, and the row was saved.
- **Cause.** `DISCARD` committed the pending changes, because it dropped temporary tables outside the transaction. The simple query protocol committed before it looked up the prepared statement.
- **Fix.** `DISCARD` stages a drop of each temporary table, like `DROP TABLE`, so it commits or rolls back with its request. The protocol updates its statements and portals before the commit, and only writes the tag after it.
- **Not chosen.** PostgreSQL refuses `DISCARD ALL` in a request with other statements. That would break requests that work, and `DISCARD TEMP` needs the staging anyway.
- **Test.** `RequestOutcomeTest.failedRequestChangesNothing` and `discardCommitsWithItsRequest`, which failed before.
- **Cases.** `clients/failed_request_commits_insert`, and `discard_temp_commits_implicit_transaction` in `changes` and `reports`.
- **Cost.** A `DISCARD` in a session with temporary tables reads the catalog once, and each table counts toward the 1,000 changes of a transaction.
