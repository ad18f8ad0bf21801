# B2: `cluster start` and `restart` failed after a drain

**Found by** a model, as a tester. `restart` stopped at the drained node, so later nodes kept the old build.

**Cause.** The node stays in `cluster.json`, and exits when the catalog refuses its ID.

**Fix.** `LocalCluster` recognizes that refusal, shows the node as `removed` and goes on. Each start tries the node
again, because a restored catalog may list it. `--storage-nodes` may leave removed nodes out.

**Test.** `ClusterReconfigurationTest.restartsAndStartsWithoutDrainedNode`. The case is
`local_cluster_fails_after_drain`. Without the fix, only the case was seen to fail. It passes now.

**Cost.** None.
