# N6: concurrent overwrites of an unused ID failed with 23505

**Found by** a model, as a tester. Three connections loaded other rows under one new ID, each replacing that ID.

**Cause.** A commit that was planned while the ID was unused did not name it as replaced.

**Fix.** The loser gets 40001, which `load` retries. A retry inside the broker was rejected, since it would bring
[D31](D31-delayed-removal.md) back.

**Test.** `LoadOutcomeTest.concurrentOverwritesOfAnUnusedIdSucceedOrMayBeRepeated`, which was run only with the fix.
The case passes.

**Cost.** Concurrent overwrites of an existing ID, which all succeeded, can get 40001 too.
