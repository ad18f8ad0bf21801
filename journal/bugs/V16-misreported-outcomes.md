# V16: five outcomes were not what was reported

Found by models, as testers of clients, changes and reports. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `ALTER SYSTEM SET skipline.learning = off` had no effect beside a temporary table. | The editor stored every table again, so the session took the change for one of its temporary table and never submitted it. | It stores only tables with learned projections, which gives the same state. No other cluster-wide definition stores tables that it does not name. | `SessionSemanticsTest.changesClusterSettingBesideTemporaryTable` |
| A `READ ONLY` transaction became writable. | Only a late change of the isolation level was checked, and the access mode followed its default. | After the first query and within a savepoint, every way to turn it off fails with `25001`. `BEGIN` fixes the mode. | `RequestOutcomeTest.readOnlyTransactionCannotBecomeWritable`, `accessModeChangesOnlyBeforeFirstQuery` |
| The first query after `SET ROLE` missed an acknowledged load. | The check of the role chose the transaction's snapshot. | It reads the latest version, outside the transaction. | `RequestOutcomeTest.roleSelectionTakesNoSnapshot` |
| HTTP reported version 0 after DDL, and an old one after a repeated `INSERT`. | The version was that of the internal `COMMIT`. | It is the greatest that the session has read or created. A catalog read after the commit was not chosen, because it could fail a request that has committed. | `HttpApiTest.changeNeverReportsAnOlderVersion` |
| A `skipline sql` script with `BEGIN` and no `COMMIT` exited with 0. | The connection closed in an open transaction. | That is an error. So is, at the prompt, the `COMMIT` of a failed transaction, which printed `OK`; that has no test. Committing at the end was not chosen, because the script may be cut. | `SqlCommandTest.failsIfScriptLeavesTransactionOpen` |

**Cases.** `clients/temporary_table_discards_alter_system`, `changes/learning_off_lost_with_temporary_table`, `reports/read_only_transaction_becomes_writable`, `clients/set_role_fixes_repeatable_read_version`, `clients/http_write_reports_older_load_version`

**Cost.** A script that only reads in its block must end it too.
