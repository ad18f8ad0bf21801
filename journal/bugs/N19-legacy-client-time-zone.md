# N19: a COPY through `sql` was not recognized after an upgrade

**Found by** a model, as a tester. The unchanged command got 23505 for a live load, and brought a dropped load back.

**Cause.** The digest covers the session's time zone. W14 changed that from the client machine's zone to `UTC`, and
N1's legacy variants covered only `UTC`, not even `Etc/UTC`.

**Fix.** If an earlier release committed the load ID, a single-stream COPY without `FILE_NAME` in UTC is also hashed
under every zone ID and whole-hour offset (`ContentDigests.listLegacyClientZones`).

**Limit.** Once this release has overwritten the ID, its earlier content is recognized only under `UTC` and `Etc/UTC`.

**Test.** `ContentDigestsTest.reproducesTheDigestOfEarlierReleases`. Only the case was seen to fail without the fix.

**Cost.** Such a COPY is hashed about 630 times. One under an overwritten ID is hashed once more. Not measured.
