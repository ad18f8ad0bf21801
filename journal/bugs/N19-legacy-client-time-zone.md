# N19: a COPY through `sql` was not recognized after an upgrade

**Found by** a model, as a tester. The unchanged command got 23505 for a live load, and brought a dropped load back.

**Cause.** The digest covers the session's time zone. W14 changed that from the client machine's zone to `UTC`, and
N1's legacy variants covered only `UTC`, not even `Etc/UTC`.

**Fix.** If an earlier release committed the load ID, a single-stream COPY without `FILE_NAME` in UTC is also hashed
under every zone ID and whole-hour offset (`ContentDigests.listLegacyClientZones`).

The first fix lost track of this once the ID was overwritten. `LoadRecord.legacyDigest` now passes from load to load.

It also caused [N61](N61-time-zone-correction-ignored.md).

**Tests.** `ContentDigestsTest`: `reproducesTheDigestOfEarlierReleases`, `overwrittenIdKeepsItsLegacyClientZones` and
`liveLoadWithTimesIsNotRepeatedInAnotherZone`. Only scripts were seen to fail without the fixes.

**Cost.** Such a COPY is hashed about 630 times, for as long as its ID is reused. Not measured.
