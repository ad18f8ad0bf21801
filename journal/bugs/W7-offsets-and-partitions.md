# W7: `load` dropped offsets and partition values

**Found by** a model, as a tester. Two instants became one `timestamp`, Hive partition columns were NULL, and the float
19.99 gained digits.

**Fix.** Offsets are converted to the load's zone, partition values come from the path, and a float converts as its
text. See [Reading files without guessing](../input-detection.md).

**Tests.** `TextInputTest.normalizesSpellings`, `LoadCommandTest.loadsHiveDirectoryAndPrintsWhatItSkips` and
`ParquetInputTest.convertsValueAsItsText`. The cases `hive/` and `offset.csv` give the expected rows.
