# N271: a forced restore refused storage nodes that joined after the backup

**Found by** a model, as a tester. Files of the backup had moved to added nodes. After `admin restore --accept-data-loss FILE` without markers,
those nodes exited with "storage node 5 does not exist", and queries failed although three replicas were on disk.

**Cause.** The restore skipped 1,000 node IDs, and registration took every unknown ID for that of a removed node.

**Fix.** The state lists the skipped IDs, and admits a node under each once. The inventory check then makes its copies replicas.
Adding the announced nodes during the restore was rejected: it misses nodes that start later, and an announcement has no zone.

**Tests.** `RestoreHistoryTest.nodeAddedAfterTheBackupRejoinsUntilItIsRemoved`, seen failing.
`CatalogRestoreTest.forcedRestoreFindsFilesOnANodeAddedAfterTheBackup` uses real processes, and was run only with the fix.

**Cost.** A snapshot field of 1,000 integers per skipped generation. It is absent until a forced restore, so earlier logs replay unchanged;
earlier builds cannot read it. A node that was both added and drained after the backup rejoins if it is started.
