# D19: fsync errors made members discard intact logs

**Found by** a model, as a tester. After seconds of `EIO` from `fsync`, all members had moved their logs to
`raft-corrupt-*`, and the catalog could serve as empty under its old cluster ID.

**Cause.** Any failure to reopen a log counted as corruption unless it was on a short list, and Java reports a failed
`fsync` as a plain `IOException`. A process also chose one cluster ID at its start, and used it for every empty log.

**Fix.** A failed system call is never corruption. Before Ratis opens a log, and again before one is set aside,
`RaftDirectory.syncLog` reads it and rewrites its open segment; an error there keeps the log, and the member retries. That
also covers two causes found by reading, and not tested: Ratis truncates a segment at a read error, and Linux marks the pages
of a failed `fsync` as clean. Each term has its own cluster ID for an empty log.

**Test.** `CatalogLossTest.membersKeepTheirLogsThroughSyncErrors` preloads a failing `fsync`, and failed without the fix.
The cluster ID has no test of its own. Both cases pass. They also exited with 0 just before this fix, but in
`fsync_error_discards_catalog_logs` two members had each discarded their log twice.

**Cost.** Each opening of a log reads its segments once more and rewrites a few MiB. Not measured.
