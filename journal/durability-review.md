# Review of the durability fixes

A second reading of the catalog, markers, restore, replicas, load IDs and removals, by someone who wrote none of them.
The twelve reproductions of the earlier defects all passed. Each defect below was then shown on real processes.

## The last node to stop became indispensable

The holder set shrinks as nodes go down, to one node in the end. If the storage nodes stopped one after another and the
last one stayed down, that set could neither be dropped nor read. With three of four nodes back, no change was
acknowledged and no node became ready in 3 minutes; after a restart of the catalog, nothing was served.

| Option | Verdict |
|---|---|
| Never shrink below three | With two of three nodes down, no schema change. Two of those three lost still block a restart. |
| Shrink only when a change waits | Rarer, not gone: a commit in flight is such a change. |
| Accept a majority that lacks at most two nodes, if every member has the log | Chosen. |

Such a majority meets every set of three. It can miss a change that was marked on one or two nodes, but only if most
members' disks were rolled back too, which was a stated limit already. A restore has no log to rely on, so for a set
that small it now needs the same majority. The simulation passed 300 seeds of each profile with the new rules.

A returning node's registration waited for its marker and sent no heartbeat meanwhile, so it was up for 4 s of every 10.
The new rule needs the nodes up together, so the registration of a known ID no longer waits. Losing it costs a
second registration. The first version also skipped serving the entry, so a node was ready up to 250 ms before brokers
knew its new address; and it refused loads in the moment between the nodes' return and the change of holders.

## A node of another cluster

Two clusters with one secret number their nodes and files alike. With the other cluster's node at a stopped node's
address, `sum(v)` was 5050 instead of 4950. By the code, uploads would have passed too, since they name only a node number,
and the documented rehearsal of a restore creates just such a pair.

| Option | Verdict |
|---|---|
| The cluster ID in every request | Many message types, and the next one forgets it. |
| The ID in the handshake | A connection outlives a node's first registration and a restore. |
| A frame that is sent whenever the caller's incarnation changes | Chosen. A call costs one string comparison on each side. |

Accepting a caller whose incarnation descends from the node's would spare a node one second after a restore. It was
rejected, because a rehearsal's catalog descends from production.

## Volumes that go missing one at a time

The first design assumed that a node cannot tell a new disk from a missing volume. It mostly can: under a bare mount point,
the directory lies deeper in its file system than it did on the volume. `/proc/self/mountinfo` gives that depth, through
bind mounts too, and the catalog keeps the previous one.

| Option | Verdict |
|---|---|
| Count every automatically accepted disk as doubtful until an operator confirms it | The third replaced disk in a cluster's life would stop loads. |
| Compare file system UUIDs | A replaced disk has a new one too. |
| The old path is a suffix of the new one | Misses btrfs, where `/@data` becomes `/@/mnt/data`. |
| Compare depths | Chosen. A false alarm costs one `accept-disks`. |

With real mounts in a user namespace, a fresh volume was accepted and a bare mount point was not.
Not detected: another empty volume mounted in place of the right one.

## Smaller defects

| Defect | Cause |
|---|---|
| Three new nodes stayed in `new_disk` for good | A first registration that timed out was repeated, and then looked like a known node with an empty disk. The catalog now records the process. Repeating the request ID instead would have left the node marked down, while marking may need it up. |
| A second `restore --accept-data-loss` of one backup reused load versions and file IDs | The new generation followed from the backup alone. It now also exceeds the positions in the markers' names. |
| An upgrade from the previous release with one zone down never served | Its state was given six holders although it had five, so three of the required four had markers. With five it served in 15 s. |
| Resending an incomplete load ignored the other loads that it was to replace | The check for that came after the test for `incomplete`. |

One change rests on reading alone. The minutely entry that ages removals
counted as visible, so it froze the served state whenever markers could not be written; losing it only lengthens a grace period.

## Left alone

- **A repeated `DROP LOAD` or `DROP TABLE`** after a reload or restore is a new statement. The server cannot tell it from one,
  no driver repeats it unasked, and its rows stay restorable.
