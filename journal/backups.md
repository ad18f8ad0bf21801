# Backups

## Problem

`admin backup` holds no rows, so the loss of a site lost everything. An earlier implementation was removed
in d3a0cb6 before any release. Its transfers and layout were sound, and are kept. It held files as parts of a
table 0 whose `minTime` was an ID, its restore began again after an interruption, and a review of it found the faults below.

## Keeping the files of a running backup

| Option | Verdict |
|---|---|
| A read lease on the backup's position | Stops every deletion in the cluster for hours, and nothing repairs the replaced files. |
| Parts of a table 0 | Repair works, but every reader of `RetainedPartSet` has to know the disguise. |
| List the backup's parts in the catalog | Each backup writes all part IDs to the Raft log, every hour. |
| Hold a part when it is released (chosen) | A backup costs four small entries. `releasePart` is the one way in which a part loses its files. |

A hold is a bound on write IDs, so it keeps a superset: also learned parts and purged removals of earlier writes. It keeps
nothing that is written later, so it never exceeds the size of the cluster at its start. The old code retried when a write
committed between the hold and the read, which frequent small loads could repeat for ever. The hold now begins without a bound,
and gets one after the read.

## Restoring

| Option | Verdict |
|---|---|
| Restore the catalog with its identity, as `admin restore` does | The copy could take over the original's nodes, and needs the same node IDs. |
| Load the rows again | Takes the CPU of all loads, and loses the load records. |
| One write, with new file IDs (chosen) | Works for any cluster size, and for one table. Unpublished files are collected like those of any write. |

A file's new ID is its index in the backup, so a second attempt finds the first one's files in the nodes' inventories. For that,
the write has a lease of 6 hours instead of 20 s. A restore that was killed after 972 of 2,284 MB, and repeated 28 s later, copied only the rest.

- A backup stores the catalog's own snapshot, so new definitions need no code here. The price is that the snapshot's encoding must stay readable for ever, which data directories require already.
- Rows carry load numbers, so the target's IDs skip those of the backup. See [imported IDs](#imported-ids).
- A whole restore keeps the IDs of tables, to which comments and grants refer. A transaction or temporary table of the new cluster may have taken the same ID, and then fails.
- New file IDs hide which parts precede a change of `cluster_by`. If any does, compaction sorts the whole table again.
- A standby cluster that applies each backup would shorten the recovery to minutes. It is not built: the second site has the files, and needs a full restore.

## Faults of the earlier code

A model found these by reading it.

| Fault | Fix |
|---|---|
| A backup that had its lock but no summary was invisible to `expire`, which could then delete its files. | The summary precedes the check for an expiration. |
| `expire --keep 1` deleted the intact backups before it noticed that the newest was damaged. | It first reads every kept catalog, and lists the newest backup's files. |
| The backups of a rehearsal cluster could displace the original's, and became the default of `restore`. | A location belongs to one cluster. |
| Backups were ordered by the clock of the command's host. | They are ordered by write ID. |
| A stored manifest was reused by ID, length and CRC32C, which [cannot tell manifests apart](file-identity.md). Copied cluster directories repeat IDs. | The nodes confirm the fingerprint. |
| A node that lost its mount reported files as missing, and `--delete-damaged` deleted them. | The command reads such a file itself. |
| The SDK's default chains ask the instance metadata service, and default to Amazon's endpoint. | The endpoint is required, and the chains are explicit. |

## Faults of this code

A second model found these by reading it. Each has a test that failed first, except where noted. `RepositoryRaceTest` runs one command inside a chosen store call
of another. Its tests of the first two fixes above failed with those fixes undone.

| Fault | Fix |
|---|---|
| `verify --delete-damaged` deleted at its end, also the missing and truncated files that a `create` had copied again meanwhile. That damaged the new backup. | It deletes only wrong content, when it finds it. |
| After a rollback of all disks, new backups had lower write IDs than old ones. `expire --keep 1` deleted the backup that was just made, and `restore` chose an old one. | `create` refuses a location that is ahead of the cluster. |
| A backup that was expired while it ran writes its catalog and then deletes it. In between, `expire --keep 1` deleted all others, which left none. | The newest backup displaces others only if it has its summary. |
| Two expirations could each delete the backup on which the other relied. | The second is refused. A first fix checked after its listing, and concurrent commands on a cluster still overlapped. |
| Two clusters could both find a location empty, and then displace each other's backups. | `create` checks again after it has written its summary. |
| A backup that began between the listings of locks and of backups counted as interrupted. It lost its summary, and failed at its end. | Locks are listed before and after. |
| The lock's age was measured on a clock that stops while a host is suspended. | The wall clock counts too. Untested. |
| An error of the HTTP client quoted an access key ID or a session token that had a line break. | Such credentials are refused. |
| A caller with the cluster secret could have a node read or replace any file of its user, since location and key were free. | Nodes accept only keys of the layout. |
| `verify` on a cluster did not check the feature level, so it could call old nodes. | It checks it. Tested by hand. |

## Delayed deletions

