# V4: a move removed rows that it had not copied

**Found by** models, as testers. A transaction copied a table. Another session replaced a load, or dropped and recreated the table. The `DROP LOAD` or `TRUNCATE` that
followed removed rows that were then in neither table. Two moves of one load doubled its rows, since the second `DROP LOAD` succeeds without an effect.

**Cause.** Only `TRUNCATE`, `DROP` and `DELETE` looked for a copy, and only under the ID that the name had by then.

**Fix.** Every commit that removes rows passes `CopiedTables.checkMove`, which applies the [rule of V19](V19-conflicts-are-missed.md). If the transaction has not copied the table, but one
of the same local name, and either was created, renamed or dropped since, it fails with `40001`. That covers a swap, and a new table earlier in the search path.
The pair test also showed two moves by `DROP TABLE IF EXISTS` that doubled rows, so a missing table is checked likewise.

**Not chosen.** Failing every transaction whose source is dropped would fail plain copies, which PostgreSQL lets finish. Pinning the names as written, as loads do, misses a copy through a view.

**Test.** `ConflictTest`. The cases are `move_removes_uncopied_rows_after_table_recreation` and `move_by_drop_load_removes_uncopied_rows`.
