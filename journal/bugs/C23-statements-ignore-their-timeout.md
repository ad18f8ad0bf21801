# C23: statements ignored `statement_timeout`

**Found by** a model, as a tester: kernels and join planning ran on, and with the catalog paused, a statement with a
timeout of 1 s failed after 10 s with `58000`.

**Cause and fix.** Kernels and the optimizer got their checks with [the broker's memory changes](../broker-memory.md).
The catalog read is shared among statements and ran on the thread of the first, so none could leave it. A statement now
waits for it through `Cancellation.awaitBlockingRead`, which closes a lease that arrives too late. System tables wait
for the leader, storage nodes and other brokers in the same way.

The catalog calls of loads, commits and DDL kept their own timeouts of 10 and 30 s. Each now ends 3 s after a cancellation
(`CancellationTimeout`), so that a working catalog still reports the outcome. A change that may have been submitted fails with `40003`, so
`57014` never hides one that took effect. In `PausedCatalogTest`, `timeoutEndsSubmittedChangeWithUnknownOutcome` failed without
this; `cancellationEndsCatalogReadOfCommit` was not run without it.

**Tests.** `CancellationTest.timeoutEndsWaitForCatalog` and `largeStatementEndsSoonAfterItsTimeout`. Only the case
`statement_timeout_ignored_in_waits` was seen to fail without the fix. It and `statements_ignore_timeout` pass.

**Cost.** One virtual thread per statement. Not measured.
