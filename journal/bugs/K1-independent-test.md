# K1: what an independent test of the fix found

A model that had not written [the fix](K1-removed-member-elects-old-disk.md) read it for holes, and then tried them on processes and in the simulation.
The simulation had rolled back only one member at a time, and knows no earlier release, which is why it missed these.

## Findings

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| ABC → DEF. A, B and C restart with disks from before the change. | Both groups served, and took epochs from each other. Queries through ABC read version 2 after version 4 was acknowledged. | A log keeps its ID through changes, so D, E and F counted as followers of the old leader. | A member that votes only by its own entries does not count. |
| A → BCD. A and two storage nodes return with old disks and options, and serve, which is a documented limit. Then B, C and D start. | B and C set aside their logs, with a load that A lacked. | A leader joined whichever members the newest markers named. | It joins only a log that lists it. A removed leader now keeps refusing until it is stopped. |
| b457c9a shrinks ABC → A and is killed at once. A restarts on the new release, B and C on the old one. | A set the only usable log aside, and nothing served in the next 30 s. | A's rank left out the change itself, so a prefix of its own log was greater. | The rank keeps the term of the last command. A copy that lists only A is no successor. |
| Four members → one. The three removed ones restart with old disks (simulation only). | The single member set its newer log aside. | Their elections raised their rank without any command. | Joining also compares ranks without later terms. |

Ranking all logs by their last command would be simpler, but a new leader's election entry can commit an older term's command while a
deposed leader has a later, uncommitted one. Foundings therefore keep the order that counts elections.

## Tests

- The new schedule of `MemberChangeSimulationTest` gives all removed members old disks. Without the first fix, seed 36 of 0 to 99 read a state that lacked a load.
  Without the fourth, seed 1 of 0 to 199 set a log aside. With all four, 0 to 199 pass. It costs about 0.7 CPU s per seed.
- `outdatedLeaderJoinsOnlyALogThatListsIt`, `singleMemberKeepsItsLogBesideAGreaterCopyThatOnlyItCouldLead` and `countsTheChangeToASingleMember` failed without the second and third.
  `keepsItsLogBesideOneThatIsGreaterOnlyByAnElection` ran only with the fourth.

## Tried without a finding

On processes, with the first three fixes:

- Six changes (3 → 5 → 3 → 1 → 3 → 2 → 3) among six addresses, five with the leader killed while `set-members` ran. After each, all members restarted in a random order:
  removed ones with old, current or empty directories and outdated options, and one of three or more current ones with an old or empty directory.
- Members of b457c9a and of this release together: a single member of either beside removed members of the other, growing back to three, one and two emptied members, and shrinking again.

The fix of N23 was only read.

## Remaining

A second move to `raft-superseded` replaced the first, which is [fixed](K1-growth-from-one-member.md). Removed members with old disks beside one current member's old disk can elect a leader
that the markers refuse, which presumably needs an operator to stop them and empty that member. That was reasoned, not run.
