# N3: a reload after retention added no rows

**Found by** a model, as a tester. Retention removed a load's rows and was raised again. The same load then succeeded,
and the table stayed empty.

**Cause.** Retention leaves load records unchanged, so the reload counted as a retry.

**Fix.** A resend checks whether the table lacks rows of the load on a day that retention now keeps, and then replaces
the load. Refusing every load with expired rows was rejected: the retry of a load with late rows must succeed.

**Test.** `LoadOutcomeTest.resendAfterLongerRetentionLoadsTheExpiredRows` failed without the fix. The case passes in a
copy that uses `--replace`, since `--overwrite` was removed.

**Second fix.** `system.loads` showed such a load as complete, and missing stray rows were noticed only through the
time of the load's first row. A retention commit now records the last day of the stray rows that it takes from each
load, a restore clears that, and `system.loads` and a resend share one check, `Retention.isIncomplete`. Test:
`RemovalLineageTest.loadIsIncompleteWhileItLacksStrayRowsThatRetentionKeeps`, which replaces an expected failure.

**Cost.** One field in a load's record. The recorded day is that of a part, which other loads may share, so a load can
be listed although its own expired rows are still past the retention. Resending it is harmless.
