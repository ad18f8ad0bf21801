# Everything at once, on 30 nodes

The question, which one machine cannot answer because its nodes share a disk and cannot lose power: with the blend at its highest rate, loads, small `INSERT`s and `DELETE`s, an erasure, a backup,
a large `CREATE TABLE AS`, a change of `cluster_by` and a drain all at once, on nearly full disks, while machines lose power, is any acknowledged row lost or any answer wrong, and does all the work end?

Both passes had 30 storage nodes of 4 cores with disks of 7.8 GB, four brokers, three catalog members and three replicas. Seven machines lost power, one at a time, and restarted after 5 to 20 s: three storage nodes, each member and a broker.
A power loss drops unsynced writes. Models wrote the clients and checkers.

## First pass: 9ec51f9e

It had 768M rows, and the disks began about 70% full. Two faults of the harness made it a partial run. The blend refused to start, since the first small `INSERT` had changed the row count.
The backup's location was too small, and filled the disk of the history recorder, whose record was lost. The total row count was not checked afterwards.

| Work | Result |
|---|---|
| Small `INSERT`s and `DELETE`s | 334 and 331 succeeded; 6 found their broker down. Every row matched its outcome. |
| The erasure of 1,000 subscribers | **`40001` after 97 s,** because of a small `DELETE` of one of its days (V30) |
| `CREATE TABLE AS` of 192M rows, more than the disks could hold | **`53200`** instead of `53100` (V36) |
| The change of `cluster_by` | The backup held the old files, and compaction **filled the reserve for loads**: one node had 66 MB free, and three were full. The advisor dropped all learned data. A load of 1.4M rows still committed. (V36) |
| The backup | It blamed a storage node for its full location, and was stopped. Within 75 s the nodes had their space back, and three erasures of another table were complete. |
| The drain | Complete |
| Afterwards | No process had exited or logged an error, no file lacked a replica, and 40 fresh queries equalled full scans. |

## Second pass: 561c5208

It had 386M rows, so that the backup fitted its location, and another file took 1.5 GB of each disk, which then began about two thirds full. The held-back blend ran at 1,800 queries/s for 420 s, with a load a minute.
The driver then failed on the changed row count before it wrote its latencies, so the brokers' counters stand in for them. They include two earlier minutes at 600 queries/s, and omit the broker that lost power.

| Work | Result |
|---|---|
| Statements on three brokers | 576,435 succeeded. **83,395 were refused** with `53000`, and **11,927 were canceled or timed out.** |
| Hourly loads | 7 committed. The table then had exactly the loaded rows less the erased ones, by a count. |
| Small `INSERT`s and `DELETE`s | 125 and 68 succeeded, 5 got `53000`, and 2 found their broker down. Every row matched its outcome. A `DELETE` **waited up to 63 s** for the erasure's statement. |
| The erasure of 1,000 subscribers | It deleted 146,823 rows in 425 s, and was complete 192 s later. The subscribers' 646 other rows have the times of the loads that committed during the statement. |
| `CREATE TABLE AS` of 48M rows | Refused with `53000`, so this pass did not test it |
| The backup | 21.5 GB in 204 s, and intact by `verify`. It was not restored. |
| The change of `cluster_by`, and the drain | Complete. One node was full for a while after its restart, and recovered by itself. |
| `bench history record --extended` | 102 acknowledged writes and 5,031 checked queries; 383 queries failed. It reported **57 violations**, see below. |
| Afterwards | No storage node had exited or logged an error, no file lacked a replica, and 40 fresh queries equalled full scans. |

All 57 came from the client that restores earlier contents of one load, and the harness explains them: it had set the grace period to a minute, and that client expects every removal to remain.
It found fewer removals, and kept the current content where the removal to restore had expired. In the 20 that were read, the rows and the rollup agreed with each other. The pass was not repeated with the default grace period.