- **The pass over the catalog for each batch of deletions** took a median of 30 to 44 ms of CPU time (21 runs of each of two
  sets of 500 IDs; 9,500 parts, 1.4 million files; a loaded 32-core machine). With its pause it repeats every 0.4 s, more often
  than the heartbeats that deliver tombstones, and takes at most a ninth of a core.
- **A new leader that inherits an unmarked change** serves nothing while it cannot mark it. It cannot know whether its
  predecessor showed that change to a client. This needs more than half of the holders and the leader down at once.
- **If all storage nodes are lost and their replacements have new addresses,** those stay unregistered until
  `admin restore --accept-data-loss`, which worked. The rows are lost in that case anyway.
- **Restoring a replaced load, and then its dropped successor,** makes both live. Both statements name their removal.

## Suspicions that were wrong

All were settled by reading.

| Suspicion | Why not |
|---|---|
| A tombstone deletes a retained file | The locator lists retained parts like live ones. |
| A rollback reuses the ID of a write | Its entry is served early, but acknowledged only when marked. |
| A rollback makes a node skip tombstones | It receives only marked ones. |
| Old `DROP LOAD` entries fail the check of row revisions on replay | Old entries never increment them. |
| Two concurrent resends of an incomplete load both commit | The second finds a complete record and is a retry. |
| Restoring expired days revives part of a dropped load | Only the loads that are live return. |

## Changes to existing fault tests

| Change | Verdict |
|---|---|
| The last garbage check purges removals first | It would have passed if only a purge freed some unlisted file. It now also runs before the purge, against live and retained files. |
| `waitUntilResult` returned on the first match | It used to query once more. It now needs two consecutive matches. |
| `HealingTest` sets the grace period to 0 | As strict. Otherwise the grace period, not the lease, would keep the files. |
| `CatalogRecoveryTest` compares the loss position with the registration's | As strict: a tombstone would be pending, or its file gone. |
| `BackfillTest` has three more nodes | Same assertions, and the paused node still has all rows. It needs them because a schema change now fails while all storage nodes are down. The previous release acknowledged it without a marker, so a rollback of the catalog could undo it. |
| The recovery check counts retained files and ignores overwritten copies | Stricter. |
| `RpcTest` connects before its timed call; other tests follow renamed methods | Same limits and assertions. |

The six new fault scenarios ran only by hand. `FaultInjectionTest` now has a second run with them. Its first attempt
failed: both nodes without file descriptors exited on a `NoClassDefFoundError`, because the test class path has directories,
from which each class needs a descriptor. The test now packs them into jars, as a release does.

# Second review: transactions, row changes and load failover

By someone who wrote none of the code, for the changes since 7c05e48. Each defect was first shown with two sessions
on real processes; `ConcurrentChangeTest` has the cases. None needed a node to fail, so no fault run could have found
them: its client that changes rows has a table to itself.

## Steps that mean something else at COMMIT

A transaction's steps are applied again to each newer state. A `Commit` names the parts, epoch and row revisions that
it read, so it fails when they change. The steps of DDL named nothing.

| Defect | Seen | Fix |
|---|---|---|
| `ADD COLUMN` took the next free column ID each time | After another session's `ADD COLUMN`, 111 was stored in that session's column. With different types the table could not be read (`XX000`). `ADD c; DROP c` dropped the other column with its values. | The step fails unless its column gets the ID that it first had. |
| `TRUNCATE`, `DROP TABLE` and `DROP COLUMN` discarded loads that were acknowledged after the statement | Copy, drop and rename lost a concurrent row. `ADD; UPDATE; DROP COLUMN` lost its value, with no grace period. | A check at the start of the transaction's entry fails it with `40001`. |
| A restore between `DELETE ... WITH PURGE` and its `COMMIT` | The erased row was live after both. | A restore fails while the table is locked. |
| An `INSERT` reused the snapshot of an earlier one into another table | After a change of type, 42 was stored as NULL. After a swap of tables the row went into the old one. | Only a name that the transaction has inserted into reuses it. A load also checks that its bound columns still exist. |

Options for the second defect:

