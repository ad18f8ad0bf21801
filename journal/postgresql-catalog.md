# PostgreSQL catalogs and transactions for existing clients

## Problem

psql, pgjdbc and SQLAlchemy discover tables with long queries on `pg_catalog`, and drivers open a
transaction before any statement. Skipline has no OIDs and cannot undo DDL.

## Catalog queries

Recognizing each client's query text was not built: the text changes with every client version. The
catalog tables are instead computed from the statement's snapshot and queried with the ordinary operators.
The server reports version 15 so that clients choose one known set of columns. OIDs are hashes of names,
so all brokers agree on them without any stored state.

Tried against a cluster: Debian's psql 15 and conda-forge's newer psql, pgjdbc 42.7, SQLAlchemy 2 with
psycopg 3 and pandas, and Superset 4.1.2. `CatalogClientTest` repeats psql, pgjdbc and SQLAlchemy. Superset
was driven once through its REST API, not in a browser: a connection, a dataset, a saved time-series chart
with a series limit, and its data. That chart joins `calls` to a grouped subquery of itself. Grafana was
not available, so its queries in the test are modelled on its macros, not captured.

pgjdbc worked at once. The others failed first on:

- `int2vector`. Treating it as `smallint[]` was a wrong guess: SQLAlchemy splits its text form at spaces.
  It is now an array type with its own output and subscripts from 0.
- Functions and columns that are bound but never evaluated, such as `pg_partition_ancestors`,
  `pg_constraint.connoinherit` and `text[] || text[]`. A newer client can need more of these.

`regclass` as a real type would have added a case to every kernel and wire format for the catalog's sake
alone. A cast to it converts a name to an OID or an OID to a name, which covers these clients.
That gave wrong text, and [was replaced](bugs/K5-types-that-clients-see-as-text.md) by a marked `bigint`.

## DDL in a transaction block

The first version (commit 755d1d7) refused all DDL in a block, which breaks
`connection.execute("CREATE TABLE ..."); connection.commit()` with a driver's defaults. Running it at once
and dropping the table on `ROLLBACK` was rejected without being built: another session could load rows in
between and lose them. A single DDL statement is now checked when it arrives and committed at `COMMIT`. Any
further statement in that block fails, because it could not see the change.
