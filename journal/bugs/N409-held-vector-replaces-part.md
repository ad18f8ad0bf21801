# N409: during a backup, a query that located a part again failed with XX000

**Found by** a model, as a tester, on processes.

**How it showed.** A snapshot was open on a part with a deletion vector, a backup ran, and another `DELETE` superseded the vector. When all replicas then failed, the query got `XX000` instead of `58000`.

**Cause.** The backup holds the old vector as a part without segments, under the old part's ID. `CatalogState.findCurrentPart` returned that part, and the query took its first segment.

**Fix.** That of [V22](V22-delete-discards-copies.md): the lookup keeps the query's part, and updates the replicas of each file.

**Test.** `PartRelocationTest.distinguishesAPartFromItsSupersededVectorThatABackupHolds`. Case: `held_deletion_vector_replaces_part`.
