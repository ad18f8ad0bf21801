# Checking the guarantees under faults

## Problem

The guarantees are about what clients see, so the check must use only what clients send and receive. The harness and checker were written separately from the server, and compute expected answers with none of its code.

## Design

**What a version contains.** Three options were considered; only the last was built.

- Ask `system.loads`. A catalog that has lost a load would then excuse its own answers.
- Group every query by load. Each reply explains itself, but no query could use a rollup, which has no load key.
- Infer it. For each version in order, keep every set of writes that respects real time and explains all of that version's answers. Two writers that retry until acknowledged leave only a few candidates.

**Isolation.** Each node has a network namespace, a tmpfs and a `libfaketime` clock, inside one PID namespace whose exit removes them all. nftables drops packets silently and in one direction, which a TCP proxy cannot. A tmpfs can be shrunk to make it full, but cannot lose unsynced writes.

**Recovery** is read from the disks: three copies with the right CRC32C of every live file, whatever the catalog reports.

`HistoryCheckerTest` plants a stale version, a dropped, a duplicated and a substituted chunk, a half-visible load and replacement, a lost load, a visible abandoned load and a wrongly empty result. The checker catches each.

## Runs

Three catalog members, two brokers and six storage nodes, on a shared 32-vCPU machine at a load average of 40 to over 100.

| Commit | Seeds | Faults | Checked queries | Result |
|---|---|---|---|---|
| `5efbbe0` | 1 | 18 | 4,474 | A catalog member with a damaged Raft metadata file exited and stayed down. It now sets the directory aside and catches up. |
| `7deb560` | 2 | 21 | 9,170 | A wiped storage node accepted an upload before it had an identity, then refused to start. Fixed in `f4ac756`. |
| `e19a719` | 3, 4 | 158 | 70,042 | The same failure once, before that fix. |
| `6de2341` | 5, 6, 7 | 352 | 258,080 | No violation. |
| `dbd266f` | 8, 9 | 76 | 68,420 | No violation. |

No run had a wrong answer or a lost load.

`bench history record` also ran for 175 s at `dea905a` on 36 separate machines (30 storage nodes, three zones). The faults were power loss of all nodes twice during loads and of one storage node, two 10 s zone partitions, a one-way catalog partition and a broker cut off from the catalog. It had 56 acknowledged writes, 5,719 checked and 48 failed queries, and no violation. The longest query took 6.6 s, and the restarts needed no operator.

Seeds 5 to 9, eleven episodes of each scenario. Recovery runs from the end of the faults, and includes JVM starts. Most failures are refused connections to a killed broker.

| Scenario | Answered | Failed | Longest answer, s | Longest recovery, s |
|---|---|---|---|---|
| `corrupt_metadata` | 20333 | 0 | 2.1 | 16.2 |
| `corrupt_storage` | 18235 | 0 | 2.5 | 18.3 |
| `fill_catalog_disk` | 10293 | 0 | 2.9 | 3.7 |
| `fill_storage_disks` | 11229 | 0 | 1.2 | 3.0 |
| `isolate_leader_and_broker` | 3934 | 48 | 7.2 | 6.5 |
| `isolate_zone` | 13492 | 24 | 6.9 | 7.3 |
| `kill_all` | 1745 | 51553 | 6.1 | 19.2 |
| `kill_broker` | 14571 | 12113 | 2.5 | 15.1 |
| `kill_leader` | 16494 | 0 | 1.7 | 8.1 |
| `kill_most_storage_nodes` | 3522 | 11841 | 6.4 | 16.9 |
| `kill_two_storage_nodes` | 19128 | 0 | 1.2 | 7.4 |
| `lose_storage_node` | 57978 | 0 | 3.1 | 12.3 |
| `mixed` | 20870 | 2086 | 13.8 | 16.7 |
| `partition_one_way` | 8666 | 29 | 7.3 | 7.1 |
| `partition_storage_nodes` | 12550 | 0 | 4.1 | 3.9 |
| `pause_leader` | 7730 | 0 | 3.2 | 1.4 |
| `pause_storage_nodes` | 8672 | 0 | 2.7 | 3.1 |
| `roll_back_catalog_member` | 13262 | 0 | 2.0 | 12.6 |
| `roll_back_quorum` | 13303 | 148 | 9.9 | 9.9 |
| `skew_clocks` | 12455 | 0 | 1.4 | 1.1 |
| `wipe_and_roll_back_storage` | 15639 | 0 | 0.6 | 7.4 |
| `wipe_catalog_member` | 13025 | 0 | 4.0 | 7.2 |

