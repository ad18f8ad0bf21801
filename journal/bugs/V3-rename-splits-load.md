# V3: a rename divided or failed a running load

**Found by** models, as testers. A swap of tables during `skipline load` put the earlier files into the old table and the others into the new one, with exit status 0.
A rename of the table failed the load with `42P01`, and one of a column failed `AWAIT_SHARDS` with `40001`.

**Cause.** A load is one COPY per file, and each resolved the table's name again. So did each connection and each retry, which could repeat a committed load in the new table.

**Fix.** `LoadTargets` keeps the table of each name that a transaction has loaded. A later COPY or INSERT continues with that table and the former names of its columns. Another statement that
uses the name, once it denotes something else, fails with `40001`. The transaction's own DDL releases the names, since its loads are then staged and conflict with a rename.
`AWAIT_SHARDS` has no rows, and compares no columns. The `load` command asks for `table_id` once, and gives all connections and attempts the COPY option `TABLE_ID`.

**Not chosen.** `40001` for every rename contradicts the manual, and the command's retry would fail on the old name. Without the option, nothing ties two connections or attempts to one table:
a table's OID derives from its name.

**Tests.** `NameResolutionTest.loadKeepsItsTableAndColumns`, `otherUseOfALoadsNameFailsAfterASwap`, `shardsCommitAfterColumnsHaveChanged` and `loadClientKeepsItsTableAcrossFilesAndAttempts`. The cases are
`rename_splits_load_across_tables`, `load_split_by_table_rename`, `multi_file_load_fails_on_table_rename` and `sharded_load_fails_on_column_rename`.

**Shards.** A shard that started after a swap loaded the new table, and never met the earlier shards, so all waited for 30 minutes. Shards of different tables may share a load ID, so the key of their meeting needs the table.
A shard that has waited a second now also joins a meeting under the table's name. If that one is complete and has two tables, all fail with `40001`. The `load` command does not repeat it, since it would keep its table.
`shardsOnBothSidesOfASwapFailAtOnce` was the expected failure. A command that resolved the table before the swap, but began its write after it, has another name and is not detected. If the swap drops the old table, its shards fail at once, and a later shard waits as for any shard that has failed.

**Cost.** One more query on each connection that opens before the first has the ID. Before `finalize-upgrade`, each connection resolves the name itself.

A model, as a tester of this fix, found two gaps. `ROLLBACK TO` released the names of loads that it kept, so a swap still divided a transaction's rows. And `DISCARD TEMP` kept the name of a dropped table, which gave `40001`.
`rollbackToASavepointKeepsTheNamesOfEarlierLoads` and `discardReleasesTheNameOfATemporaryTable` cover them; the tester's scripts show the defects, and the tests were not run without the fixes.

The first correction kept every name of a kept load, also one that a rename after the savepoint had given it, so a later `INSERT` went to the wrong table. Another tester found that. A savepoint now stores the names, and
`rollbackToASavepointReleasesTheNamesOfUndoneRenames` covers it.
