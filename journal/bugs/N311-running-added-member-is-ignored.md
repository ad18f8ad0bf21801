# N311: K1 also occurs while the added member runs

**Open. Found by** a model, as a tester, on processes. `RemovedMemberTest.formerMembersServeTheirOldStateBesideTheRunningAddedMember` is an expected failure.

**Trigger.** The members went ABC → ABD, and three more inserts were acknowledged. A, C and two storage nodes returned with their disks and options of before the change,
B with an empty disk, and the third holder was down. D ran with its current log. [K1](K1-no-witness.md) was stated only for added members that are down.

**Effect.** A, B and C founded a log from the old disks, and served it: 62 reads had the wrong row count, also after the third holder had returned. D then moved the only
current log to `raft-superseded`, although the manual said that the current members keep their logs.

**Cause.** A member asks those of its option and those that they name. Nobody names D, and D's own status requests carry nothing that the others weigh. Once the old log
has a command of its new generation, it outranks D's. `findMajorityLog` lets an unlisted member join a log that a majority of its own log's members have, which is meant for a removed member. A and B are such a majority.

| Option | Verdict |
|---|---|
| A member that its own log lists never joins a log that omits it | D would keep its log in `raft`, but the old state would still be served. Not built. |
| Founders and verifiers also ask every member that has asked them | It would refuse this case if D starts in time, and is the likely fix. It changes the rules that the simulation checks, and was found too late for that. Not built. |

The loss needs five old or empty disks at once. An updated `--catalog` on one running storage node made the catalog refuse in the similar last sequence below.

## Sequences

One run each, on an overloaded machine. x, y and z are the storage nodes; x and y always return with old disks. A probe is a `count(*)`, which is stale if it differs from the acknowledged rows.

| Change | Return | Stale probes | After all current nodes returned |
|---|---|---|---|
| ABC → ABD | A and C old, B empty, D current, z down | 62 | **Rows lost** |
| ABCDE → ABC | A, D and E old, z down; later B | 0 | 7 of 7 rows |
| ABC → ABD → ABC | A and C old, z down; later B | 0 | 10 of 10 rows |
| ABC → ABCDE | A, B and C old, z current, D and E down | 0 | 7 of 7 rows |
| ABC → ABD | A, B and C old, y with a current option, D and z down | 0 | 7 of 7 rows |

A sixth sequence, ABC → DEF, ended before its fault because `set-members` got no answer from the new members, while 25 other nodes were starting on the same four cores.
