# N474: a node that has just recovered can count against the catalog leader

Found by CI: `ConnectivityMonitorTest.keepsTheLeaderIfANodeRecoversDuringTheComparison` failed once.

- **Cause,** inferred from the code: the leader's last ping can share a connection attempt that began before the node recovered, and fails with it. A follower that reached the node then seems better connected.
- **Fix.** A node counts as unreachable only if it misses two pings in a row. The second begins after the first has ended.
- **Test:** the same, unchanged. On a busy machine it failed in 1 of 150 repetitions before and in 0 of 150 after, which is too few to prove the cause.
- **Cost:** a needed change of leader comes up to 2 s later.
