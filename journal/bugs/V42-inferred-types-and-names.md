# V42: inferred types, DELETE keys, casts and qualified columns

**Found by** models, as testers of reports and pipelines.

| Symptom | Cause | Fix |
|---|---|---|
| After `CREATE TABLE … AS SELECT 0.5`, a row with 12.5 failed with `22003`. | The column got the precision that binding infers for a literal, or passes on through `min` or a window function. | `FractionDigits`, which follows PostgreSQL's rules for type modifiers, also tracks the precision of `numeric` and `varchar`. A column without a declared one gets 38 digits, or no length. |
| `DELETE … USING` by 480 keys failed with `54000`. | The key columns were chosen by bare names, so another table's `id` made the target's `id` a key. | The conditions are bound as a subquery of the target, and the keys are its outer columns. `ColumnNames` is gone. |
| `INSERT` of a timestamp into a `time` column failed with `42804`. | These casts were explicit only. | They are assignment casts. |
| `ARRAY[1, '2.5']::numeric[]` failed with `22P02`. | The items were first converted to a common type, except for `timestamptz[]`. | Each item is cast. This also corrects `ARRAY[1, 2.50]::text[]`. |
| `skipline.schema.table.column` failed with `42P01`. | The parser kept the database in the qualifier. | It drops it. |

**Tests.** `WriteDifferentialTest.createdTablesKeepOnlyDeclaredPrecisions` and `assignmentConvertsToTime`, `DeleteTest.keysAreOnlyTheColumnsOfTheTarget`,
`NamespaceClientTest.columnMayBeQualifiedWithItsDatabase` and six queries in `syntax.sql`. They replace four expected failures. The `DELETE` was seen to fail only in its case.

**Cost.** `min(charge)` and the like now give a column of 38 digits, which is stored as a wide decimal. Its effect on scans was not measured.
