# N311: K1 also occurs while the added member runs

**Found by** a model, as a tester, on processes. `RemovedMemberTest.formerMembersRefuseToServeBesideTheRunningAddedMember` and a schedule of `MemberChangeSimulationTest` cover it.

**Trigger.** The members went ABC → ABD, and three more inserts were acknowledged. A, C and two storage nodes returned with their disks and options of before the change,
B with an empty disk, and the third holder was down. D ran with its current log. [K1](K1-no-witness.md) was stated only for added members that are down.

**Effect.** A, B and C founded a log from the old disks, and served it: 62 reads had the wrong row count, also after the third holder had returned. D then moved the only
current log to `raft-superseded`, although the manual said that the current members keep their logs.

**Cause.** A member asks those of its option and those that they name. Nobody names D, and D's own status requests carry nothing that the others weigh. Once the old log
has a command of its new generation, it outranks D's. `findMajorityLog` lets an unlisted member join a log that a majority of its own log's members have, which is meant for a removed member. A and B are such a majority.

## The fix

| Change | Reason |
|---|---|
| A member that its own log lists never joins a log that omits it | It cannot tell a missed removal from a rollback of the others. A removed member that missed its removal now waits, as the manual already said. |
| A member without a leader sends its status with its requests, and a verification fails beside a caller with later commands | A founding is not the only way to serve: three old disks resume their log without one. The verification follows both. |
| With a holder absent, a member verifies nothing in its first 3 s | Otherwise the result depends on which call arrives first. Such a cold start takes up to 3 s longer. |

- **Not chosen: founders ask every caller**, the first guess. It misses the resumed log.
- **Not chosen: refusing any log that diverges from a caller's.** After a restore, every former member's log diverges, so a forgotten process would stop a working cluster.
- **Wrong guess:** the refusal first told the operator to restart the old members with a current `--catalog`. In 11 of 40 seeds that did not heal: three old disks had elected a leader
  under the same log ID, whose term outranked the added member's. It now says to start them with empty directories, which healed in all 40.

**Remaining.** An added member that starts after the old state was verified keeps its log, but does not stop the service: the old log then has later commands.
`addedMemberThatStartsLateKeepsItsLogBesideTheServedOldState` is an expected failure. By reasoning, the same holds for added members that have a leader of their own, or know no former member's address, since they make no call.

The loss needed five old or empty disks at once. An updated `--catalog` on one running storage node made the catalog refuse in the similar last sequence below.

## Sequences

Before the fix; one run each, on an overloaded machine. x, y and z are the storage nodes; x and y always return with old disks. A probe is a `count(*)`, which is stale if it differs from the acknowledged rows.

| Change | Return | Stale probes | After all current nodes returned |
|---|---|---|---|
| ABC → ABD | A and C old, B empty, D current, z down | 62 | **Rows lost** |
| ABCDE → ABC | A, D and E old, z down; later B | 0 | 7 of 7 rows |
| ABC → ABD → ABC | A and C old, z down; later B | 0 | 10 of 10 rows |
| ABC → ABCDE | A, B and C old, z current, D and E down | 0 | 7 of 7 rows |
| ABC → ABD | A, B and C old, y with a current option, D and z down | 0 | 7 of 7 rows |

A sixth sequence, ABC → DEF, ended before its fault because `set-members` got no answer from the new members, while 25 other nodes were starting on the same four cores.
