# N71: refused loads used up the marker reserve

**Found by** a model, as a tester. On disks that another program had filled, the 257th refused load got `40003`, and so did `DROP TABLE`.

**Cause.** A load began its write before it checked for writable nodes. The markers of that entry and of the abort each took
one of the reserve's 512 blocks. Retries of compaction, abandoned backfills and stray-row retention could do the same (by reading).

**Fix.** All four check the nodes before they begin a write, so a refusal changes nothing.

**Test.** `MarkerReserveTest.refusedLoadsWriteNoMarkers`, which was not run without the fix. The tester's script passes.

**Other changes** still used up the reserve after about 500, and the next ones, `DROP TABLE` included, failed with `40003`. A storage node now reports in its heartbeat
that a quarter of the reserve is gone. If markers depend on such nodes, the leader admits only the commands in `FullDiskRules`, and
refuses others with `53100` without a log entry. A request that was sent twice gets `40003` instead, since its first copy could still commit.
The timer of grace periods, which committed once a minute, then commits only when one begins or ends.

`FullDiskTest.markerReserveIsLeftToChangesThatFreeSpace` replaces an expected failure that counted marker files on a disk with free space, which no admission
rule can lower. It was not run without the fix. The new case `changes_use_up_marker_reserve` fills real disks: before, change 510 and the `DROP TABLE` failed with `40003`;
now 164 succeed, 536 get `53100`, and `DROP TABLE` and `PURGE REMOVAL` end the shortage.

Merging batches on the storage node was considered and not built, since it would re-encode another release's entries.

**Limits.** About 350 admitted commands still exhaust the reserve, and a program that keeps writing takes it as soon as it is released.
`DROP LOAD` and retention are refused too, since their writes begin like any other.

**Cost.** A background rewrite no longer waits a few seconds for enough writable nodes, but fails and is retried.

A larger reserve would only raise the count, and was not tried.