The goal of no stall over 1 s is missed. Waits for a core probably explain much of it: `skew_clocks`, which stops nothing, also passed 1 s. That was not confirmed on an idle machine. One stall has another cause. With two storage nodes paused or partitioned, a rare query waits until the fault ends (5.0 s at seed 3), so hedging does not always reach the third replica.

## Each promise against the record

Counts are from seeds 5 to 7.

| Promise | Check | Result |
|---|---|---|
| P1: an acknowledged load is saved and wholly visible | Every later answer includes it, as does a final full scan on each broker | Held for 425 loads |
| P2: an answer equals a full scan of one version | Recomputed, through base, index, rollups and filters, with caches and pruning on and off | Held |
| P3: versions never go back | Across all clients and both brokers, in real time | Held |
| P4: an error, never a partial answer | Five of six storage nodes killed; exports fetched in batches | 9,070 errors; all 3,073 answers right |
| A retry adds no rows, and cannot undo a removal | 94 acknowledged or refused repeats, and every retry after a failure | Held |
| An ID with other content is refused | 51 attempts that reached a verdict | All `23505` |
| An uncommitted load is invisible | 119 loads abandoned within COPY or before COMMIT | Held |
| Replacement and removal are atomic | 308 and 307, with compaction running | Held |
| A projection is unused until complete | 109 CREATE and 106 DROP statements under traffic | Held |
| Retention removes only expired rows, whole and for good | 341 replies with expired rows and 2,333 without | Held |
| Queries continue with two storage nodes or the leader down | No failed query in those scenarios | Held |
| Queries continue on the other zones' brokers | Failures in `isolate_zone` by broker, counted outside the checker | All 12 on the isolated broker |
| A full disk refuses or redirects loads and serves queries | Two or four of six disks full | No failed query |
| The cluster heals unattended | Three intact copies within 3 minutes, and no process exit | Held |

## Not covered

- Clock skew beyond the retention period. The skew is at most 30 days and the retention 100; retention deletes by the leader's clock.
- At seed 7, a retried `DROP LOAD` got `42704`, so one of two writers repeated it for the last 190 s. It is now idempotent.

## After the last fixes

Seed 3, which had shown the 5 s stall, ran eight rounds of the three two-node scenarios at 25d29b4: 40 faults, 36,961 checked queries, none failed, and the longest took 522 ms. The stall did not recur, but it was rare, so this does not show that it is gone.

Seed 10 ran every scenario once at 1df67cb with nothing else on the machine: 38 faults, 23,960 checked queries, no violation. `skew_clocks` now peaked at 41 ms, which supports the guess that waits for a core caused most of the earlier stalls. Scenarios that cut off a broker or the catalog quorum still held queries for 3.4 to 9.2 s.

## With merges, shared caches and rebalancing

The runs above never left a partial aggregate on a storage node, shared one between brokers, or added a node. The
table now has five loads of 500,000 rows, and the clients send groupings with millions of groups, sliding windows
and skewed top-N queries. New scenarios add and drain nodes and restore the catalog, and a run ends by waiting until
the disks hold only live files. `--require-all-features` fails a run in which one of 19 mechanisms was never used.

One round each. From `a3271f2` on, the eleven nodes and the clients shared five cores, so latencies mean little.

| Commit | Seed | Faults | Checked queries | Result |
|---|---|---|---|---|
| `6eb72a0` | Not recorded | 54 | 28,064 | No violation. |
| Before `ed1f8a7` | 21 | Not recorded | 18,590 | After three silent sources, a merge moved to the broker and failed with `53200`, which is not retryable. `ed1f8a7` keeps it on the nodes. |
| `a3271f2` | 21 | 52 | 53,999 | No violation. |
| `a3271f2` | 31 | 54 | 41,130 | No violation. |
| `8e838de` | 33 | 54 | 38,550 | No guarantee violated, but `--require-all-features` failed: no partials were combined on nodes. |
| `3d12d40` with the change below | 33 | 54 | 39,392 | No violation. |