A lock is a lease, and no store makes a deletion conditional on another object. So an `expire` that paused for over 2 minutes could delete a file that a new backup
had reused or copied again, and a paused `verify --delete-damaged` could delete the copy that had replaced a damaged one (K35).

| Option | Verdict |
|---|---|
| `create` never ignores a lock | One crashed `expire` stops all backups. |
| A deletion list, and `create` fails on a listed key | The files of an interrupted backup are both listed and live, so a crash still stops all backups. |
| A list, and a new key that the backup's catalog records | A new copy would no longer heal older backups. |
| A list, and a nonce per `create` in every key (chosen) | No backup writes another's key, so `verify` needs no list. Catalogs name files by identity, and a listing finds a copy, which also resumes a backup. |

Only its writer deletes a list, and not after a failed deletion, which may still arrive. Deleting a list whose files are gone was rejected: a late upload could
bring one back. The price is one leftover object per crashed `expire`, and a second copy of a file until no backup names it. An `expire` during which a backup begins now deletes no files, and says so.

## A catalog without a summary

A `create` that was expired during a pause, and died between writing its catalog and deleting it again, was listed as complete (N303). A completion record would
change the format, and its loss would make `expire` delete an intact backup. Such a backup has no summary, so `list`, `restore` and `verify` check the files of those
that lack one, and call it `damaged`. `expire` still treats it as complete, and never lets it displace another.

## Imported IDs

A backup whose source ran `--accept-data-loss` has IDs of a later *generation*. Its restore moved the target's IDs there, but not its position, from which a lossy restore
learns the used generations. That could assign file IDs and load versions again, and the target stopped collecting its earlier orphans (K36).

| Option | Verdict |
|---|---|
| Refuse such backups | They could never be restored. |
| Renumber | Load numbers are in the files. |
| Put the range in the markers' names | Nodes without markers would not know it. |
| Begin an incarnation whose ID has the range (chosen) | Every node stores that ID, and lossy restores already read it. |

It is an ordinary restore without data loss, but of a working catalog, so it is limited to unused ones; others refuse the backup. An unused catalog is in the first
generation, which has lost no entry, so all its closed writes are known and their orphans are collected.
The first version passed the simulation and relied on announcements, which the nodes of a working catalog do not send.

Another model reviewed the fixes of K35 and K36, added a simulation of commits and crashes during the change of incarnation, and found no loss of an acknowledged backup or commit.
It showed that a `create` that is expired and then dies after writing its catalog leaves a damaged backup listed as complete; a missing summary cannot identify that case, since an acknowledged backup can lose its summary too.

## Rates

2,220 MB in 146 files (40 million rows of 40 columns), one storage node and one replica. The cluster, the command and MinIO shared
4 cores of a busy virtual machine. Sources were evicted from the page cache. The direct copy is three or four parallel `cp` or `curl` processes, with `fsync`. The command's
times exclude the launch of its JVM, about 0.5 s.

| Seconds | Direct | Command | Command without its 2.2 s of start-up |
|---|---|---|---|
| Backup to a directory | 1.7, 2.1, 1.4 | 5.0, 3.6, 3.7 | 2.8, 1.4, 1.5 |
| Restore from a directory | 1.1, 1.3, 1.1 | 6.1, 3.8, 5.9 | 3.9, 1.6, 3.7 |
| Backup to MinIO | 3.9, 3.0 | 9.4, 7.5 | 7.2, 5.3 |
| Restore from MinIO | 4.2, 3.3 | 7.1, 8.5 | 4.9, 6.3 |

The target is 70% of the direct rate. Whole commands miss it at this size, with 18 to 59%. Without the start-up, which a backup with nothing to copy also takes, the
medians are 112%, 30%, 55% and 67%. A plain sequential `cp` and `sync` took 1.8, 5.0 and 4.2 s. A run that is long enough to hide the start-up, on a disk of ordinary speed, has not been made.

- The first restore took 10.0 s, in one run with three files at a time, because a node sent its own replica to itself through TLS. It now writes that one directly.
- Each restore ran on a new JVM. In one, the node used 1.7 s of user time and 7.7 s in the kernel, perhaps for the first touch of its heap and of the page cache.
- A download has reused its buffer since these runs. That gain is not measured.
- Over plain HTTP the SDK signs the payload with SHA-256, which `curl` did not. The MinIO figures also include loading the SDK.
- A default limit of 200 MiB/s per node was removed: it is below 70% of an ordinary SSD, and the disk scheduler already protects queries.

## Effect on queries

Dashboards of the reference mix at 40 queries/s on that data, with a load every 10 s, and incremental backups of 0 to 65 MB with 2 s between them. Runs of 30 s alternated, and
their first tenth is omitted. The target is a p99 that rises by at most a fifth.

| Cores | p99 ms without | p99 ms with backups | Pooled |
|---|---|---|---|
| Three for the cluster, one shared by the driver and the command | 25, 27, 26 | 33, 44, 34 | +32% |
| Two for the cluster, one each for the driver and the command | 129, 89, 50 | 109, 57, 104 | -10% |

The first row includes the command's 6 CPU seconds of start-up on the driver's core. In the second, the noise exceeds the effect. So the target is not yet shown.
