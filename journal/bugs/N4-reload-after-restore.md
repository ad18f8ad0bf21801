# N4: a reload after a restore left an added column NULL

**Found by** a model, as a tester. A load was overwritten after ADD COLUMN and restored. Reloading it succeeded and
changed nothing.

**Cause.** The restored record took the column count of the load that it displaced.

**Fix.** It keeps its own. If the displaced load had the same input with more columns, that version is remembered as
removed, so its late retry gets 23505.

**Test.** `LoadOutcomeTest.reloadAfterRestoreFillsAddedColumn` failed without the fix. The case passes in a copy that
uses `--replace`, since `--overwrite` was removed.

**Cost.** None.
