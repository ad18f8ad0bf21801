# N472: a restored backup forgets an erasure from before the upgrade

Found by a model, as a tester.

- **Symptom.** A load was replaced, a subscriber erased, and the upgrade finalized. The cluster refused to bring the original file back. A restored backup accepted it, and the erased subscriber returned.
- **Cause.** Such an erasure is in no load record. The rule read it from the list of erasures, of which a backup keeps only the unfinished ones, and the catalog only the last 1,000.
- **Fix.** A backup writes the rule's result into its load records. The list never evicts such an erasure. A backup of level 5 does not say which tables had one, so its restore counts each as erased.
- **Tests:** `UnrecordedErasuresTest`; three of its tests failed with these rules disabled. The tester's script passes.
- **Cost:** after the restore of a backup from before `finalize-upgrade`, a load that was removed or lacks rows cannot be replaced in one step, even if nothing was ever erased.
- **Open, in V17:** a restore into a cluster of level 5 cannot store that mark, since 0.2.0 does not know its field, and a restore that 0.2.0 has made left none.
