# Suspected: a resumed leader skipped the marker check

**Found by** a model, as a tester, once at f259730; 57 later attempts did not show it. A suspended leader resumed after the other
members had lost their disks, and served its old state.

**Not reproduced.** `CatalogLossTest.resumedLeaderChecksTheMarkersAfterTheOthersWereRolledBack` also passed before the change below. A member that
resumes beside another restarted one makes the leader verify, and emptied members found a new log, which is always verified.

**One window, by reading.** A resuming member asks the others twice, and reported other restarts from the first answers only. If the second
member was rolled back between the two, neither told the leader. The member now starts over if the second answers show a restart that
it has not reported. No test reaches that window.

**Cost.** None.
