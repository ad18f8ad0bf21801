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
