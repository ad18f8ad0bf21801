# C11: an error in a rollup's expression failed loads

**Found by** a model, as a tester. With a view of `sum(a / b)`, every load that held a row with `b = 0` failed.

**Cause.** The error of a derived copy was treated as one of the load.

**Fix.** The load commits without parts of that rollup, and queries read its rows from the base layout; see
[table design](../../docs/table-design.md#rollups). [C21](C21-unbounded-rollup-aggregation.md) covers errors in merging states.

**Test.** `AccessPathTest.rollupErrorLeavesItsLoadUncovered`. There is no case script.

**Cost.** Queries scan the loads that a rollup does not cover.
