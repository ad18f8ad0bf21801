# Views, schemas and changes of columns

## Problem

Analysts could not share a definition, dbt could not build a model, and a misnamed or too narrow column meant reloading
the table. An earlier version (f6b48f3) had most of the statements but no tests. It refused to rename anything that a
view or rollup read, dropped a column's values at the next compaction, and rewrote the table inside `ALTER TABLE`.

## How a view remembers its meaning

| Option | Verdict |
|---|---|
| Store the bound plan | Binding folds `now()`, subquery results and the session's zone, and plans are no stored format. |
| Store the text, and rewrite it at each rename, as SQLite does | The catalog would need the parser and binder. Output names, `USING` and `*` each need a rule. |
| The text, and the columns whose *names* occur in it (f6b48f3) | `a.id` made the view depend on `b.id`, so `DROP COLUMN ... CASCADE` dropped views that PostgreSQL keeps. |
| The text, and for each name in it the relation and the column IDs that the binder resolved (chosen) | Renames touch no text. The view sees only those columns, under their old names, which also freezes `*`. |

The price is `pg_get_viewdef`, which must print text that means the same today. It replaces only the changed names: with an
alias, or with a subquery that restores the old column names. A rollup cannot read a subquery, so it gets a list of column aliases.
The differential test runs every printed query on PostgreSQL after every change.

f6b48f3 cast a view's outputs to its stored types. The binder gives `1.5` the type `numeric(2, 1)`, so replacing an inner view with
`1000.125`, which PostgreSQL allows, would overflow in the outer one. Outputs now keep the types of the current query.

## Names

Tables stay keyed by one string, `schema.name`, or the bare name in `public`, so released catalogs, system tables and messages
need no change. A released table may have a dot in its name. The catalog therefore refuses a schema that would capture one, and
remembers dropped schemas: otherwise a restored table, or one that is created during the drop, would land in `public` as `"raw.calls"`.

The cache of whole plans was keyed by table names and part IDs. With renames, `a LEFT JOIN b` has the same key after a loaded and
an empty table swap names. The key now includes table IDs.

## Columns

- A dropped column is a removal without parts. The table lists it as restorable, and rewrites carry it along until the grace
  period ends. Retaining the parts instead would keep a second copy of each day that is compacted meanwhile.
- `--replace` skips unchanged content unless a column was added, which it detects by the last column ID. After widening
  `timestamp(0)`, the same file has other values. So every change of a column skips one ID, and no new field is compared.
- Only changes that keep the stored representation are offered. Others need a conversion in every reader, synopsis and
  membership filter, or a rewrite under a new column ID with loads paused, as in f6b48f3.
- No read relies on the sort order, so `cluster_by` needs no rewrite to be right. The table records the next write ID, and
  compaction rewrites the base parts of earlier writes. f6b48f3 rewrote them in the statement, and forgot the rest if it was interrupted.

## Found by a tester

The tester is a model that wrote none of the code. It compared a running cluster with PostgreSQL.

| Fault | Repair |
|---|---|
| A file's digest covers the IDs of the columns that its path fills. After `day` was renamed or dropped, `day=5/a.csv` had another digest and loaded twice. | A second entry covers the directories as they are written. Recomputing the old digest would need every name that each column ever had. |
| `load --table a.b` no longer found a released table `"a.b"`. | The command asks whether `public` has that table. |
| A view's timestamp literal took the reader's zone in `UNION`, which coerces it to text first, and in `ARRAY[...]::timestamptz[]`. | Every coercion counts, and the items of such an array are cast one by one. |
| `'t'::regclass` in a view followed the reader's `search_path`. | Refused. Recording it as a source would make renames rewrite literals. |
| `SET SCHEMA public` moved an index `"a.b"` into schema `a`. | Refused. |

No fault showed in these runs:

- A rolling upgrade from a build of b457c9a and back, with tables named `"raw.calls"`, `raw` and `"system.loads"`.
- Twelve widenings of a table with six indexes and 80,000 rows.
- Five changes of `cluster_by`, each followed by the kill of a node, under 27 loads and 1,233 reads. The catalog was then restored onto empty disks, and a dropped column still had its values.

`ALTER SCHEMA ... RENAME` and a list of actions are each one `ChangeAll` of existing changes, so neither adds a stored format.
