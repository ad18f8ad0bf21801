# V6: a huge `retention_days` ended every catalog leader

**Found by** a model, as a tester. After `retention_days = 2147483647`, each member exited with status 3 as soon as it led, also after a restart.

**Cause.** The first kept day lay among the numbers of stray days, outside the view of calendar days, so `headMap` threw. The compaction planner
called that on an essential thread without a handler. The setting was committed, so each later leader did the same.

**Fix.** `Retention` compares the days instead of taking a view, so every non-negative value works, as the manual says. `BackgroundSteps` runs each
step of compaction, retention, backfill, erasure and learning: it logs a failure and returns. The compaction planner now takes one table per step, and
the erasure tracker one erasure; before, a failing erasure delayed all later ones. A `StackOverflowError` also fails only its step. An exhausted heap and a
`LinkageError` still end the process.

**Not chosen.** An upper bound on `retention_days` would not help a cluster that has already committed the value.

**Tests.** `RetentionPendingPartsTest.selectsNoPartIfRetentionPrecedesEveryDate` failed without the fix. `CompactorTest` plans with a table that
throws, and `GracePeriodTest.keepsRowsAndMergesUnderMaximumRetention` runs on processes. The case is `large_retention_days_crashes_catalog`.

**Cost.** None.
