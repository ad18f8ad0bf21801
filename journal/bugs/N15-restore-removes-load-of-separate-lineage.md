# N15: a restore still removed a load that had replaced nothing

**Found by** a model, as a tester. b replaced a, d replaced c, and e replaced b and d. Restoring c and then a left
only a.

**Cause.** The restore of c removed e, a successor of a, and so made c a successor of a.

**Fix.** A restore does not change the successors of a removal whose lineage was separate until one commit replaced
both. A restore that removes no load now links its loads to their replaced descendants, so that restoring e removes
both a and c.

**Test.** `RemovalLineageTest.restoreKeepsLoadOfSeparateLineage`. Only the tester's script ran without the fix.

**Cost.** None measured.

**Remaining.** By the code, the lineages are told apart only while the removal of b and d exists.
