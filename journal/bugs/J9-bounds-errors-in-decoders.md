# J9: the corruption test tolerated raw bounds exceptions

**Found by** a model, in a review of the tests.

**Symptom.** `SegmentCorruptionTest` accepted any `SqlException`, `IndexOutOfBoundsException` or `IllegalArgumentException` from a segment that was mutated under valid checksums. Of its 1,500 mutations, 156 threw `ArrayIndexOutOfBoundsException`, at a dozen or more places. A scan would report that as an internal error and try no other replica.

**Cause.** The decoders leave the bounds checks of their inner loops to the JVM.

**Fix.** `GuardedChunk` reports such a failure as `XX001`. It wraps only the decoders, so a bounds error in an expression or operator is still an internal error. A check in each loop would cost time per value.

**Test.** `SegmentCorruptionTest.mutatedSegmentsFailOnlyFormatAndBoundsChecks` now accepts only `XX001` and the errors for another format version or column type.

**Cost.** One more call per block of rows.
