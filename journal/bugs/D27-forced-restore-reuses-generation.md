# D27: a second forced restore reused its generation

**Found by** a model, as a tester. Two restores of one backup with `--accept-data-loss` both began at 10¹². A plain restart
then replayed the first history's markers over a load of the second.

**Cause.** The generation came from the backup alone. A first fix took it from the names of the markers too, and gave each restore an
incarnation. That left three faults. Nodes that were down during the second restore were refused for good, so the case failed its set-up. If
only nodes without markers were up, they admitted the first incarnation to the lineage without showing its generation (by reading). And
if those were a minority, the restored catalog waited for their markers for ever.

**Fix.** An incarnation's ID has its first epoch and position, and a restore skips those of every incarnation that it
descends from. A forced restore has no holders until the leader chooses them. Until then it has acknowledged nothing, so
if the first nodes to arrive are of an unknown incarnation, it begins one that descends from theirs.

**Tests.** `RestoreHistoryTest.nodesJoinASecondRestoreThatRanWithoutThem` and `singleNodeWithoutMarkersShowsWhichGenerationIsUsed`
failed with the first fix alone. The case `second_forced_restore_reuses_generation` passes.

**Cost.** The load version may jump a second time when the nodes arrive.
