# N260: a schema dump did not restore

**Found by** a model, as a tester. The output of `pg_dump` failed for a `char(n)` column, and for a time column whose name needs quotes.

**Cause.** `format_type` dropped the length of `bpchar`, and `reloptions` had the time column's name without quotes.
`information_schema.columns` lacked the length too.

**Fix.** The catalog reports `character(n)`, and quotes the name as it does for `cluster_by`.

**Test.** `DriverTest.restoresDumpOfTable`, seen failing in both forms.

**Cost.** None.
