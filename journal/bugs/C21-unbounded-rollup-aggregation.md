# C21: a view was aggregated in one batch with no budget

**Found by** a model, as a tester. A 3 MB load into a view of 80,000 sketches exhausted 512 MB heaps, and the leader
repeated such a build for ever. `lower(text)` over a whole segment exceeded 64 MiB and blocked `DROP LOAD`. Two sums that
overflowed when merged blocked compaction.

**Cause.** `RollupAggregation` assumed that the row count bounds its memory, but a sketch takes 4 KiB per group.

**Fix.**

- It aggregates and merges in blocks, and emits its table at 8 MiB. Tasks reserve that memory. The size is a constant, since
  another node must be able to compute a lost node's runs again.
- Rows that need several tables are first ordered by key hash. Otherwise each table could repeat every key.
- If a merge raises an error, the rows stay unmerged. Only a query that adds them raises it.
- Rewrites of rollups with sketches use this path too. The [scan kernels](../rollup-building.md) create a chunk's groups at
  once, and refused the view for lack of memory. They had already fixed the text function and the leader's retries.

**Tests.** `MaterializedViewTest.sketchesOfManyGroupsFitTheHeap`, which was seen to fail without the last item,
`textFunctionCoversCompactedLoads` and `statesThatOverflowWhenMergedDoNotBlockCompaction`. The five cases pass.
`sketch_view_exhausts_storage_heaps` also exited with 0 before the fix, with all storage nodes dead. A stricter copy, which
requires the first attempt to succeed and every node to live, was run instead. A cluster of f259730 with overflowing states
and an abandoned build of 200,000 sketches settled after the upgrade.

**Cost.** A split with over 8 MiB of groups is sorted once more. Fewer rollup builds run at once, and rollups with over 16
columns can get more segments. Not measured. An earlier comparison of the two paths gave 740 against 126 ns a row.
