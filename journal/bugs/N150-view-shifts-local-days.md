# N150: a materialized view shifted local days

**Found by** a model, as a tester. With a view keyed by the day of `t AT TIME ZONE 'UTC' AT TIME ZONE zone`, where `t`
is a TIMESTAMP, another expression of that local day gave the previous day in New York.

**Cause.** `TimeBucket.rewrite` substituted the stored key, a local time, for the column, a UTC time, so the zone's
offset was applied twice.

**Fix.** The key is converted back to UTC first. Stored views need no rebuild. It costs two casts per stored row.

**Test.** `RollupMatcherTest.localDayKeyOfUtcTimestampPreservesLocalDays`, seen to fail without the fix.
