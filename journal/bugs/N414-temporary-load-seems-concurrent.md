# N414: removing a load of a temporary table failed after an unrelated commit

Found by a model, as a tester of V19's fix, which caused it.

- **Cause.** A load of a temporary table has the version after the cluster's, without taking it. Once another session's commit took that version, `RowConflicts` held the load for a concurrent one.
- **Fix.** The rule itself exempts temporary tables, which replaces the exemption in `TRUNCATE`.
- **Test.** `ConflictTest.removalFromATemporaryTableIgnoresOtherCommits`. The tester's script shows the defect; the test was not run without the fix.
