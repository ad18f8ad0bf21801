# V43: pg_dump failed in the archive formats, and wrote views that did not restore

**Found by** models, as testers of clients and pipelines.

| Symptom | Cause | Fix |
|---|---|---|
| `pg_dump -Fc` failed. | It reads three columns of `pg_database`, and `pg_db_role_setting` and `pg_shseclabel`, which were missing. | They exist. |
| `pg_restore` then failed at the first rows. | It sends two empty lines after the end marker of `COPY`. | The text format allows them. |
| A view of `raw.calls` and `mart.calls` did not restore after a rename. | The replaced table got its bare name as an alias. In a subquery, its qualifier could then denote the other table, without an error. | Such a table gets an alias of its own. `QualifierResolver` finds the table of each qualifier by the nesting of `SELECT`s. |
| A materialized view with `*` did not restore after `ADD COLUMN`. | The text was dumped as written. | The star is expanded to the columns that it had. |

**A wrong answer in the first fix,** found by a model as a tester: a qualifier that denoted a subquery with the alias `calls` was rewritten to the outer table, so the restored view had other rows.
The resolver now knows the aliases of subqueries and functions, and that a subquery in `FROM` does not see its siblings. It still works on tokens, not on the binder's resolution.

**Test.** `NamespaceClientTest.restoresViewsFromAnArchive` replaces two expected failures. It found the second row.

**Cost.** None.
