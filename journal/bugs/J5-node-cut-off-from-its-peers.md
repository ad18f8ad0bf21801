# J5: loads stalled while a node was cut off from its peers

**Found by** the [fault tests](../fault-testing.md). It was reproduced with five storage nodes in network namespaces,
one of which dropped all packets of the other four. Loads of 1 s took 21 to 27 s, or over 30 s.

**Cause.** Only storage nodes relayed calls, so a node without any peer had no route. Its calls ran into timeouts, and
the load excluded a healthy node.

**Fix.** The broker of a load relays run fetches and file uploads too, and build requests name it.

**Test.** `PartialPartitionTest.brokerRelaysForNodeThatNoPeerReaches` failed without the fix. It checks the relay and
not the time. With dropped packets, in both directions or either one, 24 loads took 0.6 to 13.4 s on a busy machine,
where loads without a fault took 0.9 to 8.5 s.

**Cost.** A new field in `BuildRequest`. That node's load traffic passes through the broker.

**Compaction** had no such relay: `PartitionedCompactionTest` saw no merge in three minutes. The leader now names the live brokers
as relays of its rewrites. It does not relay itself, to keep bulk traffic out of the catalog's heap.
