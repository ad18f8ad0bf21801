# V37 and L4: a DELETE or an erasure took away what the cluster had learned

**Found by** a model, in runs of the blend on 30 machines and of `bench catalog`.

**How it showed.** After an erasure of 1,000 subscribers at 600 queries/s, 12% of the queries failed, short ones too. A `DELETE` from every part of 13 months stalled catalog reads for 3 s.

**Cause.** The commit discarded the learned parts of every day that lost a row, and each phase of an erasure dropped every learned rollup with a constant. The commit also repeated each segment of each part.

**Fix.** The `DELETE` corrects the learned parts before it commits, and names only the new deletion vectors. [learned-parts-and-deletes.md](../learned-parts-and-deletes.md) has the options and the measurements.
Both need feature level 6.

**Tests.** `LearningTest.deletesAndErasuresKeepLearnedPartsCurrent` failed with the correction turned off. `DeletionEditorTest` has the catalog's side.
`ErasureTest` had checked that no learned rollup keeps a literal, but none has been learned with one since [E1](E1-learned-literals.md). It now creates such a rollup as 0.2.0 did, and failed with the drop turned off.
It also asserts that a rollup with a permitted constant stays.

**Cost.** A `DELETE` takes as long as the builds of its days' learned rollups, up to half of its timeout.

**Remaining.** `RESTORE REMOVAL` of such a `DELETE` still discards the learned parts of all its days. The cold start of V37 is a matter of scheduling.
