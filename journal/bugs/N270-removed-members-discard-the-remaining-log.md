# N270: removed catalog members discarded the log of the only remaining one

**Found by** a model, as a tester. After `set-members` left one member, all three restarted with their disks. The remaining member moved
its log to `raft-superseded`, a removed one founded a log every 2 s, and nothing served.

**Cause.** A single member takes a new log ID at each start, and `LOG_ORDER` ranks its log below one with several voters, since it may be an old disk.
A removed member's log usually ends at the joint configuration. The founding continued that log, whose owner cannot lead.

**Fix.** If the newest other log ends during or after the change to the single member, and no later than that member's log, the member resumes.
The others join once it leads. Changing `LOG_ORDER` was rejected: a lagging member's log and a successor of an old single disk look alike in a pairwise comparison.

**Tests.** `RecoveryStepTest.removedMembersDoNotReplaceTheLogOfTheRemainingMember`, seen failing.
`CatalogMemberTest.singleMemberKeepsItsLogWhenRemovedMembersRestart` uses real processes, and was run only with the fix.

**Cost.** One more recovery rule. It does not apply if no removed member's log has the change; see the limits in docs/internals/catalog-protocol.md.

**Later.** This rule lost data, and [K1](K1-removed-member-elects-old-disk.md) replaced it.
