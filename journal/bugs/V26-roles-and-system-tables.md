# V26: temporary tables ignored SET ROLE, and `system` tables used the wrong rights and state

**Found by** a model, as a tester.

| How it showed | Cause | Fix |
|---|---|---|
| After `SET ROLE`, a role read and emptied another's temporary table. | Every role with `TEMPORARY` counted as the owner. | `SessionCatalog` records the creator, and the session's `Rights` compare with it. `READ` and `LOAD` apply as on other tables. |
| A view of `system.loads` omitted rows by its reader's rights. | Computed tables got the session's rights. | They get those of the view's owner, and the view is then a security barrier. |
| `system.loads` and `system.removals` listed uncommitted changes. | They read the state with the transaction's steps. | The lease also gives the state without them. |

**Not chosen.** With temporary owners in the catalog's `AccessControl`, `DROP OWNED` would become a step that is partly temporary. `system.queries` and `pg_stat_activity` still depend on
the current role, as PostgreSQL's do; otherwise an existing view would show every user's statements.

**Tests.** `NameResolutionTest.temporaryTableBelongsToItsCreator`, `viewReadsASystemTableAsItsOwner` and `systemTablesOmitUncommittedChanges`. The cases are `temporary_table_ignores_set_role`,
`view_of_system_table_uses_reader_privileges` and `system_tables_show_uncommitted_load`.

**Cost.** An existing view of a `system` table shows its readers what its owner sees.
