# C31: long IDs in DROP LOAD exhausted the catalog's heap

**Found by** a model, as a tester. Hundreds of refused statements had IDs of 1 MB.

**Cause.** Only the ID of a new load was checked, and the catalog keeps the messages of its last 16,384 results.

**Fix.** Dropped and replaced IDs are checked too (54000). The catalog truncates every stored message to 1,280
characters.

**Test.** `LoadOutcomeTest.refusesLongIdsOfRemovedLoads` failed without the fix. The case passes.

**Cost.** None.
