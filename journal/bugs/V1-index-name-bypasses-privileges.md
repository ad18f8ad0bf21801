# V1: an index with a table's name gave any user that table

**Found by** a model, as a tester. A user with only `READ` named an index on a temporary table `calls`, and then truncated, altered and indexed `public.calls`.

**Cause.** Each name was resolved twice. `DefinitionRequirements` used `CatalogObjects.findRelation`, which finds indexes, and checked the user's own index.
The tasks used `QueryProcessor.getTable`, which skipped indexes, and changed the table. An index in any earlier schema of the path did the same.

**Fix.** `DefinitionRequirements` is deleted. A task resolves a name once, through `RelationFinder`, which takes the requirement as an argument and checks it on the object
that it returns. A materialized view needs the ownership of the table ID in its change. Queries now resolve names as DDL and `regclass` do, and as PostgreSQL does: an index hides
later relations (`42809`). All of this is in the broker, so it holds before `finalize-upgrade`.

**Not chosen.** Making the two resolvers agree, alone, would leave two lists of what each statement names. Deriving the requirements from the finished `SchemaChange` gives other
errors than PostgreSQL's, and none for a statement that `IF EXISTS` turns into nothing.

**Test.** `NameResolutionTest.shadowedNamesGiveNoAccess` runs 44 kinds of statement, in two spellings and with seeded search paths, under nine kinds of shadowing object. On 906d618a it failed for the
three kinds with an index. The case is `index_name_shadows_privilege_check`.

**Cost.** A query of a name that an index hides now fails. `ALTER TABLE`, `TRUNCATE` and `CREATE INDEX` of an administrator now list the relations once, as other DDL did; not measured.
