# V40: a concurrent change gave a needless or non-retryable error

Found by models, as testers. The `DELETE` beside a restore is in [V31](V31-lone-transaction-conflicts.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `set-replicas` failed running loads with `40001` | The commit needs the new count, and no retry added a copy. | The confirmation of replicas copies up to the current count. A staged load's replicas are checked only at `COMMIT`. | `LoadOutcomeTest.loadsCommitAfterTheReplicaCountIsRaised` |
| `CREATE INDEX` failed with `42704` and left its index | A change of `cluster_by` replaces the index under a new ID. | The statement builds, or drops, the successor. | `LoadOutcomeTest.indexBuildFollowsAChangeOfTheClusterColumns` |
| A move got `42P01` during its `DELETE` | The move was checked only if the table still existed. | The failure checks it too, which gives `40001`. | `ConflictTest.moveFailsIfItsSourceIsDroppedDuringItsDelete` |
| A load got `42P01` during a swap | Its table was dropped. | `40001` if another table has the name, so that a retry can succeed. | `RequestOutcomeTest.loadConflictsWithTheReplacementOfItsTable` |
| 700 tables exceeded a log entry | Each load added its authorizations to those of `COMMIT`, so their number was quadratic. | They last only for that load. | `ConflictTest.transactionInsertsIntoHundredsOfTables` |

**Cases.** `set_replicas_fails_running_loads`, `create_index_fails_on_concurrent_cluster_by_change`, `accumulated_authorizations_refuse_multi_table_commit`, and the tester's `load_during_swap_gets_undefined_table` pass. Only the first test was seen to fail, in its earlier form.
