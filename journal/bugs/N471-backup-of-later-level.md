# N471: a backup of an upgraded cluster makes the members of one in mid-upgrade diverge

Found by a model, as a tester.

- **Symptom.** `backup restore` of a backup of feature level 6 into a cluster of level 5 succeeded. A member of 0.2.0 could not decode the staged catalog, took the commit for rejected and diverged.
  After a return to 0.2.0, the restored table was gone, and another table's acknowledged rows were unreadable, since the other members had compacted them.
- **Cause.** A backup stored feature level 0, and nothing compared levels.
- **Fix.** A backup stores its cluster's level, and the command refuses a cluster of a lower one before it stages anything. The check is not in the catalog's apply step, where only the new members would have it.
- **Test:** `UnrecordedErasuresTest.clusterOfALowerFeatureLevelRefusesTheBackup`, seen failing with the comparison disabled. The tester's script passes.
- **Cost:** finalize the target's upgrade first.
