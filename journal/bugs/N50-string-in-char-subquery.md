# N50: a padded string is not found in a char(n) subquery

- **Found by:** a model, as a tester.
- **Symptom:** `'ab  ' IN (SELECT code ...)` was false for a `char(4)` column that holds `ab`.
- **Cause:** Literals, parameters and casts to `varchar` were compared as `text` in ANY, ALL, row IN and semi-joins.
- **Fix:** Those paths give the operand the type `varchar`, as a plain comparison does.
- **Test:** `OperandTypeTest.charSubqueryIgnoresTrailingSpacesExceptOfText`. Only the tester's script was seen to fail without the fix.
- **Open, not attempted:** a `varchar` cast or parameter inside the subquery is still `text` (`OperandTypeTest.charMatchesPaddedVarcharCastInSubquery`, an expected failure).
