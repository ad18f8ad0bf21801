# C4: storage nodes ran out of memory mappings

**Found by** a model, as a tester.

**Symptom.** Nodes died past 30,000 open segments, and during a load of 36,000 files.

**Cause.** Evicted segments were closed in the background, more slowly than others were opened. A load mapped one file per input piece and projection.

**Fix.** The threads that open segments close the evicted ones, and runs share a few files. See [the design](../mapping-limits.md).

**Test.** `LocalReaderTest.mappingsStayBoundedWhileReadersOutrunTheCache` and `RunFileTest.manyRunsShareFewMappings`. There is no case script.

**Cost.** A scan of more segments than the cache holds waits for the unmapping.
