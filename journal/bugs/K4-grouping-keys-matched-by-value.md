# K4: wrong subtotals for a repeated column, a USING column or a cast

Found by a model, with queries derived from other databases' regression suites.

- **Symptom.** `SELECT x a, x b ... GROUP BY a, ROLLUP (b)` never had a NULL `b`. `upper(v)` was not NULL with the key `v::text`.
  `SELECT l.x FROM l JOIN r USING (x) GROUP BY x` failed with 42803, and gave wrong subtotals with `ROLLUP`.
- **Causes.** Keys were matched by value. An inner join's `USING` column was the right column if both were integers of one type; PostgreSQL's is the left.
- **Fix.** [Key identities](../group-key-identity.md). The `USING` column is the first side that needs no conversion.
- **Test.** `GroupKeyDifferentialTest`. Without the fix, 92 of its queries differ.
