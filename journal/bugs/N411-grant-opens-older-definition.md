# N411: REPEATABLE READ read a column and a schema that were never granted

**Found by** a model, as a tester. A user kept a transaction open. After `DROP COLUMN` and a `GRANT`, it read the dropped column. After a private schema was renamed and the user got its name, it read the private one.

**Cause.** Such a transaction has the latest rights and the definitions of its snapshot. Only views were compared with their latest definition.

**Fix.** `SnapshotAccess` compares tables and materialized views too. If one has lost its name or a column, the statement fails with `40001`, unless its reader could select all of it in the snapshot, or has `READ`.

**Not chosen.** Requiring the snapshot's rights for every read would keep a grant from applying at the next statement. Failing every reader would end long reports at each rename.

**Test.** `NameResolutionTest.grantOpensNoOlderDefinition`. The case is `repeatable_read_reads_ungranted_column`.

**Cost.** A reader with only column grants gets `40001` after a concurrent rename or `DROP COLUMN`.
