# C26: storage nodes missed new members, and an added member stopped voting

**Found by** a model, as a tester. After a change of members, the loss of the leader stopped all loads, although a majority was running.

**Causes.**

1. A storage node learned the members only when it searched for a leader.
2. Ratis completes a change once a majority has it, while an added member may be 1,000 entries behind. If the leader fails then, that
   member finds itself outside its own configuration and closes. The restart loses its recovery floor.
3. A Ratis server that starts outside its configuration refuses votes until a leader contacts it.

**Fix.** Heartbeat responses list the members. `set-members` returns only once every running member has the new membership, and names
those that lack it after a minute. A member above its recovery floor votes even if its log does not list it yet.
If the leader fails while the command runs, an added member can still restart, and then waits for the others like any restarted member.

**Tests.** `MemberChangeTest.storageNodeLearnsMembersWithoutAFailover` and `addedMembersVoteOnceTheChangeReturns`, and `RoleRepairTest.votesBeforeItsLogListsIt`.
The cases `storage_nodes_miss_new_catalog_members` and `added_member_stops_voting_after_set_members` waited for `/health/ready` of a member that was not
added yet, which is 503 since C9. Copies wait for its log line instead. Both failed before the fix; the tests were not run without it.
The first now passes.

**Failed attempt.** The first version waited only for members that answered, and the second case failed again. An added member had restarted,
and such a member does not answer for 2 s. The wait now covers every member that ran when the command began.

**Cost.** A field in the heartbeat response. `set-members` waits for the slowest running member.
