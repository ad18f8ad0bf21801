# N70: a partitioned leader did not resign

**Found by** a model, as a tester. Loads stalled if the storage nodes could call the leader but it could not call them, or if the
leader was cut off from some storage nodes while no member could call the broker's port.

**Cause.** The leader measured its own reach by incoming calls alone, and a follower's by its pings alone.

**Fix.** The leader pings the storage nodes that call it, and counts only those that answer. A broker counts for a follower if it calls that
follower, or if it answers no ping of the leader either. A first version counted unfinished pings as failed, which an existing test caught.

**Tests.** `ConnectivityMonitorTest.prefersAFollowerIfOnlyItCanCallAStorageNode` and `countsABrokerThatNoMemberCanCall`, which were
not run without the fix. The tester's script passes.

**Cost.** One ping per storage node and second. If such a broker cannot reach the better member, leadership alternates until a link
returns: a tester saw four resignations in 54 s, while all 18 loads committed. The fix stays, since no load committed without it.

**Attempt to end the alternation.** Counting a broker for a follower only if it calls that follower or answers its ping made
`countsABrokerThatNoMemberCanCall` fail, which is the stall of all loads: a broker that reaches the leader need not call a follower.

**Fix of the alternation.** Each broker now calls every member twice a second, so that rule holds: a broker counts for a follower that it calls, or whose ping it answers.
`twoMembersDoNotPreferEachOther` was the expected failure. In `countsABrokerThatNoMemberCanCall` the broker now calls the follower. A broker of the last release
does not, so until it is upgraded, it counts only for followers that can call it. The tester's script was not run again.

## Resignations under overload

In the first minute of the wide slice's traffic, leaders resigned four times, and each time the workload log was emptied. Once any node had missed eight checks, a single round of pings decided,
and overloaded nodes probably missed those. Now only nodes that have missed eight checks count against the leader. That run was not repeated.
