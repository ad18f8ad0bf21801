# A check of upgrades, the README and the archive

A model that wrote none of the code ran these checks on a7984049, following the manual. All nodes were processes on four cores
that other work also used, so durations are not speed figures. No row was lost or doubled, and no checked answer was wrong.

## Rolling upgrade from b457c9a under traffic

Three catalog members, four storage nodes and two brokers of b457c9a held generated call records with 40 columns, an index,
a materialized view, three more users and a dropped load. Nodes were restarted on the new build one at a time, in that order, each after
the last was ready. A second load was dropped while two storage nodes were old. After `finalize-upgrade`, a `DELETE` removed 164,866 rows, the removal of b457c9a was restored,
two rollups and two indexes were learned, and the `DELETE` was restored. The learning threshold was lowered to 100 ms.

Four clients sent 12 query shapes through both brokers: totals, rollup and index reads, top-N, distinct counts, a join, a window and a percentile. Two clients
sent loads of up to 2,500 rows with IDs, one by `COPY` and one by `skipline load`, and retried on the other broker. DuckDB recomputed each answer from the input files.
An answer had to include every change acknowledged before it was sent, and each concurrent change wholly or not at all.
The checker rejected both planted errors: a stale answer, and a count that was off by one.

| Operation | Count |
|---|---|
| Answered queries | 4,361: 2,572 during the restarts, and at least 44 from learned data |
| Wrong answers | 0 |
| Failed queries | 4, all `57P01`: one for each session of a stopping broker |
| Connections that a stopped broker refused | 140 of readers, 7 of loads |
| Acknowledged loads under traffic | 137, of which 87 during the restarts |
| Loads resent after `finalize-upgrade` | 17, which added no rows |

Each export was compared with the acknowledged input files, as multisets of hashes of whole rows:

| Export | Rows | Missing | Extra |
|---|---|---|---|
| On b457c9a | 2,846,212 | 0 | 0 |
| After `finalize-upgrade`, the `DELETE` and the first restore | 3,004,229 | 0 | 0 |
| After the restore of the `DELETE` | 3,169,095 | 0 | 0 |

With one old broker left, `finalize-upgrade` named it and failed, and `DELETE` failed with `0A000`. Users kept their passwords and privileges.
The slowest query took 9 s. The `DELETE` took about 53 s while a demo cluster shared the cores, and about 5 s in the earlier run.

That earlier run, on ff45e980, also returned a catalog member, a storage node and a broker to b457c9a and upgraded them again. It had 330 loads,
18,694 answered queries and 12 failures with `57P01`. Its three exports, of up to 3,644,665 rows, had no missing or extra row.
Only 1,951 of its answers were recomputed, a random sample of those during the restarts; all were right.

## Data of 20cb094

20cb094 wrote 960,000 call records, and 348,000 rows with all 12 of its column types, their extremes, NaN, -0, NULL times and rows up to 400 days late.
It also added a column, dropped two loads, and created three indexes, two materialized views and two users. The upgrade was a full stop.
Sorted exports, and the 4,746 result rows of 16 queries, were compared as text with those of 20cb094.

| State | Table rows that differ | Result rows that differ |
|---|---|---|
| Opened | 0 | 4 |
| After `finalize-upgrade` | 0 | 4 |
| After a copy of both tables was inserted, compacted with the old parts, and dropped | 0 | 4 |
| After dropping an old load and a `DELETE` (the typed table, 302,400 rows) | 0 | Not run |

The four rows are errors of 20cb094: its rollup returned `0` as the maximum of a single `-0`, and the new code returns `-0`.
Compaction rewrote all but 191 rows of the old base parts. Resent loads added nothing, and the resend of a dropped load was refused.

A wrong guess: a dropped load seemed to return when it was resent. That `COPY` had a column list and the original had none, which
counts as other content, also for a live load.

## The README and the archive

On a fresh clone, `bin/skipline demo`, `psql`, `cluster stop` and the commands under "With your own data" succeeded, with only port options added.
The demo had its 5,290,594 rows, and a range of a 100,000-row CSV file had the expected 1,620. `bin/package` built a 118 MB archive. After the clone was deleted,
the same commands succeeded from the unpacked archive, with the same counts. The Maven cache was warm.

Not covered: several machines, TLS to clients, faults during the upgrade, and `bin/test`.
