# K1: the rollbacks that no running node can detect

[A later fix](K1-member-list.md) closes these for more than three storage nodes.

Two losses remain after [the last fix](K1-growth-from-one-member.md). In both, the members changed, a later commit was acknowledged, two storage nodes return with
disks from before the change, and its third holder and the added members are down. No running node's `--catalog` lists an added member.

| Members that run | Test in `RemovedMemberTest`, an expected failure |
|---|---|
| The former single member, with its old disk and its old option | `singleMemberWhoseOptionIsRolledBackTooServesItsOldState` |
| One member's old disk, and the removed members with old or empty disks | `oldDisksOfAllFormerMembersServeTheirOldState` |

## Why no rule detects them

Let t be the time of the old disks. In a second history, the cluster stops at t, nothing changes, and the same nodes start again while the third storage node stays down.
Every running node has the same disk, options and messages in both histories. Clocks differ in neither, since the cluster may have been stopped for any time.
So a rule serves in both or waits in both. The second history is a restart with one storage node down, which must serve. An emptied removed member corresponds to a member that
lost its disk in the second history.

| Option | Verdict |
|---|---|
| Every holder at each cold start | Safe in the first history, but one dead storage node would block every restart until an operator acts. Rejected, as before. |
| Every holder if most members are empty | It would cover two emptied removed members of three, but not their old disks. It also blocks the recovery from markers after the loss of two machines. Not built. |
| `set-members` only after all options list the added members | Every replacement would need a restart of the remaining members, and an option that is rolled back with the disk is still no evidence. Not built. |

The loss needs three disks that are rolled back at once, across a change of members. Updating `--catalog` on any one running storage node prevents it. The recovery rules are unchanged.
