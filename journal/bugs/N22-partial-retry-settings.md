# N22: a retry with one of two replacement settings committed

**Found by** a model, as a tester. After a failed COPY with all three load settings, a retry without
`skipline.replace_load_ids` kept those loads.

**Cause.** D22's guard only tested whether the retry replaced any load.

**Fix.** A retry must assign each setting that the failed load had, or name all its replaced IDs. Values may differ,
so that a mistyped ID can be corrected.

**Unchanged.** `RESET skipline.load_id` ends the refusal even if its transaction is rolled back. The documentation
says that running it does; the tester called this second trigger arguable.

**Test.** `LoadIdTest.retryNeedsBothReplacementSettings`. Only the case was seen to fail without the fix.

**Cost.** None.
