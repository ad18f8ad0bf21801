# W18: a restore accepted another cluster's backup

**Found by** a model, as a tester. The restored table then returned the rows of the current cluster's table, whose files had the same IDs.

**Cause.** Nodes with no marker of the backup's cluster counted as holders with nothing newer. Once nodes refused the calls of other
clusters, the restore was refused only as possible data loss, and `--accept-data-loss` installed a catalog that no node could join.

**Fix.** If storage nodes of another cluster have made contact, and none of the backup's, the restore is refused with or without that option.
A backup from before the first storage node registered passed every check while no node was up; it now needs the markers too.

**Tests.** `RestoreHistoryTest.refusesBackupOfAnotherCluster` and `backupWithoutNodesNeedsTheMarkers` failed without the fix.
The case `restore_accepts_backup_of_another_cluster` waits for a log message that has changed; a copy with the new message passes.

**Cost.** Restoring a catalog that never had a storage node needs `--accept-data-loss`.
