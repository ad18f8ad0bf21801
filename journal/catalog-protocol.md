# The protocol on top of Raft

## Problem

Reading the code, after the random fault tests had passed, gave these reproducible losses:

| Defect | Cause |
|---|---|
| A member's disk from before a restore served an older version | Both logs had group ID 1 and term 1, so Raft took them for equal. |
| An old disk with a single-member configuration forked the catalog | Its floor needed no answer. |
| A restore succeeded from former holders, or from empty ones | The holder set was computed from node health, with no overlap between sets, and any answer was a vote. |
| A load's second stream was acknowledged before the marker | Only the submitter waited; everyone else read the applied state. |
| A table dropped in a trial restore was dropped in production | Markers were keyed by cluster ID and position alone. |
| Two members discarded their logs after an election on full disks | Ratis's `AtomicFileOutputStream.close` renames the file even after a failed write. |

The markers were a second replicated log with neither ballots nor reconfiguration. The fix gives them both;
docs/internals/catalog-protocol.md has the result.

## Options

Only the chosen ones were built; the others failed on paper.

| Question | Option | Verdict |
|---|---|---|
| Who must answer a recovery | All but two storage nodes, with no holder set | Simplest, but three dead nodes of 300 would block a restart. |
| | Five holders, majorities | Replacing three that are down needs four readers of five, which one zone's loss prevents. |
| | Six holders, write three, read four | Chosen. Both survive the loss of a zone. |
| Most holders down | Block until they return | Three nodes with two lost for good would never heal. |
| | Replace them once the live ones and all members know | Chosen. A restore must then hear from every holder. |
| Unmarked commits | Make each reporter wait for the marker | Every new reader of `loads` could forget it, and a query could still see a version that is then lost. |
| | Serve only marked states | Chosen. A read waits for nothing, and there is one rule. |
| Two of three members | Jump to a term that the third cannot have used | The third may have applied or snapshotted entries that the others overwrite, so it must drop its log anyway. |
| | A new Raft group ID | Chosen. It also separates logs from before a restore, and costs a directory rename. |
| Truncated `raft-meta` | Refuse votes on a full disk | The disk can fill between the check and the write. |
| | Rebuild it from the last entry's term | Chosen. It is a rollback, which the floor covers. |

The fences for five members stay. Founding could replace them, but would depose a working leader at each restart
while another member is down.

## What the simulation found in the new code

| Finding | Change |
|---|---|
| A stream over a Guava cache throws if entries expire, since its size counts them | A plain map |
| `set-members` with the current members left two equal sets for good | Deduplicated |
| A disk that took markers but crashed before it learned its ID blocked a restore | It records the ID that it stands for. |
| A node that had joined an empty catalog, which was then itself restored, could never rejoin | It resets by cluster ID. |
| An old state whose only holder had been emptied passed verification | Empty holders count only if most nodes answer. |
| A trial restore's node and one empty node outvoted the last production node | Only nodes of the restored incarnation count toward the majority. |
| A restore on a single member's old disk, which verification had refused, forked the working group | It checks the members too, unless the catalog is empty. |
| Announcements from before two nodes' registration made them pass for empty, so a restore chose a trial's history | A node announces its new identity. |

Two early violations were faults of the model: new members that knew no current one began a second catalog, and a trial
catalog deleted files on its own node. The first version found neither defect of Raft logs in 100 seeds. They appeared
once nodes announced their markers only while unserved, as real ones do, and the faults included killing the leader and
pausing all members but one. Which of these changes mattered was not measured. One seed that seemed to show the
single-member defect failed without the old rule too, so the test now reruns each such seed with the current rules.

The real-process tests then found two more. An unverified leader answered a heartbeat of the wrong incarnation with a
retryable error, so the node never registered again; the simulation's node does not wait for that refusal. And Ratis refuses to
add a majority of members at once, which `set-members` retried for two minutes; it now adds them one at a time.

## The four failing seeds

A run of 1,500 seeds left four failures in `ALL_MEMBER_DISKS`. For 329 and 380, the product fix alone made the seed pass in the unchanged model.

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 380 | Protocol | An old state named two of three nodes as holders. Both were emptied, the third was down, and "the whole set and most nodes" had answered. | Empty holders and absent nodes must be fewer than three, unless none is absent. Restores too. |
| 329 | Protocol | An empty member joined a single member's old log, and then counted as the peer that confirms it. Its leadership blocked every founding. | An empty member confirms no single member. |
| 888 | Model | The check took node 1 of an empty cluster, which had briefly replaced the catalog, for node 1 of the real one. The file was on the real one. | It compares cluster IDs. |
| 538 | Model | A removed member ran on a disk from when it was the only one. It never served, but the model's nodes kept choosing it, and the operator never touched it. | The operator corrects its option, as for a current member. |

