# N404: a table restored with `--as` and its original blocked each other

**Found by** a model, as the tester of the operator's tools. A resend to the copy got a `55000` that advised purging a removal of the original. A restore in the original failed a
`DELETE` on the copy, and an open `DELETE` on the copy stopped the original's compaction and erasure.

**Cause.** The copy keeps the load numbers and overwrite versions of the backup. Reservations and `OverwriteRules.checkReload` took them to be unique in the cluster.

**Fix.** Both look only at their own table. A restore no longer fails writes by their reservations ([V19](V19-conflicts-are-missed.md)), except before `finalize-upgrade`.

**Not chosen.** New numbers for the copy: rows store their load number, so the restore would have to rewrite every file, and existing copies would keep the fault.

**Test.** `ConflictTest.restoredTableIsIndependentOfItsOriginal`. The case is the tester's `restored_copy_shares_load_numbers`.
