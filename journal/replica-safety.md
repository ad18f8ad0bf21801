# Replica safety

Four ways to lose acknowledged rows had one cause: a fact about a disk was established once and used later.

## Between upload and commit

Uploads went to an address, and the commit recorded the node that had had that address. Repair does not know the
files of an open write, so disks could be replaced one by one, with a healed status in between.

| Option | Verdict |
|---|---|
| Refuse the commit if a replica has `lastLossPosition` after the write began | Safe, but every restart and every orphan collection would fail the loads in flight. |
| Ask every replica at every commit | Adds a round to each load, and fails when the broker cannot reach a node that the builder could. |
| Ask only about files with a replica that has registered, gone down or left since | Chosen. Missing copies are made again from a surviving one. |

The commit carries the position at which the writer last knew all this, and the state machine refuses it if a
replica has registered since. Loads, compaction, backfill and restoration all commit through `WriteJob.commitWrite`.
Repair had the position check already, but its copies went to an address too.

## Deleting a copy of a live file

A tombstone records that three other copies existed when it was written. A node may execute it days later.

| Option | Verdict |
|---|---|
| The leader withholds tombstones of under-replicated files | Its knowledge is as old as the last inventory, and one withheld tombstone blocks all later ones. |
| Tombstone a dropped replica only after a later inventory | Moves the window without closing it. |
| The node asks the current replicas just before it deletes | Chosen. An unconfirmed file is kept and the tombstone counts as done; the inventory then adopts the copy. |

Two nodes cannot justify their deletions by each other: a node with a pending tombstone cannot become a replica.
At first one copy was read whole and two by fingerprint; [now all are read whole](bugs/D28-drop-before-verification.md).
The leader has no index by file ID. All waiting requests share one pass over the catalog, followed by a pause of
eight times its duration. [The durability review](durability-review.md) measured that cost.

## Empty directories

A node cannot tell a new disk from a missing volume. Requiring an operator for every empty disk is safe, but ends
unattended repair. A limit per time window accepts all of them once the window has passed. The rule chosen looks
at the danger itself: whether the doubtful nodes could hold all replicas of one file.

The first version of that rule counted only nodes that had already registered as empty, and would have accepted
the first of a simultaneous restart, whose peers are still marked up for 4 s. A peer now counts as safe only if it
has sent a heartbeat after the candidate registered. That costs up to a second per replaced disk.

A restart on the bare directory has an identity, like the returning volume. A `new-disk` entry in the directory
tells them apart.

This rule misses volumes that go missing one at a time with a complete repair in between, and then return together.
[The durability review](durability-review.md) added a second one for them.

## Copies of a directory

A process with a known identity and a new address asks the old address who is there. The refusal is final, and the
process stays up: if it retried, or exited and was restarted by a supervisor, it would take over with stale files
during the original's next restart.

## Lost files

Compaction merges a day's loads, so a lost segment usually has rows of many. Dropping those loads whole would
discard readable rows on other days. Keeping a placeholder part would need every reader to understand it.
`DISCARD LOST FILES` rewrites the part from its other segments and marks the loads as incomplete, after which a
resend replaces its load.

The rewritten part must list exactly the loads that still have rows in it. Otherwise a later removal would keep a
load that yields no part, and fail its precondition for ever. The catalog knows loads only per part, so the nodes
read the surviving segments' load numbers.
