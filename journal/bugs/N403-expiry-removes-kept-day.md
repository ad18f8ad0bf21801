# N403: an expiry removed a day that a raised `retention_days` keeps

**Found by** a model, as a tester. `retention_days` went from 3 to 4 while the leader prepared an expiry. The day was visible after the `ALTER`, and then vanished.

**Cause.** `CommitEditor.checkExpired`, the only precondition that notices the change, accepted the first kept day: `<=` instead of `<`.

**Fix.** From feature level 6 the comparison is strict. Until `finalize-upgrade`, members keep the old rule, since both releases must apply the log alike.
Meanwhile a leader of this release tries each expiry under the strict rule before it enters the log, and holds off changes of definitions until it is applied. Only a leader of 0.2.0 still has the race.

**Test.** `CatalogStateTest.retentionRemovesOnlyExpiredDaysOfAllProjections` now includes the first kept day, and `CommandAdmissionTest.expiryKeepsTheFirstDayOfARaisedRetention` has both feature levels. The case is `retention_removes_day_within_raised_limit`.

**Cost.** None.
