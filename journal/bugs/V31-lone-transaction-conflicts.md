# V31, V40: conflicts without a conflicting transaction

**Found by** models, as testers. A transaction that restored a load and then deleted from it or dropped it failed every time. Compaction failed a staged `DROP LOAD`, and in the
pair test a staged `RESTORE`. A `DELETE` got `55000` if any load of its table was dropped and restored while it ran.

**Cause.** A restore failed every write that had reserved one of its loads, and `DROP LOAD` took its own transaction's restore for another's. A staged `DROP LOAD` or `RESTORE`
skipped its reservation together with its turn.

**Fix.** The [rule of V19](V19-conflicts-are-missed.md) replaces the first two checks. A staged removal or restore reserves the loads whose parts it replaces, and takes no turn.

An overwrite after the `DELETE` of a late row failed for another reason: a merged part still named the load, whose other rows of the day the overwrite removed. The overwrite now rewrites such
parts too. Correcting the names in the `DELETE` would not cover existing parts.

**Open.** Before `finalize-upgrade` the catalog must still fail the writes that have reserved a restored load. Violated invariants are still raised as `40001`.

**Test.** `ConflictTest`. The cases are `restore_then_delete`, `compaction_fails_transaction`, `overwrite_fails_after_delete_of_late_row` and `delete_conflict_with_restore_is_not_retryable`.

**Cost.** One more catalog entry per staged removal. Its days are not compacted, nor purged by an erasure, until the transaction ends.
An overwrite reads the load numbers of the other mixed parts that name its loads, so those must be readable. Not measured.
