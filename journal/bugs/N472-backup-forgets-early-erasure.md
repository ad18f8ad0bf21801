# N472: a restored backup forgets an erasure from before the upgrade

Found by a model, as a tester.

- **Symptom.** A load was replaced, a subscriber erased, and the upgrade finalized. The cluster refused to bring the original file back. A restored backup accepted it, and the erased subscriber returned.
- **Cause.** Such an erasure is in no load record. The rule read it from the list of erasures, of which a backup keeps only the unfinished ones, and the catalog only the last 1,000.
- **Fix.** A backup writes the rule's result into its load records. The list never evicts such an erasure. A backup of level 5 does not say which tables had one, only whether its cluster had any. If so, its restore counts each table as erased: in the load records or, in a cluster of level 5, by beginning an erasure of each table that has a removed or partial load.
- **Wrong guess:** the first fix marked the tables of every such backup, and did nothing in a cluster of level 5. The tester showed the revival there, and pointed to the summary's `cleanLoadVersion`.
- **Tests:** `UnrecordedErasuresTest`; three of its tests failed with these rules disabled. The tester's script passes.
- **Cost:** after the restore of a backup from before `finalize-upgrade`, a load that was removed or lacks rows cannot be replaced in one step, even if the erasure was of another table.
- **Open, in V17:** a restore by the command of 0.2.0 leaves no mark.
