# LATERAL, recursive CTEs and row membership

## Problem

All three were refused. Each needs a query that is run again with other inputs, which correlated
subqueries already did: bind again with the outer values as constants, so that they prune.

## Decisions

- `Correlation` now holds that mechanism for all of them. A `LATERAL` item returns a lazy view of its
  rows, which `Unnest` expands. One array per column was the first idea; it would run a volatile subquery
  once per column. The `ON` condition is evaluated inside the lateral query, which makes a left join
  only a matter of padding.
- Decorrelating `LATERAL ... ORDER BY ... LIMIT` into a window was not built. Per key, the query uses the
  cluster key or an index, whereas a window streams the table through the broker. With millions of
  distinct outer values both are too slow.
- A recursive CTE plans its recursive term in each iteration, with the previous rows as a small join
  input, so their keys prune the table. It runs to its end before the first row is returned; an endless
  recursion that relies on an outer `LIMIT` ends only by a timeout or the memory limit.
- `(a, b) IN (subquery)` is a hash lookup on the broker behind one `IN` list per column. The lists are
  implied also in three-valued logic: if the row test is NULL, no column's test is false. Expanding to an
  OR of ANDs would run on storage nodes, but linearly in the subquery's rows.
- `EXCEPT ALL` and `INTERSECT ALL` count each row's copies per operand, which storage nodes do, and
  repeat the row on the broker.
