# R1 and L1: two of three members continued without the third

**Found by** a model, by reasoning, in unreleased code. It was not reproduced on running processes.

**Cause.** With one member down and a second restarted, the two founded a new log and relied on the commit markers for
what only the third knew. Two rolled-back storage disks can hide a marker, and the member whose log was continued could
lose its disk before the other had copied it. [Three attempts](../catalog-protocol.md) each added conditions, and each left a window.

**Fix.** A founding needs an answer from every member, so the two wait as f259730 does. The check of the markers before
a founding, the replay of the log for it, and the tracking of possibly old holders are deleted.

**Tests.** `RecoveryStepTest.restartedMemberWaitsForTheAbsentOne` failed without the fix.
`CatalogMemberTest.twoMembersWaitForWhatOnlyTheThirdHas` and `CatalogRollbackTest.emptyMemberEndsTheWaitForALostOne` replace
two tests that required the withdrawn behaviour, with the same faults and sums. `FoundingTest` keeps its faults and seeds.
The simulation's old rule `RESTARTED_HOLDERS_VOTE` is gone with the code that it changed. There is no case script.

**Cost.** L1 returns: the catalog is unavailable until the absent member, or an empty one at its address, is started.
A group of five in which most members are empty also waits for all five.
