# N22: a retry with one of two replacement settings committed

**Found by** a model, as a tester. After a failed COPY with all three load settings, a retry without
`skipline.replace_load_ids` kept those loads.

**Cause.** D22's guard only tested whether the retry replaced any load.

**Fix.** A retry must assign each setting that the failed load had, or name all its replaced IDs. Values may differ,
so that a mistyped ID can be corrected.

**Second trigger.** `RESET skipline.load_id` ended the refusal even if it was rolled back. So did `RESET ALL` and
`SET LOCAL`. The failed load is now part of the transaction's setting state, which rollbacks and savepoints restore.

**Tests.** `LoadIdTest.retryNeedsBothReplacementSettings` and `undoneResetDoesNotAllowLoadWithoutId`. Only the case was
seen to fail without the fixes. It passes.

**Cost.** None.
