# R3: a node exited while it had no file descriptors

**Found by** CI, in `FileIdentityTest`.

**Symptom.** The storage process whose limit the test had lowered was gone, and the tests that share its cluster failed with it.

**Cause.** A class that is first needed while no file can be opened fails with a `LinkageError`, which [ends a node](../fatal-errors.md#classes-without-file-descriptors). That analysis and its fix, opening every jar at start, were made earlier; the log of the failed run was no longer available.

Native libraries had the same window: the zstd and Snappy decompressors unpack theirs into the temporary directory at their first use.

**Fix.** Brokers and storage nodes load both at start (`NativeCodecs`). LZ4 falls back to Java.

**Test.** `DescriptorExhaustionTest` runs eight kinds of query and a zstd load for the first time while the broker and all storage nodes can open nothing. Without the fix the broker accepted no connection afterwards. If a node has exited, this test and `FileIdentityTest` now print its log.

**Cost.** Two libraries are unpacked at each start.