| Option | Verdict |
|---|---|
| Make loads wait, as PostgreSQL's lock does | An idle transaction would stop the hourly loads. |
| Remove only the loads that the statement saw | Compaction mixes them with later ones, and it is no answer for `DROP`. |
| Fail at `COMMIT` | Chosen. A transaction of nothing but such steps is exempt: it is the same as one that ran after the load. |

## Suspicions that were wrong

| Suspicion | Evidence |
|---|---|
| A staged commit is split by a change of leader | A load of 10,000 days; the leader was killed when its log had the first piece and no `publish_commit`. The load succeeded with all 330,000 rows, and a polling reader saw no count between. One trial. |
| `DELETE` racing compaction, or retention and restores of stray rows, loses or revives rows | A model of six tables, each with an index and a rollup, under loads with stray and NULL days, `DELETE`, `UPDATE`, transactions, `DROP LOAD`, `TRUNCATE`, restores, retention and `cluster_by`. 793 statements without faults, and 1,565 under 10 kills and pauses: 11,790 answers, all right. Compactions did lose these races, with `40001`. |
| Uncommitted rows reach a cache | Rolled-back deletions and columns, followed by different ones, gave right answers. |
| A repeated `DELETE` and load with one load ID leaves no rows | It fails with `23505`. |
| A load's redo races its original | By reading: runs keep their IDs and replace their locations, the row counts of both sorts must agree, and builds are compared by checksum. |

## Left alone

- Repeating a load that has lost a file restores its deleted rows, and its updated rows then exist twice.
- Changes that follow a repeated load ID in its transaction are applied again; only those before it are refused.
- A load between a copy of a table and the `TRUNCATE` or `DROP` statement is discarded, as in PostgreSQL.
- In `bench faults` a restarted node took 30 to 45 s to be ready, mostly its warm-up, and the repair of two corrupted
  nodes took 116 s of the 180 s limit. The machine was busy.

## Fault runs

| Commit | Seed | Faults | Acknowledged writes | Checked queries | Failed queries | Violations |
|---|---|---|---|---|---|---|
| 635a9315 | 8101 | 70 | 932 | 101,127 | 9,354 | 0 |
| 0947765c | 8102 | 72 | 833 | 87,091 | 5,617 | 0 |

Each is one round of all 33 scenarios. A tmpfs loses no unsynced write, so power loss was not tested.

## Changes to existing tests

| Change | Verdict |
|---|---|
| `LoadTest.neverCommitsPartOfLoadWhenNodesFail` restarts two of four nodes | Weaker: it now fails for lack of replicas, whatever became of the runs. Its old schedule had moved to a test with 50,000 rows, which is one piece on one node. That test has the 600,000 rows again. |
| `BrokerMemoryTest` replaced three oversized statements, which now spill | Weaker: nothing sent them. `MemoryLimitTest` now expects their `53200` without spilling, on a smaller heap. Its sorted query gained a `LIMIT` so that it still holds 90 MB, which is as strict. |
| `MemoryLimitTest` turned spilling off | Weaker: the default ran one query, alone. It now also runs all four twice at once, and expects the right rows or a memory error, and no exit. |
| `FileIdentityTest` opens connections first and queries without descriptors | Stricter. All test clusters now run from jars, as a release does. |
| `FaultInjectionTest` | Same seed, scenarios and limits. |
| The rolling restart moved to `RollingUpgradeTest` | Stricter: same cluster, traffic and limits, across two builds. |
| `LostFileTest`, `CancellationTest`, `ReadFailureTest`, `FoundingTest`, `CatalogSimulationTest` | As strict or stricter. `FoundingTest` now ends the partition before it heals the cluster. |
| `ColdScanTest` allows an eighth of the file instead of a tenth | Looser in bytes, with a new bound on reads. It records a trade, and checks no fault. |
| `CompactionPolicyTest` allows 9 parts a day instead of 7 | Looser. It records a trade for fewer rewrites, and checks no fault. |
| `LearnedRollupTest` allows a tenth of the rows instead of a twentieth | Looser; a bound on speed. |
