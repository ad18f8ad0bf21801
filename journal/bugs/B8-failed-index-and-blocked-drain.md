# B8: a failed index appeared later, and an idle COPY blocked a drain

**Found by** a model, as a tester. `CREATE INDEX` reported a definite error during a catalog outage, and the leader
completed the index. Separately, a drained node stayed listed while an idle COPY was open.

**Cause.** The failure to drop the incomplete index was only logged. A drained node waited for every older write,
whether or not that write used it.

**Fix.** The statement reports 40003 unless the catalog confirms the drop. The leader asks a drained node for its
sessions and files, and removes it if none belongs to an open write. A dead node waits for no write, since no commit
counts its copies.

**Test.** `LoadOutcomeTest.indexBuildThatCannotBeUndoneReportsUnknownOutcome` failed without the fix. So did
`idleLoadDoesNotKeepUnusedNodeFromDraining`. Both cases pass; that of the index also passed in one run without the
fix.

**Cost.** A new call, `write.list_sessions`.
