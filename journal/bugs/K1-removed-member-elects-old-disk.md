# K1: a removed member let an old disk lead, which lost acknowledged loads

**Found by** a model, as a tester. The members went ABC → A → ABD. A and two storage nodes returned with their disks of the single-member period,
and removed C started. A led, two old holders verified it, and B and D set their newer logs aside. With only A's disk old, nothing served.

**Cause.** A single member elects itself at each start, so its last entry says nothing about its age. `LOG_ORDER` ranked it below every other log, and
`findRemainingMember` (N270), `contradicts` and `isAbandoned` each made exceptions. A majority of `--catalog` counted as confirmation, although a removed member knows of no later change.

## The simulation

The old one only replaced one of three members and stopped removed ones. `MemberChangeSimulation` draws member sets of one to four among five addresses, leaves
options outdated, restarts removed members with their directories or empty ones, and rolls back one member and two storage disks. It adds one invariant: no log is set
aside for one that lacks an acknowledged load.

| Rules | Schedule | Seeds | Log set aside | Read lacks loads | No healing |
|---|---|---|---|---|---|
| b457c9a | first version | 0 to 499 | 36 (12, 23, 38, …) | 1 (228) | 35 |
| b457c9a | final | 0 to 99 | 8 (3, 5, 13, …) | 0 | 5 |
| b457c9a | final, without the new invariant | 0 to 199 | not checked | 3 (3, 33, 135) | 19 |
| new | before the last change of its operator | 0 to 599 | 0 | 0 | 1 (334) |
| new, before its last change | final | 600 to 899 | 0 | 0 | 3 (647, 764, 876) |
| new | final | 0 to 99, and those three | 0 | 0 | 0 |

In those three, a rolled-back single member joined the greater log of a removed one, which cannot lead. A successor now needs another voter. Each batch found something, so more seeds probably will.
In seed 334 an emptied member's option listed no current member; the operator now corrects such an option. In 3 of those 600 runs the operator had to empty the rolled-back member, which
the model allows only for one of two members or a disk of another cluster. The first version's count of no healing includes a rollback of the only member across a change, a documented limit that the schedule now leaves out.

## The fix

| Change | Reason |
|---|---|
| `LogRank` is one order for all logs, without elections that prove nothing | It replaces the three exceptions. |
| A single member needs an answer from every member of its option | Only a current member can contradict it. |
| A verification needs every holder if a storage node lists a member that the log lacks | An old disk with `--catalog A`, or beside emptied removed members, forms a quorum without any current member. |
| A leader joins the members that newer markers name | Otherwise it refused for ever, and blocked their founding. |
| Markers that name only other members need a majority of them in the log | After A → AB, A was half of the set, and undid the change. |
| Empty members never resume | Seed 182: three of them elected a leader under the real log's ID. |
| `set-members` marks the result before it returns | `RemovedMemberTest` restarted A right after the command and timed out, presumably because the markers still named ABC. It passes with this change. |

## Rejected and wrong

- **Refusing to shrink below three.** Clusters that were created with one member, or already shrunk, need the same rules, so it would remove no state.
- **Every holder at each start of a single member.** It needs no option to be right, but such a cluster could not restart with one storage node down.
- **Exempting another cluster's log from the invariant.** I took those violations for harmless old disks. Seeds 35 and 179 then showed a member replacing the only current log
  with the empty cluster of emptied former members, whose terms are later.
- **Recognizing that cluster by its applied state.** A restarted member has applied nothing, and foundings still discarded for it (5 of 400 seeds). The rank now reads the log for a node's registration.
- **Removing `isAbandoned` outright.** `ALL_MEMBER_DISKS` seed 9 no longer healed. A member now also joins a *verified* log that lists it, which has every marked entry.

**Tests.** `MemberChangeSimulationTest` failed on the old rules as above. `RemovedMemberTest` (Ratis, in one process), `LogRankTest` and the new cases of `RecoveryStepTest` ran only with the fix.

**Cost.** A single member whose option lists a stopped member waits. So does a restart with a holder down while a storage node's option is outdated. A removed member that missed its removal must be emptied before it is added again.

**Later.** If no option anywhere was updated, an old single member with two old storage disks and the third holder down looked like an ordinary restart. [That state is now refused](K1-growth-from-one-member.md).
