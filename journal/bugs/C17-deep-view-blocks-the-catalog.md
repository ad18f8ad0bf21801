# C17: one deep view stopped every catalog change

**Found by** a model, as a tester. After a view that adds 163 columns, every load and DDL statement failed with `40003`,
also after `DROP` and a restart.

**Cause.** The log entry nested exactly 500 levels, which is Jackson's default limit. It committed, but its commit marker
nests deeper and could never be encoded.

**Fix.** `CatalogCodec` has no limit on depth, names or strings, and tolerates colliding names, because any of them could
reject a committed value. A blocked cluster therefore writes its marker after the upgrade. The recursion is bounded at
admission instead: a view's stored expressions, implicit casts included, have at most the 300 levels of a statement.

**Snapshot size** (found by reading). A message holds 1 GiB, which many large views could exceed, and a snapshot repeated a table's views for each
restorable removal. All definitions together may now take 128 MiB, and a removal of loads keeps only the views' names.
`DefinitionLimitsTest` covers both; `removalsDoNotCopyViews` failed without the fix. Each broker checks its own copy of the state, so concurrent
statements can exceed the limit by their own size. The records of files and loads have no limit.

**Tests.** `MaterializedViewTest.deepestViewsSurviveLoadsAndRestart` and
`CatalogCodecTest.encodesDeepExpressionsAndLongMapKeys`; neither was run without the fix. The case
`deep_view_blocks_catalog_writes` passes. A script blocked a cluster of f259730 and restarted it on the fixed code: a load,
`CREATE TABLE` and the view then worked. That upgrade has no test in the project.

**Cost.** None in format or protocol.
