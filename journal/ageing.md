# Ageing a cluster by 13 months

A model ran this once, on the unchanged programs of commit d999f382.

## Method

Three catalog members (1 GiB heaps), three storage nodes (768 MiB) and one broker (1 GiB) ran as separate processes with three replicas. They shared four cores and one disk, and used only the C1 compiler.

| Item | Amount |
|---|---|
| Definitions | 1,000 tables, all with retention; 998 have 20 columns. 2,200 users in one role, each with `SELECT` and `INSERT` on five tables. |
| Main table | `calls`: five columns, an index and a materialized view |
| Hourly loads | 9,504 (396 days), eight at a time. Each has a load ID and **20 files** of one row, sent by `COPY` with `FILE_NAME` and `UNIQUE_FILE`. A name has 74 characters, 32 of them random. Every sixth load has a row of the previous day. |
| Daily, from day 5 | One replacement under the same ID, one `DELETE` of a tower on one day, and one overwrite of two hours |
| Daily | Four one-row `INSERT` statements into other tables |
| Monthly | An erasure of 30 subscribers |
| Retention | `retention_days` was lowered each simulated day, so that `calls` keeps 365 days and one other table 30 |
| Grace period | 10 s, since a simulated day took 3 to 10 s |

After each day, a model of the rows checked the count of the `DELETE`, a full scan, a grouping that the view covers, an index lookup and a filter on the last two days. The cluster was killed and started again once, after day 372.

## Sizes

Sizes are in MiB. Heaps are the live bytes after a full collection. Snapshots and log are those of one member, which keeps two snapshots. Markers and files are those of one storage node.

| Day | Rows of `calls` | Member heap, least to most | Two snapshots | Log | Markers | Broker heap | Storage heap | Parts | Files | Their size |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 480 | 45–60 | 0.7 (one) | 4 | 2.5 | 59 | 30 | 25 | 158 | 0.07 |
| 30 | 13,274 | 42–67 | 3.6 | 6 | 4.5 | 73 | 44 | 231 | 484 | 0.57 |
| 90 | 39,174 | 43–58 | 10.6 | 2 | 6.8 | 74 | 45 | 589 | 1,204 | 1.61 |
| 180 | 77,452 | 55–73 | 18.0 | 5 | 10.8 | 81 | 50 | 1,185 | 2,466 | 3.20 |
| 270 | 115,076 | 62–78 | 25.4 | 5 | 14.0 | 88 | 62 | 1,752 | 3,554 | 4.72 |
| 330 | 139,855 | 62–83 | 29.2 | 4 | 17.3 | 92 | 56 | 2,088 | 4,230 | 5.72 |
| 396 | 154,311 | 74–90 | 34.7 | 3 | 19.2 | 107 | 58 | 2,381 | 4,858 | 6.55 |

A snapshot grows linearly, by about 1.7 KiB per load of 20 files. It kept growing after day 365, since load records stay until their limit is reached. Nothing grew faster than the number of loads.

## Times

Medians of the preceding 20 days, in milliseconds; the erasure is the one in those days. Other test clusters shared the four cores until about day 200, so only the last three rows compare with each other.

| Day | Load | Replacement | `DELETE` | Overwrite | Erasure | Full scan | Grouping | Lookup | Last two days |
|---|---|---|---|---|---|---|---|---|---|
| 30 | 1,626 | 636 | 315 | 641 | 2,419 | 79 | 59 | 54 | 26 |
| 90 | 2,049 | 852 | 428 | 872 | 3,569 | 84 | 60 | 63 | 33 |
| 180 | 937 | 451 | 209 | 430 | 2,556 | 41 | 28 | 39 | 13 |
| 270 | 707 | 365 | 165 | 350 | 3,914 | 34 | 24 | 35 | 10 |
| 330 | 789 | 423 | 195 | 410 | 5,562 | 37 | 27 | 47 | 11 |
| 396 | 667 | 403 | 166 | 392 | 8,800 (day 375, just after a start) | 41 | 34 | 53 | 15 |

On days 5 to 14, with the cores to itself, a load took about 600 ms and a `DELETE` about 200 ms. An erasure statement takes longer with each day that it searches. All 13 erasures completed.

## Restart, backup and restore at day 396

| Step | Result |
|---|---|
| All three members killed | First commit 6.3 s after their start |
| All seven nodes killed | First commit 12.8 s after their start |
| `backup create` to a directory | 7.9 s; 4,630 files of 6.7 MB, and a catalog of 17.8 MiB |
| `backup verify` | 1.7 s; intact |
| `backup restore` into a new cluster | 19.7 s; 155,531 rows of 1,000 tables. Member heaps were then 83 to 124 MiB. |

On the source and on the restored cluster, the model checked every row of `calls`, the count of each other table, and a granted and a refused read by each of 22 users. Each also received 22 old loads again: 21 succeeded, one failed with `23505`, and none added a row.

## Counts

| Requests | Count |
|---|---|
| Loads | 9,504, with 190,080 files |
| Replacements, `DELETE` statements, overwrites | 392 each |
| Erasures | 13 |
| `INSERT` statements | 1,584 |
| `CREATE USER`; other requests with definitions | 2,200; 468 |
| Queries while ageing | 1,584 |
| Failed or retried requests while ageing | 0 |
| Checks while ageing, after the restarts, after the restore | 1,976; 1,052; 1,052 |
| **Violations** | **0** |

## Not covered

Loads of 500 files, the limit on load records and their expiry, wide or large loads, learned data, and removals that pile up for a real 24 hours.
