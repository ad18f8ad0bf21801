# N330: a move by DELETE lost or doubled rows

**Found by** a model, as the [tester of DELETE](../delete-check.md), before its release. A transaction ran `INSERT INTO archive SELECT … WHERE p`
and then `DELETE … WHERE p`. A matching row that another session loaded between the two was deleted without a copy.
If another session moved the rows first, both copies committed.

**Cause.** Each statement reads the newest version. PostgreSQL does the same, but there a move can use `RETURNING`, `REPEATABLE READ` or a
lock, and Skipline has none of them for writes. `TRUNCATE` and `DROP TABLE` had a check for this, and `DELETE` did not.

**Fix.** After a `DELETE` from a table that the transaction has copied, `SessionCatalog.checkMove` raises `40001` if a later load has
lost rows, or if rows were removed or restored. From then until `COMMIT`, the revisions of the affected days detect conflicts.

**Rejected.** The check of `TRUNCATE` fails on any new load, so old rows could never be moved out of a table with steady loads.

**Test.** `DeleteTest.moveFailsIfItsCopyLacksOrRepeatsRows`
