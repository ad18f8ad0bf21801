# V5: DDL in a transaction acted on whatever had the name at COMMIT

**Found by** a model, as a tester: after a swap, a staged `CREATE VIEW` read another table, and `DROP VIEW` dropped another view. The same held for `RENAME`, `COMMENT`,
`CREATE OR REPLACE VIEW`, and for grants and owners that name a recreated role or schema. `DROP SCHEMA CASCADE` and `DROP OWNED` dropped tables that were created meanwhile.

**Cause.** These commands name their objects, and are applied again at `COMMIT`. Steps had preconditions only for changed tables, and a lone statement had none.

**Fix.** `NameCollector` lists the names of a change with their IDs in the statement's snapshot. For a cascading drop it applies the change on trial, and records the tables and views that vanish.
The catalog compares both when it applies the command, and fails it with `40001`. Schemas had no identity, so each that is created or renamed now gets an ID.

**Before `finalize-upgrade`** the log cannot hold the new fields. The broker compares them on the latest state and then submits the command without them. That leaves the time of one
submission, in which the catalog still checks ownership by name, and it cannot tell a recreated schema from the original.

**Not chosen.** An ID in each command needs a second variant of about twenty, and does not cover cascades. Carrying the names in `Authorization` would fail an index build at a later rename.
Staging every lone statement would end its adaptation to concurrent loads.

**Test.** `NameResolutionTest.commitFailsIfANameDenotesAnotherObject`, with 20 pairs, alone and beside another change. The case is `view_definition_follows_concurrent_rename`.

**Cost.** The stored fields `ChangeSchema.names` and `Namespace.schemaIds`. A cascading drop is applied once more on the broker, and a staged `CREATE SCHEMA` reserves an ID. Not measured.