## Founding without a member lost loads

Such foundings were later [withdrawn](bugs/R1-two-members-continue-alone.md).

No profile rolled back storage disks and a member's disk together, although the assumptions allow that. The new profile `OLD_DISKS` failed
83 of 300 seeds. A load is on members A and B and on three holders. A and one holder are down, and B and two holders are rolled back. B and C
then found a log without the load. The release waited for A, so the guarantee had become weaker.

| Option | Verdict |
|---|---|
| Always wait for A | The outage that founding is meant to end. |
| Write five of six holders | Blocks changes while a zone is down. Not built. |
| Read every holder | Fails in the usual case, a zone down with its member. Not built. |
| A stricter verification only | A discards its log when it returns, so the evidence is gone and the catalog may wait for good. Not built. |
| Distrust only holders that have restarted, and check before founding | Chosen. A running process cannot have been rolled back. If the check fails, A's log is still there. |

The price is that a cold start without one member waits unless there are five or more holders, all up. With three nodes, a removal
may have been marked on just the two that are rolled back. A set of two now needs both holders for a change; otherwise three
machines with one down could not survive the restart of a second. Raising a set of four to three was rejected, since four nodes could
then not change a schema with the larger zone down.

## What further seeds found

| Profile and seed | Fault of | Cause | Change |
|---|---|---|---|
| `OLD_DISKS` 477, 516, 789; `STORAGE_DISKS` 1983 | Protocol | A founding stopped after its source, which then joined the others' older log and discarded the best one. In 1983 this repeated until the catalog was empty, with no member's disk at fault. | A member that is ahead does not join a log without a leader. |
| `STORAGE_DISKS` 410 | Protocol | A member whose option still named it alone joined a log, and elected itself in it while empty. | It opens the log with that log's members. |
| `ALL_MEMBER_DISKS` 1554 | Protocol | After a rollback of all members the log reused terms and indexes. A disk from the abandoned history then matched it, diverged, and led without a verification. | A new leader compares its predecessor's last applied entry. A new log ID at each cold start would be complete, but was not built. |
| `ALL_MEMBER_DISKS` 1392 | Model | The only holder of a set was empty and all members were lost, so the restore rightly asked for consent. | The operator consents to this one refusal, and still no load may be missing. |
| `ALL_MEMBER_DISKS` 10041 | Operator | After a rollback of all members, a removed one had the newest log but could not lead. | The manual and the model delete its directory. |
| `OLD_DISKS` 20930 | Protocol | A verification during a change to the same members recorded two equal sets for good. It did no harm. | The leader records the members again. |
| `ONE_MEMBER_DISK` 1851 | Limit | A single member was rolled back after three of four holders had been replaced, and only those three were up. The release has the same limit. | The model treats a single member's disk like all disks. Closing it needs every holder at each restart, or no changes while most are down. |

The leader's comparison also hid the defect of `SHARED_LOG_ID`, so that old rule now disables it.
With all changes but the one for seed 20930, 1,000 fresh seeds each of `OLD_DISKS` and `ALL_MEMBER_DISKS` failed only there. With that one too,
1,000 more each of `ALL_MEMBER_DISKS` and `STORAGE_DISKS` passed. Each earlier batch had found something, so more seeds probably will.

## Rollbacks around a founding

The remaining limit was reachable, and wider than documented. In each case a change is on members A and B, A is down, B is rolled
back, and C lags. Directed runs on three storage nodes lost an acknowledged `CREATE TABLE` in 20 of 20 seeds each, also after A returned.

| Holders of the change | Storage disks rolled back | Cause |
|---|---|---|
| Two | Both, after the founding | The verification accepts any answers if all nodes give one. |
| Three, one of them new | The other two, after the founding; the new node is down | "All nodes" are those of the old state. |
| One; C's log has that holder set | That one, *before* the founding | The check used B's applied state, whose former holders had only been partitioned, and so counted as current. |

| Option | Verdict |
|---|---|
| No exemption for answers from all nodes | A holder stops being possibly old only under a verified leader, so the catalog could wait for good. Not built. |
| Verify only once A is back | A discards its log when it joins. Not built. |
| Discard no log until verification | A founding would have to be undone. Not built. |
| Found only if the continued log has every marked entry | Gives up recovering from the markers what only A has. Not built. |
| The same, unless all holder sets have three nodes that the log knows | Chosen. Two old disks cannot hide those entries from a verification that hears from all nodes. |

The check needs the state after the log's last entry, and a restarted member has applied only its snapshot. So the source of the
founding now replays its log into a copy of the state, and refuses the request. The three cases of `FoundingTest` fail without the change.
With it, 200 seeds each of `OLD_DISKS`, `ONE_MEMBER_DISK` and `ALL_MEMBER_DISKS` passed. The simulation does not run the replay from Ratis's log.

