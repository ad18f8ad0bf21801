# C22: a correlated EXISTS and an IN list exhausted a heap

**Found by** a model, as a tester: `EXISTS` cached every outer value uncharged, and a key list was encoded once per segment.

**Fix.** Such an `EXISTS` is now a [join](../joins.md), and a request has [one copy of each filter](../storage-node-memory.md#one-copy-of-each-filter).
The cases `exists_caches_every_outer_value` and `key_filter_copied_for_each_segment` passed with those changes.

**The same kind.** A subquery that cannot become a join charged 64 bytes for each cached outer value, whatever its size.
5,000 values of 200 KB ended a broker with a heap of 384 MB. `Correlation` now charges their size, so the statement gets `53200`.

**Not reproduced.** A correlated subquery with an `IN` list of 50,000 values ran until its timeout without exhausting that
heap. By reading, `ColumnLimit` bounds the dictionaries that `StoredSource` copies, and every setting has a length limit.

**Tests.** `RetainedMemoryTest.correlatedSubqueryChargesItsOuterValues` and `existsRetainsNoOuterValue`, `SharedFiltersTest`,
and `BrokerMemoryTest.subqueryOfAMillionTextsFiltersSeveralSegments`.
