# K1: every storage node keeps the member list

**Found by** a model that reviewed [the proof](K1-no-witness.md) that no rule detects these rollbacks. The proof assumes three storage nodes.

**How it showed.** The members changed, and a load was acknowledged. All former members and two storage nodes returned with older disks and options, and served the old state,
although the cluster had up to eight storage nodes.

**Cause.** A verification asks for a majority of the holders that the *old* state names. That set shrinks to the last nodes that stop, so it can be the two old disks. Nodes that are no holders knew of
the change only from heartbeats, and forgot it at a restart.

## The fix

Every live storage node fsyncs the member list with its position before a change begins and after it ends, and a verification needs a quorum of all nodes.
[Member lists](../../docs/internals/catalog-protocol.md#member-lists) has the rules and the arithmetic. The list travels as a hint of `marker.promise`, so it needs no finalized upgrade.

## Simulation

`runRollbackOfAllFormerMembers` copies the disks, half of the time while only two or three nodes are up, changes the members, and rolls back all former members and two storage nodes. The other nodes then start one at a time.
The table counts the runs of seeds 0 to 39 that read a state without an acknowledged load.

| Rules | 1 node | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|
| Neither | 40 | 40 | 39 | 21 | 17 | 19 | 18 | 15 | 17 | 11 |
| Lists only | 40 | 40 | 39 | 21 | 17 | 19 | 18 | 15 | 17 | 11 |
| Quorum only | 40 | 40 | 39 | 0 | 0 | 0 | 2 | 1 | 0 | 0 |
| Both | 40 | 40 | 39 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Neither, change during an outage | 40 | 40 | 40 | 32 | 36 | 19 | 11 | 7 | 6 | 2 |
| Both, change during an outage | 40 | 40 | 40 | 20 | 32 | 17 | 10 | 7 | 0 | 0 |

In the outage, a zone or two nodes are down from before the change until the rollback. Every change completed. One run with three nodes did not heal, under all rules, and neither did two with lists only.

## What cannot be closed

| Cluster | The indistinguishable history |
|---|---|
| At most three storage nodes when the old disks were copied | Nothing changed, and the cluster restarts with one node down. |
| *N* < 2*f* + 3, and *f* nodes missed the change | Those nodes and the two old disks are at least *N* − *f*. Nothing changed, and the cluster restarts during an outage. |

Between these, *R* = *N* − *f* would cover a change that fewer than *f* nodes missed: one of six, or two of eight. I kept *R* = 3 there, since six nodes of which three died one after
another could otherwise not restart, although they accept loads. `losesLoadsWithTooFewNodes` and three tests of `RemovedMemberTest` are the expected failures.

## Options and wrong guesses

- **Refusing `set-members` unless all nodes are up** would close the second row, but a member is usually replaced because its zone is down.
- **Three answers at any size**, the first rule, fails once three nodes have missed the change, which is any zone of a large cluster.
- **Requiring only every holder beside a newer list**, as for options, is not enough: the two old disks may be all holders. The list's position decides instead, so damaged content hides nothing.
- **"Not empty" first meant a disk with markers or a list.** Five nodes, two of which had only just registered, then waited with one node down. It now means a disk with an identity or markers.
- **Sending the list in the background alone** lost the race against a shutdown right after `set-members`, in `RemovedMemberTest`.

## A second bug that the simulation found

The new calls gave the existing seeds other runs, and seed 9 of the schedule with removed members' old disks no longer healed. After 1234 → 45, members 1, 2 and 3 returned with old disks and elected a leader
under the same log ID. The markers refused it, but it overwrote the current log of member 4, and member 5 had no quorum. A member that has reached its floor now refuses an unverified leader that its log does not list.
That rule ran in the simulation, and on processes only in that the existing tests pass with it.

## Tests

`RemovedMemberTest.formerMembersRefuseToServeAmongMoreThanThreeStorageNodes` runs Ratis and real disks, and changes the members during a zone's outage. It failed with both checks off, and with only that of the list off.
`MemberChangeSimulationTest` runs ten seeds of each closed column.

## Cost

- A restart of the catalog needs three storage nodes if there are four or more. Before, the last one or two that had run were enough. Four nodes therefore no longer restart with two down.
- A large cluster needs three more than a zone has: 103 of 300.
- Each change of holders, members or epoch costs one call and one fsync on every storage node.