One case remains, by reasoning only. If the source's disk is emptied before C has copied its log, a later founding of all three
prefers C's newer log ID to A's longer log, and relies on the markers again.

### What the simulation can miss

- It checks only loads, which need three nodes. So it seldom tests a change that was marked on one or two holders, and for the same reason
  "no load may be missing" says little about the consent to restore from such a set.
- The consent, the emptying of a removed member and the restore itself are allowed in every profile, so they could hide a catalog that
  stays down after allowed faults. The first two occurred in none of those 600 runs.
- For a single member whose disk may be rolled back, the model forbids a holder change that the product makes. That loss is real, and is the second documented limit.

## Logs ranked by their entries

The case that remained above is real. `FoundingTest` reproduces it in two directed runs, and a new random test of restarts, interrupted
foundings, one member's disk fault and two storage rollbacks failed in 45 of 600 seeds. Reading for its cause gave three forms:

| Form | Cause |
|---|---|
| The source loses its disk, and a lagging founder outranks the absent member | Logs were ranked by their ID, which a founder has before it has any entry. |
| The absent member returns and discards its log, and then the source loses its disk | A majority with the new ID counted as a majority with the entries. |
| The source of an interrupted founding outranks later commits of the other two, with no member's disk at fault | The same ranking. A complete founding also discarded both other logs at once. |

The earlier fixes each added a condition on the markers. But a change with two holders, both rolled back, is on no marker, so only the
logs can keep it. The missing invariant is Raft's own: a committed entry stays on a majority.

| Option | Verdict |
|---|---|
| Wait for the absent member, as the release does | Safe, but the outage returns. Not built. |
| Every founder passes the check of the markers | Leaves the third form, and a complete founding cannot wait for such a check. Not built. |
| Copy the source's log to each founder before it takes the new ID | A second way to transfer logs. Not built. |
| Store the previous ID until a founder has caught up | One more file that can be old. Not built. |
| Give each generation its own range of terms, and rank by the last entry | Chosen. The last entry then tells in which log a member last took part, and nothing new is stored. |

Discarding follows the same order: a member joins another log only once a majority has entries at least as new, and a founding discards as few logs as it
can. The price is that two members wait for the third if their logs are of different generations and the newer was never verified.
Terms are now near 10¹⁷, since a generation is a wall clock in milliseconds and has 65,536 terms.

With the change, 4,500 seeds of the random test passed, and `CatalogRollbackTest` has the first form on real processes, where the old code loses the table.
New seeds of the simulation, 1,500 of each profile and then 2,000 each of the three with member disk faults, lost nothing. Three did not heal, all after faults of several members' disks:

| Seed of `ALL_MEMBER_DISKS` | Fault of | Cause | Change |
|---|---|---|---|
| 50644 | Protocol | An empty node had joined an incarnation that was then abandoned, and was refused for good although it had nothing. | Without an identity and markers it counts as empty. |
| 60687, 61899 | Limit | All members were rolled back to different ages across a change of members. The restore was refused, with advice that could not help. | The refusal and the model's operator empty the members' directories and restore. |

## Elections under CPU starvation

The test pauses each of three members for 0.3 to 0.95 s at random, and lets it run for 40 ms in between, while one client queries for 30 s.
The machine was busy. The first two rows alternated, and the third ran after them.

| Version | Queries answered, three runs | Failed after 10 s | Slowest answer |
|---|---|---|---|
| Fixed timeout | 0, 3, 2 | 3, 2, 2 | 9.1 s |
| Backoff after late votes and short terms; no resignation after a JVM pause | 24, 24, 25 | 0, 0, 0 | 8.6 s |
| Also after late heartbeats | 34, 33, 40 | 1, 0, 0 | 4.6 s |

With the second row the timeout decayed while the starvation lasted, which cost an election of about 4 s every 10 to 15 s. With the third, no
answer took over 1.4 s after the first election, but that one can still outlast a statement. With 100 ms between pauses even the fixed timeout
failed no query in 20 s. The two parts of the second row were not measured apart.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Slows every failover. Not built. |
| Back off after each failed election | A partition or a dead majority would slow the recovery after it. Not built. |
| Reopen Ratis with other options | Reloads the snapshot when there is no CPU for it. Not built. |
| Delay only in the transport | Cannot lengthen the time that a candidate waits for votes. Used for the lower bound. |
| Set two private fields of Ratis | Chosen. It has no setter, and a renamed field fails every start of a member, so any test shows it. |

The price is that a leader that dies within 15 s of such slowness is replaced in up to 5 s, not 0.6 s.
