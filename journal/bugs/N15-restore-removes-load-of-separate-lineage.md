# N15: a restore still removed a load that had replaced nothing

**Found by** a model, as a tester. b replaced a, d replaced c, and e replaced b and d. Restoring c and then a left
only a.

**Cause.** The restore of c removed e, a successor of a, and so made c a successor of a.

**Failed attempt.** Each removal kept a list of successors, and a restore inferred from the other removals which lists to
change. That failed once the removal of b and d was purged. A second tester found that it also left a load beside its
replacement: b replaces a, c replaces b, c is dropped, and b and a are restored.

**Fix.** Each load records its *roots*, the original loads that it stands in for: b has a, and e has a and c. Restoring a
replacement removes the live loads that share a root with it. A dropped load that is restored beside a live relative gets
new roots. The successor lists are gone.

**Tests.** `RemovalLineageTest`: `restoreKeepsLoadOfSeparateLineage`, `restoreKeepsLoadOfSeparateLineageAfterPurge`,
`restoreRemovesSuccessorAfterLatestVersionWasDropped` and `droppedLoadReturnsIndependentOfTheLoadThatItReplaced`. Only
scripts ran without the fix.

**Cost.** One number per original load in the record of a replacement.
