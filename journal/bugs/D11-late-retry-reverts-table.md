# D11: a late retry reverted a replacement

**Found by** a model, as a tester. After x, B and C under one ID, resending B reverted the table.

**Cause.** An ID remembered only its latest digest.

**Fix.** It [remembers all of them](../load-ids.md).

**Test.** `LoadIdTest.lateRetryDoesNotUndoReplacementOrRemoval` passes.

**Cost.** 32 characters per replacement and shard.
