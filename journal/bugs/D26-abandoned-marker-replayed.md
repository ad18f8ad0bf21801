# D26: a restore replayed an abandoned marker

**Found by** a model, as a tester. A holder kept an unacknowledged entry through a restore that it missed. Later entries were
appended to it, and the next restore replayed the mixture and dropped an acknowledged load.

**Cause.** Markers were matched by position alone.

**Fix.** A marker's name has its epoch and a hash of its last request, and a holder of another history gets a snapshot; see
[the protocol's design](../catalog-protocol.md). The reader now also checks that the replayed state is the one that the last name gives.

**Test.** `RestoreHistoryTest.abandonedMarkerIsNotReplayed`, written after the fix. The case `restore_replays_abandoned_markers`
fails its set-up, because it parses file names and restores without one holder. An adapted copy passes. In it an empty disk stands in
for the absent holder, and the second restore, which must succeed, has only that holder's markers at the newest position.

**Cost.** A restore needs an answer at every holder's address.
