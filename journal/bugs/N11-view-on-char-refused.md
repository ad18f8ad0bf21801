# N11: a view with a `char(n)` column was refused

**Found by** a model, as a tester. Grouping by such a column, or taking its `min`, gave `0A000`.

**Cause.** The definition was bound as a statement, which adds a projection that pads its results. `RollupBinder` took that
for another clause.

**Fix.** It is bound without the padding, which the statement that reads the view adds.

**Test.** `MaterializedViewTest.viewHasCharColumns`, which was not run without the fix. The tester's script passes.

**Cost.** None.
