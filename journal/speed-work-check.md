# Independent check of the speed work

A model that had written none of the code read work stealing, the new caches, lookup tables, keyed groupings and the changes to learning, and then tested them
on one busy machine: three storage nodes and two brokers on four cores, with tables of up to 4.3M rows. The scripts were temporary. The reference was
`skipline.pruning = off` in the same snapshot, or PostgreSQL 15 where the table says so. The first build preceded keyed groupings; the second is 1717cad0.

| Area | Inputs | Compared | Different |
|---|---|---|---|
| Learned rollups and indexes, cached periods; first build | Random time keys and comparisons in six zones across DST changes, NUMERIC states, distinct counts at the ends of each integer type; 64 concurrent loads, drops, replacements, overwrites and restores | 3,145 queries, 1,872 planned with learned data | 0 |
| The same with keyed groupings; second build | 25 such changes | 1,097, of which 264 had a keyed plan | 0 |
| Work stealing; both builds | 14 shapes with top N, exchanges, windows and joins, while one node after another was stopped for 5 to 600 ms at a time; two nodes killed in the second build | 1,692, with 410 steals, 56 hedges and 2 retries | 0 |
| Cached periods; first build | Three time types; late, stray and NULL times, rollback, savepoints, column changes, `TRUNCATE`, re-creation, a temporary table, time zones | 540, of which 54 were equal errors | 0 |
| Lookup tables; first build, and `IN` and `EXISTS` in the second | NULL, negative, duplicate and out-of-range keys; inner, left, semi and anti joins; changes of the dimension, also uncommitted | About 80, of which about 30 used a table | 0; in three the reference ran out of memory |
| Keyed groupings of a declared index | Sorts, windows, set operations and joins above them; NULL keys, strays, a dropped load, another `cluster_by` | 108, of which 63 read the index | 0 |
| Learned indexes that omit NULL keys | Predicates that accept NULL | 13 | 0 |
| Joins on `IS NOT DISTINCT FROM`, against PostgreSQL | 14 types | 336 | 0 |
| Spellings of grouping keys, against PostgreSQL | The select list is exactly the two keys | 3,382 | 45 |

`bench faults --seed 71` on the first build ran seven scenarios: 11 faults, 43 acknowledged writes, 6,399 checked and 851 failed queries, and no violation.
818 of the failures were in `kill_broker`. It shared its four cores with the cluster above, and its longest recovery took 102 s.

## Findings

None is fixed.

- **Two `COLLATE` clauses in a row.** In `GROUPING SETS ((t COLLATE "C"), ((t COLLATE "C") COLLATE "C"))` both are one key, and PostgreSQL has two. The 11 of the 45 differences that were read are all of this kind.
- **Other spellings.** With `HAVING`, or with selected expressions that only resemble a key, 37 of 980 queries differed. Some have one `COLLATE`, `x IN (1, 1)` or `NOT x <> 1`. It was not examined which system is right.
- **Rows of tabs.** A CSV input whose only content is a tab in a text field can replace a load. Only spaces count as blank.
- **A small load can disable a lookup table.** After a load with one value in a text column of the dimension, the join shuffled both sides; with two values it did not.
  `SynopsisStatistics` probably takes the part without a value set for one with unknown values.
- **Subqueries over a table of 4.3M rows.** `(SELECT tier FROM dim WHERE id = k)` as a grouping key was canceled after about a minute. `k IN (SELECT id FROM dim)` as a key or below an `OR` failed with `53200` on a 1.2 GB broker.

## Not tested

`SET ROLE` with cached results, copies of join arrays between nodes (they need four), time series of several slices (they need 268M rows), and reruns of loads from before an upgrade.
No run confirmed that a rollup was built from a finer one, although such pairs were learned.
