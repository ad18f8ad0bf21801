# V22: a DELETE made repair discard finished copies

**Found by** a model, as a tester, on processes.

**How it showed.** With a storage node dead and one `DELETE` a second, a segment whose copy took 2.5 s was copied again and again, and stayed at two replicas. Drains and rebalancing use the same tasks.

**Cause.** A `ReplicaChange` names its part by `Part.getId`, which is the ID of the deletion vector. After a `DELETE`, no part had that ID, and the catalog skipped the change.
The scheduler dropped queued tasks for the same reason.

**Fix.** `ReplicaChange.resolvePart` finds the live, retained or held part that has the file, within its projection and day.

| User | Effect |
|---|---|
| The state machine, from feature level 6 | A change applies wherever its file is. Earlier levels keep the old effect, since old members apply the same log. |
| The leader, before it starts a copy and before it commits one | Before `finalize-upgrade`, only a `DELETE` between that lookup and the commit still discards a copy. |

`CatalogState.findCurrentPart`, by which a running query finds repaired replicas, had the same mistake. It now updates each file. It also returned the segmentless
part in which a backup holds a superseded vector, since that has the ID of the old part.

**Not chosen.** An index from file to part: a catalog has millions of files, and the day's parts are searched only if the ID has changed.
Naming the part by its manifest: held parts are stored by part ID, and old members would not find it.

**Test.** `PartRelocationTest`; `keepsACopyThatBeganBeforeDeletes` and the test of the superseded vector failed without the change of the state machine. Case: `operations/delete_discards_repair_copies`.

**Cost.** None measured.
