# W20: `FORCE_NULL ("a,b")` applied to the columns a and b

**Found by** a model, as a tester. `FORCE_NOT_NULL` and `FORCE_QUOTE` shared the code, and a column named `*` meant all
columns.

**Cause.** The parser joined the names with commas, and their users split them again.

**Fix.** `ColumnListText` escapes such names. Other lists keep their text, which is part of a load's digest, so a retry
across the upgrade is still recognized.

**Test.** `SqlCommandTest.appliesColumnListOptionsOnlyToNamedColumns`. The case is the FORCE_NULL line of
`small_client_defects`. Without the fix, only the case was seen to fail. It passes now.

**Cost.** None.
