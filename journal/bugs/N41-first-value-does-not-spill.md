# N41: `first_value` of a large partition failed with `53200`

**Found by** a model, as a tester. With the default frame, six million rows exceeded a statement's 256 MiB. The docs named that limit.

**Cause.** A partition spills only if each function reads a bounded number of neighboring rows, and an unbounded frame end
counted as unbounded reach.

**Fix.** `first_value` from the start of a partition, and `last_value` to its end, read one row. A spilled partition keeps its first and
last row for them. Plans are unchanged: such a partition is still not divided among storage nodes.

**Tests.** `BrokerMemoryTest.firstAndLastValueSpillALargePartition`, whose query failed on a cluster without the fix, and new frames in
`SpillTest.windowsOfLargePartitionsKeepTheirResults`.

**Cost.** None. `nth_value` with an unbounded frame end keeps the documented limit.
