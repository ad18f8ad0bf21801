# Roles, owners and grants

## Problem

`READ` let any analyst export every phone number, and the hourly pipeline needed `ADMIN` to replace a load. An earlier attempt (removed in
a1ef3da) had no tests. It keyed grants by name, and had no grantors, grant options or `NOINHERIT`.

## What is stored

| Option | Verdict |
|---|---|
| Grants by relation and column name (a1ef3da) | Every editor's renames had to be followed, a restored table lost its grants, and a `REPEATABLE READ` snapshot needed two checks, because a name can pass to another table. |
| Grants by relation and column ID (chosen) | Renames and restores need no code. A statement checks the latest grants against the IDs of its snapshot. Only a replaced view keeps its ID with other contents, so its old text fails with `40001`. |
| A list of `aclitem`s, as in PostgreSQL | A check would read 2,000 items. Grants are grouped by grantee, so it makes one lookup for each inherited role. |
| The creating administrator as owner, as in PostgreSQL | `DROP USER` and `REVOKE ADMIN` would change their released meaning, and old tables have no creator. |
| One owner for all administrators, with no entry (chosen) | A catalog of protocol 4 needs no migration, and nothing new is stored before the upgrade is finalized. |

## Where it is checked

`Rights` answers every question, on brokers and in the catalog. Reads are checked while binding, which precedes every cache, rollup and index,
and which each execution of a prepared statement repeats. Users who may read the same rows therefore share cache entries.
A denied column is bound as NULL and also marked, so a path that missed the mark would still read nothing.
A change carries its requirements to the catalog. `GRANT` itself is decided only there, since the grantor depends on the state at the commit.

A pending definition runs in the context of the next statement. Its authorization used to stay in that context. That was harmless with `ADMIN`
alone, but would have given a new table the wrong owner after `SET ROLE`.

## Security barriers

A view that hides rows is bound under `OFFSET 0` if its reader cannot select its sources. `SecurityBarriers` moves conjuncts that cannot fail
below it, and removes it where nothing above can fail, or where only scans filter, since a scan evaluates the view's conjuncts first.
An aggregate that can fail keeps it above a join, since early aggregation could exhaust memory on hidden rows.
Keeping every barrier would move all aggregation of restricted users out of the scans, and bypass rollups.

Without barriers, 3 of the test's 10 views printed a hidden value in a cast error: a filtered join to a dimension, `HAVING` and `EXCEPT`.
The other joins were safe only because their small input ran first.

Wrong guesses, both found by comparing the outcome for a hidden row with that for an absent one:

- "A function that cannot fail for some rows cannot fail." `AT TIME ZONE 'Nowhere'` and `date_bin('0 seconds', ...)` fail when a storage node
  compiles them, which it does only if pruning leaves a chunk. The broker now compiles every call of such a query first.
- "`date_bin` fails only at the ends of the range of timestamps." With a stride of 3,000,000 days it fails for every time before an origin
  that the reader chooses.

`EXPLAIN` of such a view is refused rather than redacted: the plan has the view's literals and the results of its subqueries, and
every figure counts hidden rows.

## Leaks that an independent test found

A model that had not written the code read it and queried a local cluster as a restricted user. Each leak was an error that a hidden row caused.

| Query | What it showed | Fix |
|---|---|---|
| `WHERE number = 1` on a view with `code::int AS number` above a join, `HAVING` or `EXCEPT` | The hidden value. The comparison cannot fail, but took the view's cast below the join. | A predicate on a column whose definition can fail stays above the barrier. |
| `date_trunc('millennium', CASE WHEN code = 'x' THEN '4714-11-24 BC' END)`, and the same with `AT TIME ZONE` | Any one bit of a hidden row. "Fails only at the ends of the range" is no protection if the reader chooses the operand. | A time function crosses a barrier only within three calls of a column that the reader did not compute or join in. |
| `CASE WHEN code = 'x' THEN inet '::1' END & inet '1.1.1.1'` | The same | `&` and `\|` of addresses are declared as able to fail. |
| `ARRAY[...]::text`, nested 30 times, which doubles each quote | The same, through the size limit of a result | Calls that build arrays or copy long constants stay above the barrier. |
| `t AT TIME ZONE code`, where `code` is a subquery of a view that returns no row | The subquery's result, which had become a constant argument | The barrier stays if something that can fail reads a constant column. |

Declaring all time functions as failing would have been simpler, but would keep `GROUP BY date_trunc(...)` on every view with a join out of the scans and rollups.

Still open (N301): pruning reads the synopses of hidden rows, so `max_rows_read` tells a hidden value from an absent one, as the duration does.
Closing that needs synopses for each view, or no pruning by a reader's predicates. Learning builds a restricted reader's expressions on all rows.
Its errors reach only administrators, but the bytes count in `system.nodes`. Excluding those queries would end learning for most analysts.

## Comparison with PostgreSQL

`AccessDifferentialTest` draws grants, memberships, owners, DDL and queries for five logged-in roles, and compares each SQLSTATE, the rows, the ACLs and the
inquiry functions. It found one bug: `OWNER TO` the current owner needs ownership of a table, but not of a schema.
A statement with two faults can fail for another reason than in PostgreSQL, which resolves all names first.
The test avoids column grants by other roles, which PostgreSQL keeps when their grantor loses the option on the table.

pg_dump reads column grants with `PREPARE` and restores delegated ones with `SET SESSION AUTHORIZATION`. Without both statements, one column grant broke every dump.

## Cost

Broker CPU per cached query of one tower on 40 million rows, in three alternating rounds of 3 s with 2 pgbench clients. One broker and one storage node
shared 4 cores of a busy machine, and the JIT was still warming up. The catalog had 2,000 users, each with a grant on the table. Each restricted user was in 50 roles.

| User | Reads | µs per query |
|---|---|---|
| `READ`, in one role | Table | 513, 476, 361 |
| `SELECT` through its last role | Table | 431, 473, 355 |
| `SELECT` on two columns | Table | 594, 537, 390 |
| `READ`, in one role | Filtering view | 591, 427, 418 |
| `SELECT` on the view alone | Filtering view, with a barrier | 782, 426, 464 |

A table grant costs less than the noise. In the last round, column grants added about 30 µs and a barrier about 45 µs. The previous build and the blend were not measured.
