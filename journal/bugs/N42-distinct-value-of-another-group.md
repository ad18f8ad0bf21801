# N42: a `DISTINCT` aggregate used another group's form of a value

**Found by** `ScanOutcomeDifferentialTest` in its first run. `sum(DISTINCT CASE WHEN b THEN price ELSE 0 END)` gave `0.0000` for a group
whose only value is `0`.

**Cause.** All groups shared one dictionary of boxed values, under SQL equality, so the first of several equal forms stood for all.
That covers numeric scales, `1 day` and `24 hours`, and `0` and `-0`, in `sum`, `avg` and `array_agg`.

**Fix.** The dictionary's key includes the group.

**Tests.** `ScanOutcomeDifferentialTest.numericScalesMatch`, which failed without the fix, and `.distinctAggregatesUseTheirGroupsOwnValues`.

**Cost.** One more hash table entry for each distinct pair of a group and a boxed value. Not measured.
