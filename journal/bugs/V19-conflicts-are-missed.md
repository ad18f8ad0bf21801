# V19: a replacement, an erasure and an overwrite missed conflicts

**Found by** models, as testers. An `INSERT … SELECT` that replaced its source undid a concurrent `DELETE` or erasure. An erasure missed another session's
restore if its own transaction had restored too. An overwrite removed rows that the restore of a `retention` removal had returned meanwhile.

**Cause.** Each statement had its own answer to "have others changed this since my snapshot?", and each answer had its own gap.

| Encoding | Gap |
|---|---|
| Row counts, for moves | Only `TRUNCATE`, `DROP` and `DELETE` asked. The transaction's own changes were subtracted by replaying its steps. |
| `LoadRecord.restoreVersion` | The restore of a `retention` removal did not set it. A transaction's own restore counted as another's. |
| `ErasureLog.restoreVersion` | One number for the cluster, which the transaction's own restore overwrote |
| Reserved loads | A restore failed every write that had reserved the load: also a `DELETE`, its own transaction, and another table's |

**Fix.** `RowConflicts` has the one rule, on two facts: rows that appear date their load, and rows that leave or return increment the row revision.
A transaction states what it relies on as `CheckRows` commands, which the broker and the catalog apply to the committed state, before the first step. Nothing has to be
subtracted, and nothing can be hidden. Whether a commit is a move follows from what it removes (`CopiedTables`), not from its statement. A commit that removes loads
names the version at which it chose them, so reservations only hold off compaction.

**Before `finalize-upgrade`** commands must have their old effects, so the old encodings stay for that case and for replay. The broker applies the rule just before it submits,
and a `CheckTable` with that state's version and row count covers the submission. A restore is not attributed to a table there, so any restore in the cluster may fail an erasure or an overwrite.

**Not chosen.** Storing a load version per day instead of a counter would leave one fact, but stored counters can exceed the load version, and the steps of a transaction share one.
Limiting a move's check to the days that it removes needs the days that its query read.

**Test.** `ConflictTest.everyPairOfChangesIsSerializableOrFails` runs 380 ordered pairs of 20 changes, the second after each statement of the first. Its oracle is the two
serial orders on the same cluster. No pair needed a result that only `READ COMMITTED` allows. The oracle first rejected two equal corrections under one load ID, which are a resend.
It also found that `TRUNCATE` missed a restore of expired days,
that a replacement revived a dropped or truncated load, and that a restore in any table failed an erasure. `CompatibilityTest` runs some pairs before `finalize-upgrade`.
The cases are `replacing_insert_select_revives_erased_rows`, `erasure_misses_concurrent_restore`, `overwrite_ignores_retention_restore` and `overwrite_misses_restored_days`.

**Cost.** The stored command `CheckRows` and field `Commit.snapshotVersion`. A move by `DELETE` is now checked until `COMMIT`, so a removal in other days after the
`DELETE` fails it too. A transaction holds the catalog state of each copy until it ends.
