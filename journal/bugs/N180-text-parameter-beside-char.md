# N180: a parameter's declared string type was ignored

- **Found by:** a model, as a tester.
- **Symptom:** `code = $1` on a `char(4)` matched `'ab '` although the client had declared `$1` as `text`. A `bpchar` parameter kept its trailing spaces beside a `text`. `code = coalesce($1, code)` changed its answer after a Describe.
- **Cause:** `text`, `varchar` and `bpchar` parameters all became `text`, as did every inferred string. A comparison then treated each as `varchar`.
- **Fix:** A parameter keeps its declared type, for the rules of [N50](N50-string-in-char-subquery.md). Describe infers `bpchar` and `varchar` as PostgreSQL does, because some drivers declare the described types in their next Parse.
- **Test:** `SessionSemanticsTest.parameterTypeDecidesWhetherTrailingSpacesCount`, seen to fail without the fix.
- **Cost:** A client that declares a padded value as `text` no longer finds the `char(n)`, as in PostgreSQL.
