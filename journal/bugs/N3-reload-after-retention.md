# N3: a reload after retention added no rows

**Found by** a model, as a tester. Retention removed a load's rows and was raised again. The same load then succeeded,
and the table stayed empty.

**Cause.** Retention leaves load records unchanged, so the reload counted as a retry.

**Fix.** A resend checks whether the table lacks rows of the load on a day that retention now keeps, and then replaces
the load. Refusing every load with expired rows was rejected: the retry of a load with late rows must succeed.

**Test.** `LoadOutcomeTest.resendAfterLongerRetentionLoadsTheExpiredRows` failed without the fix. The case passes in a
copy that uses `--replace`, since `--overwrite` was removed.

**Cost.** None.

**Remaining.** `system.loads` shows such a load as complete until it is resent. Missing stray rows are noticed only
through the time of the load's first row: not if that row is still expired, shares a part with older rows, or was
loaded by an earlier release.

**Expected failure** for the open part: `KnownIssueTest.loadShortenedByRetentionIsListedAsIncomplete`.
