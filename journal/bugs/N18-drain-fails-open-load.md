# N18: a drain failed an open load

**Found by** a model, as a tester; a regression of the fix of B8. Three of six nodes were drained while a COPY was
idle. The COPY then failed with 58000.

**Cause.** The write kept its first list of nodes. A removed node still accepts files, but the commit does not count
its copies.

**Fix.** `WriteJob.chooseReplicas` skips nodes that the broker's cached catalog state no longer lists.

**Test.** `RemovalLineageTest.openLoadAvoidsDrainedNodes`. Only the tester's script ran without the fix.

**Cost.** One pass over the write's nodes per file.

**Remaining.** The cached state is refreshed every 500 ms. By the code, a file that is placed within that interval
on removed nodes only still fails its load with the retryable 58000.
