# V31, V40: conflicts without a conflicting transaction

**Found by** models, as testers. A transaction that restored a load and then deleted from it or dropped it failed every time. Compaction failed a staged `DROP LOAD`, and in the
pair test a staged `RESTORE`. A `DELETE` got `55000` if any load of its table was dropped and restored while it ran.

**Cause.** A restore failed every write that had reserved one of its loads, and `DROP LOAD` took its own transaction's restore for another's. A staged `DROP LOAD` or `RESTORE`
skipped its reservation together with its turn.

**Fix.** The [rule of V19](V19-conflicts-are-missed.md) replaces the first two checks. A staged removal or restore reserves the loads whose parts it replaces, and takes no turn.

An overwrite after the `DELETE` of a late row failed for another reason: a merged part still named the load, whose other rows of the day the overwrite removed. The overwrite now rewrites such
parts too. Correcting the names in the `DELETE` would not cover existing parts.

**Open.** Before `finalize-upgrade` the catalog must still fail the writes that have reserved a restored load.

**Test.** `ConflictTest`. The cases are `restore_then_delete`, `compaction_fails_transaction`, `overwrite_fails_after_delete_of_late_row` and `delete_conflict_with_restore_is_not_retryable`.

**Cost.** One more catalog entry per staged removal. Its days are not compacted, nor purged by an erasure, until the transaction ends.
An overwrite reads the load numbers of the other mixed parts that name its loads, so those must be readable. Not measured.

## Violated invariants

**Cause.** The catalog refuses a commit that does not fit its table with one error, whether the table has changed or the writer has a defect. Writers repeated it up to 100 times.

**Fix.** Only the writer has the state from which it prepared the commit. After a refusal, `CommitConflicts` applies the commit to that state. If the parts do not fit there either,
no concurrent change is the cause, and the statement fails with `XX000`, which the broker logs. A load logs each real retry. An expired write is now `58000`, since it shows a lost connection to the catalog.

**Not chosen.** A fixed SQLSTATE for each precondition. Most of them, such as the coverage of an index, fail both after a concurrent backfill and for a wrong plan.

## Background commits

**Symptom.** A lone `DELETE` once failed with "part is no longer live".

**Cause.** The compactor looked for reservations in its cached state, and then committed. A `DELETE` could reserve and stage in between. The compactor also compared only its own sources,
although a `DELETE` replaces other parts of the day. Retention ignored reservations. So did the leader's rebuild of an index after a change of `cluster_by`, as a model found as a tester.

**Fix.** All three set `Commit.yieldsToReservations`, a new stored field of feature level 6. The catalog refuses such a commit while another write has reserved a load of one of its days.
Without the field, old entries would replay differently, and the commits that isolate reserved loads would be refused too.

**Tests.** `CatalogStateTest.violatedInvariantIsNotReportedAsConflict` extends the expected failure, and `backgroundCommitYieldsToAReservationInItsDay` has the race.
`backgroundBuildYieldsToAReservationInItsDay` has the rebuild. The race with compaction was derived from the code, and these tests were not run without the fix.
In `ConflictTest`, `sessionThatRunsAloneNeverConflicts` is seeded, and `retentionWaitsForAnUncommittedDelete` has retention.
The other seeded tests accept only listed errors of a lone session, and none lists `40001`.

**Cost.** Expired days stay while a transaction or a replacement has reserved one of their loads. A refused commit is applied once more on its broker. Before `finalize-upgrade` the race remains.
