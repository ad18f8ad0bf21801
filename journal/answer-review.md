# Review of the read path for wrong answers

## Method

A model that had written none of the code read the planner and the partitioning of the exchange for places where two
new features meet. Each suspicion became a query that ran against PostgreSQL 15 on one busy machine with three storage
nodes. The scripts for the random runs were temporary; each fix has a permanent test.

## Faults

| Fault | Cause | Test |
|---|---|---|
| With a learned rollup, `starts_with(c, 'ab ')` on a `char(n)` found no rows, and `left(c, 3)` merged groups. | The prefix key was cast back to `char(n)`, which trims it. Such columns now get no prefix keys. | `RollupMatcherTest` |
| `c = $1` missed a padded value that the client had just read. Joins and `IN` of `char(n)` with `varchar` lost rows. | Only untyped literals were trimmed. | `time-and-char.sql`; parameters were checked once with psycopg |
| `INSERT ... SELECT` and `UPDATE` stored a `char(n)` in a text column with its padding. | Their source was bound like a result for the client. | `SqlFeatureDifferentialTest` |
| `ALTER COLUMN ... TYPE char(n)` kept the trailing spaces of a `varchar`. | It counted as a widening. Found by reading, and run only after the fix. | `SqlFeatureDifferentialTest` |
| `RANGE` frames over a `time` were empty near midnight. | The bound wrapped. PostgreSQL also ignores the offset's days. | `time-and-char.sql` |
| Four small tables with outer joins and an empty input planned until the timeout. | A key filter on a finished stage made it a stage again, whose keys filtered the other. | `StagedPlanTest` |
| 64 tables and a correlated subquery raised `XX000`. | More inputs than bits in the masks of `JoinGraph`. | `StagedPlanTest` |
| A join on `coalesce(y.k, 0)` above a left join on the same expression lost rows. | Dynamic filters assumed that the expression kept its values. Another change fixed it during the review. | `joins.sql` |

Stages now end because one passes its keys on only if it read a table, merged inputs or removed rows. A limit on the
number of stages would have hidden the loop. The first two tests for it passed without the fix; the loop needs
expression keys and five inputs, so the test draws random joins.

Declaring every string parameter as `varchar` would be exact, but changes the types of results. Parameters are
retyped only beside a `char(n)`, so one that a client declares as `text` is trimmed where PostgreSQL's is not.

## Found right

| Run | Size | Differences |
|---|---|---|
| Random joins, subqueries, windows and rollups, on keys of mixed types with NULLs, with `distribution` `auto` and `always` | About 4,300 queries | The faults above, the `coalesce` case below, and one slow query |
| Learned and declared rollups and indexes and a hot key, with stray rows, between loads, `DELETE` and `UPDATE` | 5,520 queries after the prefix fix | None |
| An index and a view with stray rows through `DELETE`, `DROP LOAD`, a restore and retention | 6 queries at each step | None |
| Joins, windows and `NOT IN` of 1.2 million rows with heaps of 512 MiB | 12 queries | None; see the errors below |
| Savepoints, temporary tables, a cursor, `REPEATABLE READ`, time zones, dropped and retyped columns, volatile conditions | About 170 statements | The faults above, and `search_path` below |

## Left alone

- `coalesce(v, 'a') = c` and set operations of `char(n)` with another type compare as `text`. `octet_length` and
  `array_agg` see no padding. `search_path` cannot put `pg_temp` last. All are documented.
- With a query limit of 123 MiB, `NOT EXISTS` with an inequality and `EXCEPT ALL` over 1.2 million rows of `char(40)`
  fail with `53200` although those operators should spill. The cause was not traced.
- A correlated subquery that is not a join takes milliseconds per outer value, so 3,000 values exceeded a timeout of 6 s.

## Not checked

Node faults during an exchange, several brokers and their shared cache, indexes with many buckets, and whether the
large queries did spill. There are no deletion vectors to check, since `DELETE` rewrites segments.
