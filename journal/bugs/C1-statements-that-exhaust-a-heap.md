# C1: ordinary statements exhausted a heap

**Found by** a model, as a tester: a `CASE` of 1,500 branches, 15 clients that stop reading, `length()` of 100 KB values,
and `COPY TO` of 1,600 columns.

**Cause and fix.** Batches were bounded in rows, not bytes, and few allocations were charged. See
[broker-memory.md](../broker-memory.md) and [storage-node-memory.md](../storage-node-memory.md).

**A later regression.** `max(c::int + 1)` of each of 1,600 columns failed with `53200` on a heap of 384 MB, since every
expression keeps reusable buffers for 4,096 rows. An aggregation of over 128 expressions now takes smaller blocks.

**Tests.** `BrokerMemoryTest`, and `LargeValueScanTest`, whose `sortsAndAggregatesWideRows` showed the regression.

**A later failure under load.** `stalledReadersOfWideRowsAllFinish` failed once with `53000`. While a row stream fetched a
page, at twice its size, it was still charged for the page that its client had read: 31 MiB for each statement, and more for
its session. Fifteen of them exceed 512 MiB if all wait for a slow storage node at once. A page of under 8 MiB also let a
second fetch start. Under CPU starvation the pool reached 470 MiB, and 383 MiB after the fix; the failure itself did not recur.

The charge now ends before the next fetch, and concurrent fetches total at most their limit. So that a paused node does not
hold that limit for 15 s, its fetch is dropped once a hedge has the result. Hedges of hung requests were a wrong guess: they
begin after 10 s, and the test failed within 11 s of starting its load. The tests are
`DistributedScanTest.rowStreamIsChargedForOnePageAtATime` and `.hedgeReplacesFetchFromPausedNode`. Fewer fetches overlap; that cost was not measured.
