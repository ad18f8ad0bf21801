# D31: a delayed DROP LOAD removed a newer load

**Found by** a model, as a tester. A paused broker resumed its `DROP LOAD` after the ID had been dropped and loaded
again.

**Cause.** Each attempt to commit looked the ID up again. Replacements and `RESTORE REMOVAL` did the same.

**Fix.** `RemovalTargets` resolves the IDs when the statement begins, and any other load under them is an error
(55000). A restore fails the open writes that had begun to remove the restored load. A load that overwrites only its
own ID gets 40001; see [N6](N6-concurrent-overwrites.md).

**Test.** `LoadOutcomeTest.delayedStatementKeepsLaterLoadWithTheSameId` failed without the fix. The case's set-up
fails, because the removal ends before the pause. A copy with a load large enough to be merged passes both with and
without the fix, so only the test shows it.

**Cost.** A replacement fails if the load that it names is committed after its first COPY.