The other runs combined partials in only one or two queries each, so they hardly test `PartialCombiner`. The guess
was that the grouping meant for it is just too small. That was wrong: with a modulus of 200,000 in half of those
queries the count was again 1, and the change was dropped. On an idle cluster of six nodes, every modulus from
10,000 to 35,000 merged on the broker, and every one from 40,000 to 200,000 in partitions. The combiner needs more
sources and rows than this harness has; `GroupingUnderFaultsTest` covers it in one JVM. The check was left as it is, so some seeds fail it.

At seed 21, a draining node that was killed together with the leader stayed listed for 100 s after its last
segment was seen to move; at seed 31 the whole episode took 49 s. Three more such episodes (seed 32 at `ac3c679`, 24 faults,
28,575 checked queries, no violation) took at most 56 s each. The cause was not found.

## The final check, on separate machines

[Performance](measurements-one-machine.md#under-faults) has the machines and each episode of this run at `ac3e624`. Eighteen
storage nodes were used because merges behave differently from 16 sources on. Seeds 41 and 42 (bulk loads of 500,000
and 1,000,000 rows) recorded the same 24 planned faults for 630 s. Seed 43 then recorded 25 random power losses,
pauses and partitions, 3 to 9 s apart. A power loss dropped unsynced writes. The nodes ran with assertions on.

| Seed | Acknowledged writes | Checked queries | Failed queries | Violations |
|---|---|---|---|---|
| 41 | 243 | 50,884 | 3,634 | 0 |
| 42 | 244 | 49,537 | 3,840 | 0 |
| 43 | 205 | 32,467 | 674 | 0 |

| Promise | Evidence | Result |
|---|---|---|
| P1: an acknowledged load is saved and wholly visible | Every later answer and a final full scan on each broker, across a power loss of all servers and two emptied disks | Held |
| P2: an answer equals a full scan of one version | Every answer recomputed. At least 32,334 used an index, 22,510 a rollup, 12,230 a cache, 324 the shared cache, 5,736 a hedge, 573 truncated partials and 357 a distributed merge | Held |
| P3: versions never go back | In real time over each recording's clients and three brokers | Held |
| P4: an error, never a partial answer | 12 of 18 storage nodes killed: 2,395 errors, and every answer right | Held |
| Errors are retryable | Every failed query had `58000`, `08001` or `08006` | Held |
| An ID with other content is refused | 30 attempts | All `23505` |
| A retry adds no rows and cannot undo a removal; an abandoned load is invisible | 60 repeats with a verdict, 70 abandoned loads, and every retry after a failure | Held |
| Replacement, removal, compaction and retention are atomic | 389 removed or replaced loads, 4,003 compacted parts, 3,000 expired rows | Held |
| Queries continue with two storage nodes or the leader down, and on the other zones' brokers | No failure in those episodes, except on the cut-off broker | Held |
| Nodes join and drain online, and the cluster heals unattended | One added and one drained. At the end the catalog reported no under-replicated file, and no log had an ERROR | Held |
| No query stalls over 1 s | The longest per episode | **Missed**, also with no fault. The five over 2 s after the two emptied disks and the 45 s outage were four exports of about 100,000 rows and one full scan. |

Seen and not fixed:

- With one node cut off from nine peers for 30 s, six writes ended only after the partition did. One node logged a
  relay 17 s into it. The cause was not found.
- One replacement that began 4 s after 12 nodes were restarted was still open at the client's 60 s timeout, in the
  catalog outage that followed. Its retry was safe.
- A broker that loses power closes no socket, so seven queries waited for the client's own 60 s timeout.

Not covered: partials were combined on nodes in only six queries. Rolling restarts, replacing a catalog member at a
new address, Parquet loads and the HTTP API were not part of this run, and the disks were not read directly.

## The check after restores, node identity and learned rollups

The promises were listed again from the documents, and compared with what the checker asserts.

| Promise | Check |
|---|---|
| P1 to P4, also through indexes, rollups, learned rollups and caches | Every answer is recomputed, and versions are ordered in real time |
| Load IDs, abandoned loads, shards and streams, atomic removal and replacement | Every attempt's outcome, and every later answer |
| Restoring a replaced load; a late retry undoes nothing | A second table whose rows, rollup and removal count are compared after each write |
| Errors are retryable | The SQLSTATE of every failure |
| Visible changes survive the loss or rollback of all catalog disks | P1 and P3 across those scenarios |
| Repair, drain and garbage collection need no operator | The disks are read |
| Queries continue on the other brokers when a broker or a zone fails, and wait for a paused leader | **Added.** Availability was required of all brokers or none, so four scenarios allowed any failure. |
| Loads work again after the faults | **Added:** a final load. A cluster that refused every write after its first fault would have passed. |
| Replicas are spread over the zones again | **Added:** each zone's disks must hold every file at the end. Three copies in one zone would have passed. |

The first addition has a planted violation in `HistoryCheckerTest`. The other two have not been seen to fail.

Not checked by `bench faults`:

- That loads continue *during* a fault, and every time limit: the 10 s failure without a quorum, the 4 s down mark,
  the start and rate of repair, and the 1 s stall goal. A hung request ends in the client's 60 s timeout, which counts as retryable.
- Availability while one catalog member is wiped, rolled back, damaged or full. `elect_on_full_disks` does not
  require an election before space returns.
- That compaction and repair leave the load version unchanged. A result without rows has no version, so P3 skips it.
- Lost unsynced writes, since the disks are tmpfs, and skewed monotonic clocks.
- Restoring a dropped table, a dropped load or retained days; the end of a grace period; lost files and `DISCARD LOST FILES`.
- `set-members`, `set-replicas`, `accept-disks`, `--accept-data-loss`, copied storage directories, and users across a restore.
- The `load` command, Parquet, HTTP, joins, NULLs and types other than integers, text and timestamps.
- The budget, pinning and banning of learned rollups.

### Changed tests

`FaultInjectionTest` is as strict as before. Its first run keeps its seed, rate, scenarios and assertion, and the second only
adds scenarios. Jars are what a release runs from, and the JVM still opens them lazily. Neither run requires that a learned rollup answered a query.

`LoadTest` accepted 12 to 20 parts after compaction instead of 12. That was too weak by itself: the eight spare parts could be
anywhere, such as unmerged rollup parts, and `pending_merges` now comes from the function under test. It now also asserts the
documented merge rule for each day and projection, from the sizes in `system.segments`.

### Runs

The machine was shared, at load averages of up to 187. Each pair of seeds divides one round of all 32 scenarios between two
concurrent clusters, so not every order of scenarios could occur. The added checks apply from seed 5103 on.

| Commit | Seed | Faults | Acknowledged writes | Checked queries | By learned rollups, at least | Violations |
|---|---|---|---|---|---|---|
| `e6ab19b` | 5101 | 34 | 139 | 18,858 | 122 | 0 |
| `e6ab19b` | 5102 | 36 | 113 | 14,574 | 83 | 0 |
| The added checks, six scenarios | 5103 | 7 | 129 | 10,269 | 194 | 0 |
| `b5b10d1` | 7301 | 34 | 178 | 25,469 | 221 | 0 |
| `b5b10d1` | 7302 | 34 | 149 | 21,135 | 241 | **6, availability** |
| `3115b14`, six catalog scenarios, stopped in the last | 7303 | 16 before it | 46 | 4,129 | 136 | **No recovery**, so no final scan; 0 before it |

No checked answer was wrong, and no completed run lost an acknowledged load. Both causes have since been fixed.

**Seed 7302.** Six queries failed with `58000` after `replace_storage_node`, which does not touch the catalog. In the same 20 s both
clusters fell from about 65 to 3 queries/s, and their members logged pauses of 0.3 to 0.95 s without a collection. The election
timeout is 200 to 320 ms and has no backoff, so both lost their leader for about 8 s. Four of the six failed in under
the documented 10 s, because statements share a catalog read and its deadline. Each now retries until its own deadline, and the timeout
backs off (catalog-protocol.md has the measurements). That run was not repeated; `CatalogStarvationTest` starves the members on purpose.

**Seed 7303.** `roll_back_whole_catalog` followed `restore_catalog`, and so returned all members to the incarnation before the restore.
The storage nodes refused it, as invariant 7 requires, and logged that an operator must run `admin restore`. The catalog served
nothing for the 80 s until the run was stopped. The scenario expects it to heal by itself, so a full round fails whenever a restore comes
first. Recovering without an operator would be unsafe: to the old disks, the restored catalog looks like a trial restore that may still be running.
Statements now fail with that advice, `CatalogRestoreTest` shows that the restore loses nothing, and the harness runs it if all three snapshots predate the last
restore. Two rounds of five catalog scenarios at seed 7303, one of which needed that restore, checked 4,125 queries and 205 writes with no violation.

## The check after row changes, learned indexes and backups

A model that wrote none of the server listed the promises again and extended the harness. *Record* means a run of
`bench faults --extended --catalog-members 5 --storage-nodes 18`. *Not checked* means that the record says nothing; the
named tests cover the subject with their own faults or none.

| Source | Promise | Check |
|---|---|---|
| Brief | P1: an acknowledged change is saved and wholly visible | Record: every later answer, and a final full scan of each table on each broker |
| Brief | P2: an answer equals a full scan of one version | Record: every answer is recomputed, and those of one version must share a state |
| Brief | P3: versions never go back | Record: in real time over all clients, brokers and tables |
| Brief | P4: an error, never a partial answer | Record: `kill_most_storage_nodes`, and the SQLSTATE of every failure |
| Guarantees | Retries, repeated and conflicting load IDs, abandoned loads, restored removals | Record, as in the sections above |
| Guarantees | Queries continue without two storage nodes, a zone, a broker or a minority of members | Record. `kill_catalog_minority` and `isolate_catalog_minority` are new. |
| Guarantees | Old, empty, damaged and full disks lose nothing | Record. Lost unsynced writes are not checked, since the disks are tmpfs. |
| Guarantees | A change of members loses nothing | Not checked; `RemovedMemberTest` and [separate runs](bugs/N311-running-added-member-is-ignored.md), of which one lost rows |
| Guarantees | Time limits; loads continue during a fault; the end of a grace period; lost files | Not checked |
| Changing data | `INSERT`, `TRUNCATE`, `CREATE TABLE AS` and range overwrites are atomic; a retry adds no rows | Record: the changed table and its copy, through base rows, an index, a rollup and learned parts |
| Changing data | `DELETE` is atomic, and its rows never return through an index, a rollup, a cache, compaction or a backup | Record: the changed table |
| Changing data | An erasure hides its rows at once, and completes despite faults | Record: the changed table, and `system.erasures` at the end |
| Changing data | No file, cache or log has an erased row; a `DELETE` with subqueries, or its restore | Not checked; `ErasureTest`, `DeleteTest` |
| Changing data | A transaction publishes its changes as one version | Record: `DROP TABLE` with `CREATE TABLE AS`, and `TRUNCATE` with `INSERT … SELECT` |
| Changing data | Moving rows loses none to a concurrent insert | Record: the queue table |
| Changing data | An overwrite fails with `40001` beside a concurrent load | Not checked, since the changed table has one writer; `RangeOverwriteTest` |
| Changing data | Temporary tables, savepoints, `NOT NULL`, column types, privileges | Not checked |
| Backup | A backup has one version, with every change acknowledged before it began, although nodes fail | Record: a storage node and the leader are killed during `create`, under all traffic |
| Backup | A restore into a cluster of another size has the same rows, indexes and rollups, although a node fails | Record: 12 answers of the new cluster, among them each load's row count and sum |
| Backup | Users, load IDs and settings are restored; `--table`, S3, `verify`, `expire`, a killed command | Not checked; `BackupTest` |
| Learning | Learned rollups and indexes change no result, also after rows were removed | Record: `learned_queries`, `learned_index_queries` and `learned_after_changes` count such answers |
| Learning | A lost learned file fails no query | Record: `lose_learned_files` |
| Learning | Budgets, pins, bans, dropped and widened columns, keyed groupings | Not checked; `LearningTest`, `KeyedGroupingDifferentialTest` |
| Exchange | The merge tree and work stealing change no result | Record: `combined_groupings` and `work_stealing_queries` |

**Why a second table.** The event table's model is a set of loads, whose order does not matter. Overwrites and truncations do not
commute with loads, so concurrent writers would multiply the candidate states by their permutations. One writer on a table of the same
layout keeps the row generator and the query evaluator, and gives a sequence of states. The price is that conflicts between changes are not checked.

**Planted errors.** For each statement, `ChangeCheckerTest` plants a lost change, one that is visible before it was sent, one that is off by a
row, two states in one version, and an unacknowledged change that is undone. It also plants a row that a retry doubles, a restored cluster with
another version's rows, and a backup that lacks an earlier change. Each gives exactly one violation.

**Found in the harness.** The manual described a backup scenario that had been removed with the first backups, and never put back. When the
machine is overloaded, nearly every move of the queue's rows fails with `40001`, so that client alone says little about `TRUNCATE`.

**The merge tree is still rare.** The distinct count of 15,000 to 30,000 strings was meant to take it every time. With 2.5 million rows only the first few did, and the
later ones merged in partitions. The tree accepts held bytes in proportion to the scanned rows, so the documented command has twice the rows; that this helps is a guess.

**Trial runs** shared four cores, so queries took up to 43 s. A timeout of the trial ended the first in its backup scenario and the second in its final wait for garbage collection.

| Members, storage nodes | Seed | Completed scenarios | Changes | Checked queries | Learned (by an index) | Merge trees | Restored answers | Violations |
|---|---|---|---|---|---|---|---|---|
| 5, 16 | 1 | 0 | 21 | 7,259 | 96 (50) | 5 | 12 | 0 |
| 3, 6 | 2 | 8 | 54 | 8,071 | 474 (167) | 9 | 12 | 0 |
| 5, 18 | 3 | 3 | 7 | 2,272 | 15 (0) | 2 | 0 | 0 |

The third was stopped in the final waits too, and showed [N312](bugs/N312-advisor-rebuilds-a-redundant-rollup.md). So no trial has passed those waits.

## The final record of 0.2.0

Another model, which wrote neither the server nor the harness, ran this once at `a7984049`. The 25 nodes and the clients shared 16 cores of a machine
at a load average of up to 177, so latencies mean little. The run took 8 min 42 s.

```sh
bin/skipline bench faults --output-directory DIR --seed 46 \
  --extended --catalog-members 5 --storage-nodes 18 --bulk-rows 1000000 --rate 60 \
  --scenarios back_up_and_restore,kill_catalog_minority,isolate_catalog_minority,kill_two_storage_nodes,pause_storage_nodes,partition_storage_nodes,wipe_and_roll_back_storage,corrupt_storage,kill_most_storage_nodes,kill_broker,kill_all,isolate_zone,pause_leader,roll_back_quorum,roll_back_whole_catalog,restore_catalog,lose_learned_files,mixed
```

It exited with 0, after the final scans and the waits for placement, garbage collection and erasures:

```text
39 faults, 383 acknowledged writes, 18155 checked queries, 1864 failed queries: 0 violations
```

| Subject | Counts |
|---|---|
| Further acknowledged changes, on the second table | 177: 35 `COPY`, 37 `INSERT`, 26 overwrites, 5 `TRUNCATE`, 45 `DELETE`, 6 `DELETE … WITH PURGE`, 17 `CREATE TABLE AS`, 6 `INSERT … SELECT` |
| Failed queries | 1,836 connection errors, in `kill_all` (1,463) and `kill_broker` (373); 28 with `58000` in `kill_most_storage_nodes` |
| Learning, at least | 2,137 `learned_queries`, 887 `learned_index_queries`, 814 `learned_after_changes` |
| Distribution, at least | 116 `distributed_merges`, 134 `work_stealing_queries`, 269 `hedged_queries`; **0 `combined_groupings`** |
| Backup | 12 `restored_backup_queries`; nodes were killed during both `create` and `restore` |
| Longest answer and recovery | 16.5 s after `kill_all`; 31.3 s after `corrupt_storage`. The 23.3 s that the summary shows for the backup is the duration of `create`. |

**Not covered.** No grouping took the merge tree, so the guess that twice the rows would help was wrong, and this record says nothing about the tree.
The other 18 scenarios were left out for time, among them full disks and `interrupt_drain`. No members changed.

**A second, short run** covered the one later change to the server, at `3f27dbe7`: `--seed 47`, the default of 500,000 bulk rows, and
`--scenarios interrupt_drain,pause_storage_nodes,kill_two_storage_nodes`. It also passed the final waits, with 25 changes on the second table and no merge tree:

```text
7 faults, 71 acknowledged writes, 4070 checked queries, 0 failed queries: 0 violations
```

**N312 is still present, but did not go on without end.** At seed 46 the advisor made 92 choices and dropped 10 rollups as redundant, all while queries ran or within seconds of the last. It then logged nothing,
with learning on, until the run ended. At seed 47 it chose a rollup of the trial's size three times in 7 s, and dropped each within 2 s.

**Planted errors.** The 56 cases of `ChangeCheckerTest` and the 54 of `HistoryCheckerTest` pass. A copy of this history was given five errors: one flipped
checksum bit on each table, a restored answer without one row, a stale answer, and an acknowledged load that no answer has. The checker reported each.
The stale answer's violations filled the printed list, so two of the errors were confirmed on a copy with 54 of the reads.

### Review of the fix of N311

The same model read `0228d5e4`. Nothing in this section was run.

| Question | Finding |
|---|---|
| Can it lose a load? | No case was found. It adds two refusals and removes one reason to set a log aside. `admin restore` does not bypass the refusal while a holder is down, since it needs every holder or `--accept-data-loss`. It does not consult the callers, so with all three holders rolled back it would install the old state. |
| Can it block a restart? | With a holder down, a new process waits up to 3 s; the maintenance loop repeats the verification. A caller counts only if it is no voter, names other members and has later commands, and is forgotten after 10 s. A member that missed its removal now waits until its directory is emptied, which the protocol's limits state. |
| Can it block a restore? | An empty catalog is exempt, and the restored log's generation is the wall clock, so it outranks the former members' logs. If the new members' clocks precede the founding of the old log, a former member that still runs causes a refusal until it is stopped; the message names it. |
| Can it break an upgrade from `b457c9a`? | No case was found. The caller is field 1000, a hint, which that release's decoder skips. A member of that release sends none, so it is protected only once it is upgraded. `RollingUpgradeTest` checks the skipping of hints with a patched current build; the two releases were not run together. |

### Review of the tests that changed with their code

From `67429c3b` to `a7984049`, by reading.

| Test | As strict as before? |
|---|---|
| `AdmissionTest` | Yes. One case became four. Short statements, the other resource, exports and bursts are still admitted, and the majority of nodes is checked at 6 and 7 of 12. The return to an idle cluster is now asserted only for a statement that would time out. |
| `RunQueueTest` | Yes, with four more cases. One expected order changed with the policy: a statement of unknown size that has used 81 ms now precedes new ones of 100 ms. The order is still compared exactly. |
| `OverloadDetectorTest`, now `BacklogTest` | Nearly. Four of its six cases have a counterpart there, and the refusal of running statements is in `AdmissionTest`. The cutoff's decay went with the detector's state; `StorageOverloadTest` is unchanged and checks the recovery. The sixth, a paused node, is covered by the majority rule alone: no test names `Backlog.MIN_SERVICE_SHARE`, which replaces that guard on the node, or calls `findDiskOverload`. |
| `RemovedMemberTest` | Yes. Two cases were added, and the others keep their assertions. The new expected failure checks `raft-superseded` once, after the start, so it would miss a later move. |
| `RepositoryRaceTest` | Stricter. The expected failure of N303 now requires the intact backup, and one case was added. |
| The users of `startWithSingleMember`, also through `SharedCluster` and `DifferentialTestBase` | Yes. None kills, pauses or restarts a node. One expectation changed, from 7 nodes to 5 in `DriverTest`. They no longer exercise replication among members, which they never asserted. |
| `CpuSchedulerTest`, in `3f27dbe7` | Looser in time only. The assertion is unchanged and fails if the thread never queues, but it now has 200 pages of 1 ms instead of 10 without a delay. |

`3f27dbe7` also makes `FragmentScheduler` read a task's admission under the monitor. That changes only whether the wait is counted: a task that is admitted meanwhile leaves the wait at once, and cancellation is still checked before each attempt.
