# D25: a removed load returned with another division among shards

**Found by** a model, as a tester. Two shards exchanged their files. The live load refused them with 23505, and after
`DROP LOAD` they were loaded again.

**Cause.** A load's digest was the list of its shards' digests.

**Fix.** A shard's digest is the sum of its files' digests, and loads are compared by the total (`LoadDigests`).
Shards that repeat a live load with another division exchange their digests first. Accepting any subset of the load's
files was rejected: a rerun that omits a file would have succeeded.

**Test.** `LoadOutcomeTest.divisionAmongShardsIsNotPartOfTheContent` failed without the fix. The case passes.

**Cost.** New digests; see [N1](N1-digests-after-upgrade.md). A lone shard with other content waits 20 s for its
23505.

**Loads of earlier releases.** Their shard digests cannot be divided, so shard 0 searches the subsets of the new load's
files for them (`ContentDigests.listContentDigests`). With over 20 files that is too slow, and the load gets 23505 if
the sharded load was removed or replaced, even if its content is new. It then needs another ID. Tests:
`ContentDigestsTest.recognizesAnotherDivisionOfLegacyLoad` and `refusesLoadWithTooManyInputsToCompare`.

**Limit.** A live load that is repeated with another division gets 23505 if the shards finish over 20 s apart, or if an
earlier release stored it. Nothing changes.

A model, as a tester, then blocked a COMMIT past its timeout with 14 plain COPYs, since N19 repeats the search for about 630 zones.
The limit now counts them, and the search checks for cancellation (`ContentDigestsTest.searchCountsEachZoneAndCanBeCanceled`).
