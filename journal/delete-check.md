# An independent check of DELETE and erasure

The tester was a model that had written none of [DELETE](deletes.md) or [erasure](erasure.md). It read both diffs, and then used a cluster of
3 catalog members, 4 storage nodes and 2 brokers on 4 shared cores, with a learning threshold of 1 ms.

## What was tried

| Check | Amount | Result |
|---|---|---|
| Random changes of tables with 12,000 to 600,000 rows, each followed by queries that DuckDB also answered | 4 seeds: 30 `DELETE` statements, 1 erasure, 13 restores, 17 loads, 4 dropped loads, 3 rounds of `COPY TO` and `CREATE TABLE AS`. 1,576 queries: counts, extremes, top-N, `LIMIT`, lookups, joins and groupings. Of a sample of 30% of them, 172 had a learned projection in their plan. | No difference |
| Two deleting sessions beside loads, resends, index and rollup builds, new columns and `DROP LOAD`, for 75 s | 50 `DELETE` statements, 4 erasures, 79 loads, 178 checks of every key; 5 processes killed, twice the catalog leader | No row lost or revived. 16 statements failed with `40001`. |
| One table through retention, an overwrite, their restores, a resend, a backup and its restore, a catalog rebuild from markers and a drain | 1 run, in which 39 vectors each had a corrupt copy and a missing one | All counts right |
| Conditions, changed columns, transactions and privileges, by hand | About 90 statements, 22 of them as a restricted role | N330, N331 |
| A value in a cluster key, an index, a rollup, stray rows, a dropped column, three kinds of removal, a held cursor and 15 forms of statement, with a storage node down | 1 erasure; the bytes of every file and all system tables were searched | Over 120 files had it before, and none at `complete`. The next backup failed: N332. |

Not tried: a rolling upgrade while statements run, several machines, and faults of disks or of the network.
The search did not decode segments, which `ErasureTest` does.

## Defects

| ID | Defect | Cause and fix | Test |
|---|---|---|---|
| [N330](bugs/N330-move-by-delete-loses-rows.md) | A move by `INSERT` and `DELETE` lost or doubled rows. | See its page. | `DeleteTest` |
| N331 | A `DELETE` whose `USING` and `WHERE` did not name the target ran until its memory limit. | Each binding pass built a new `EXISTS` node, so none found the result of the pass before. The passes now share one. | `DeleteTest` |
| N332 | After an erasure in a cluster with a learned rollup by `date_trunc`, `backup create` crashed, as would any command that replays those catalog entries. | The search for literals compiled the rollup's keys, which needs the vector module. It also made the effect of an entry depend on the function library. It now reads only the syntax tree. | `LiteralsTest` |
| N333 | A statement with a syntax error or an unknown table kept its unquoted values in the redacted query log. psql sends rows that way after a failed `COPY`. | Such a statement becomes `?`, as one with an unknown column did. Found by reading. | `QueryLogTest` |
| N334 | After a change of `cluster_by`, the advisor built one index 20 times. This is older than `DELETE`. | Logged templates still named the new cluster key, which the template of no index has. They no longer fit the schema. | `IndexSelectorTest` |
| N335 | `DELETE` failed with `40001` as long as a base part had more loads than an index or rollup part of its day. | It replaced the projection parts of the loads that lost rows, and the catalog requires those of all loads of a replaced base part. An existing test hit this by the timing of compaction; the random changes did not. | `DeleteTest` |

Each test was seen to fail without its fix.

## Wrong guesses

A declared rollup might be derived from a finer one that still has the deleted rows, but only learned ones are derived that way. The ID of
a vector's first write might outrank an erasure in a cluster that restores it, but a restore advances the cluster's IDs.
