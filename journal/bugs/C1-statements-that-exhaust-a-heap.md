# C1: ordinary statements exhausted a heap

**Found by** a model, as a tester: a `CASE` of 1,500 branches, 15 clients that stop reading, `length()` of 100 KB values,
and `COPY TO` of 1,600 columns.

**Cause and fix.** Batches were bounded in rows, not bytes, and few allocations were charged. See
[broker-memory.md](../broker-memory.md) and [storage-node-memory.md](../storage-node-memory.md).

**A later regression.** `max(c::int + 1)` of each of 1,600 columns failed with `53200` on a heap of 384 MB, since every
expression keeps reusable buffers for 4,096 rows. An aggregation of over 128 expressions now takes smaller blocks.

**Tests.** `BrokerMemoryTest`, and `LargeValueScanTest`, whose `sortsAndAggregatesWideRows` showed the regression.
