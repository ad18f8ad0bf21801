# N71: refused loads used up the marker reserve

**Found by** a model, as a tester. On disks that another program had filled, the 257th refused load got `40003`, and so did `DROP TABLE`.

**Cause.** A load began its write before it checked for writable nodes. The markers of that entry and of the abort each took
one of the reserve's 512 blocks. Retries of compaction, abandoned backfills and stray-row retention could do the same (by reading).

**Fix.** All four check the nodes before they begin a write, so a refusal changes nothing.

**Test.** `MarkerReserveTest.refusedLoadsWriteNoMarkers`, which was not run without the fix. The tester's script passes.

**Open.** About 500 other catalog changes on such disks, such as DDL statements or failed attempts of `DROP LOAD`, still use up the
reserve; `markersOfSuccessfulChangesFitInTheReserve` shows the file count. Earlier snapshots would not fit for a large
catalog. Merging batches on the storage node was considered and not built, since it would re-encode another release's entries.

**Cost.** A background rewrite no longer waits a few seconds for enough writable nodes, but fails and is retried.

A larger reserve would only raise the count, and was not tried.
