# N60: restores left a load beside its replacement

**Found by** a model, as a tester. b replaced a, c replaced b, and c was dropped. Restoring b and a, in either order,
left both live.

**Cause.** The replacement by c took b off the successors of a's removal, and a restore that removed no load did not put
it back.

**Fix.** The roots of [N15](N15-restore-removes-load-of-separate-lineage.md).

**Test.** `RemovalLineageTest.restoreRemovesSuccessorAfterLatestVersionWasDropped`. Only the tester's script was seen to
fail without the fix. It passes.
