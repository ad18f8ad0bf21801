# N50: a padded string is not found in a char(n) subquery

- **Found by:** a model, as a tester.
- **Symptom:** `'ab  ' IN (SELECT code ...)` was false for a `char(4)` column that holds `ab`.
- **Cause:** Literals, parameters and casts to `varchar` were compared as `text` in ANY, ALL, row IN and semi-joins.
- **Fix:** Those paths give the operand the type `varchar`, as a plain comparison does.
- **Test:** `OperandTypeTest.charSubqueryIgnoresTrailingSpacesExceptOfText`. Only the tester's script was seen to fail without the fix.

## With the sides exchanged

- **Symptom:** `code = (SELECT 'ab  '::varchar)` was false. So was `coalesce(code, 'x') = 'ab  '`, and `nullif`, `array_position`, derived tables and set operations had the same defect.
- **Cause:** The bound expression has the type `text` for most strings, and only a cast or parameter that was itself the operand got its type back.
- **Fix:** The binder tracks PostgreSQL's string type of every node and column (`StringType`). `StringOperands` trims operands by PostgreSQL's rules, and replaces the special cases.
- **Failed attempts:** Tagging the casts in the bound expression broke `ROLLUP (v::varchar, v)`. Typing only the direct operands compared a `bpchar` parameter in `coalesce`, `CASE` and `least` wrongly.
- **Tests:** `OperandTypeTest.charMatchesPaddedVarcharCastInSubquery` and `stringTypeDecidesWhetherTrailingSpacesCount`, both seen to fail without the fix.
- **Cost:** An operand that may end in a space is trimmed for each row. An existing materialized view whose comparison now binds differently is answered from its table until it is created again.
