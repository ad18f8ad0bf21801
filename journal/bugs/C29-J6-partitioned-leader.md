# C29, J6: a leader that was cut off from storage nodes or brokers kept leading

**Found by** a model, as a tester. J6 was a documented exception. Every load, or every statement, failed while the partition lasted, although the other members reached all nodes.

**Cause.** Raft only needs the members to reach each other, and the leader resigned only when it heard from no storage node at all.

**Fix.** A node that cannot reach the leader already calls all members. Each member records its callers, and the leader compares them with its own
every second. If a node calls only followers for eight checks, the followers ping all live nodes, and the leader resigns if one reaches more pairs
of a broker and a storage node. A dead or paused node calls nobody, and a tie is no gain, so neither causes an election.
The rule for the last storage node stays, since it acts after 4 s.

**Tests.** `LeaderConnectivityTest`, with stub nodes, and `ConnectivityMonitorTest`, for the cases without an election. The case
`leader_cut_from_storage_refuses_loads`, and a copy that cuts the brokers' links instead, failed before and now pass. Only they were seen to fail without the fix.

**Cost.** Two new calls between members, one of them per follower and second. Ratis cannot choose the successor, so it may take several elections.
