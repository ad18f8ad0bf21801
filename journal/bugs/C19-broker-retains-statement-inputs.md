# C19: queries, one at a time, filled a broker's heap

**Found by** a model, as a tester: statistics maps and idle connections kept join inputs, and the result cache counted
any list as 56 bytes.

The three cases already passed with [the broker's memory changes](../broker-memory.md) and
[named join tables](../join-tables.md). A search for the same kind, by reading and with heap histograms, found more:

| Retained | Fix | Test in `RetainedMemoryTest` |
|---|---|---|
| Three statistics maps kept grouping expressions. 40 queries with a constant of 1 MB left 39 MB. | The keys hold a hash. A collision only changes a plan. | `statisticsRetainNoGroupingKey` |
| A cached result in a suspended portal was not charged, even after its eviction. | Each cursor charges it. | `suspendedResultIsChargedEvenIfItIsCached` |

Both tests failed without the fixes, the first by ending the broker. `cacheWeighsListsByTheirElements` and
`idleConnectionsRetainNoJoinInput` cover the cases.

**Wrong guess.** Array values backed by a vector seemed to be weighed as 48 bytes. A test of that passed: only join
tables and key sets have that form.

**Cost.** Statements that read one cached result are each charged for it, up to 16 MiB.
