# C18: a query never ended while its replicas were silent

**Found by** a model, as a tester: with three storage nodes paused, a query had neither rows nor an error after 70 s.

**Cause.** While a request waited on a silent node, `Hedger` forgot all failures of its task, so that an overloaded replica
could be asked again. Silent replicas were thus asked in turn, and one request was always open. An earlier change hid this
once the catalog had marked the nodes down, but not when only the broker was cut off.

**Fix.** Only the failures of nodes that answer again are forgotten. Three related faults were fixed with it:

| Fault | Fix | Test in `DistributedScanTest` |
|---|---|---|
| The bug itself | As above | `failsWhenEveryReplicaIsSilent` |
| For 2 s after the nodes returned, queries still failed | The broker probes lost replicas before it fails a query | `readsLostReplicaThatAnswersAgain` |
| A hung read on a node that answers pings was never hedged without budget, or with a busy disk | A hedge after 10 s, limited per node | `repeatsHungRequestOnAnotherReplica` |
| An internal or I/O error of one node failed the query | Scans, tasks and pulls share `ReadProtocol.isNodeFailure` | `internalErrorFailsQueryOnlyIfEveryReplicaRaisesIt` |

A large grouping also failed with `58000` if no node reached another and the partials exceeded the broker's memory. The
broker now merges them task by task and spills (`ReadFailureTest.brokerMergesOneTaskAtATimeIfNoNodeReachesAnother`).

All five tests failed without the fixes. The case `query_hangs_on_silent_replicas` passes.
A hung task of a later stage is repeated in the same way (`repeatsHungStageTaskOnAnotherNode`, written with that fix).

**Cost.** The error for replicas that are down and silent takes up to 1 s. A scan that is merely very slow can run twice.
