# D37: an acknowledged index was dropped by a cancelled build

**Found by** a model, as a tester. `CREATE INDEX IF NOT EXISTS` succeeded during another statement's build, whose
cancellation dropped the index.

**Cause.** A projection that was not ready counted as existing, and a failed build dropped it even if it had become
ready.

**Fix.** `IF NOT EXISTS` waits until the projection is ready, and creates it if it is dropped instead. A failed build
submits `AbortProjection`, which keeps a ready projection; the statement then succeeds.

**Test.** `LoadOutcomeTest.acknowledgedIndexSurvivesCancellationOfAnotherBuild` failed without the fix. The case
passes.

**Cost.** A new catalog command. The second statement takes as long as the build.
