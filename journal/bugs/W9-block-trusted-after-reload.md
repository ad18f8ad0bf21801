# W9: a block was trusted after it had been read from the disk again

**Found by** two models, as testers. An audit had suspected it ([library-audit.md](../library-audit.md)).

**Symptom.** One flipped bit on one disk gave a wrong sum and no error. A query verified a block, the kernel evicted it, and the scrubber or a page fault read the damaged block back.

**Cause.** `ChecksummedFile` kept a "verified" bit per block and cleared it only when `mincore` showed an eviction. Any reader of the file, in any process, could hide the eviction, and so could the time between two checks.

**Fix.** Nothing about a mapped page is trusted. Every read copies whole 4 KiB blocks to the heap and verifies the copy, which is what the decoders get. Each thread keeps up to 128 such copies (`VerifiedBlockCache`), so that small reads do not repeat the work. `mincore` now only schedules disk reads. No wrong partial result arises, so none is cached.

**Rejected.** A scrubber that never fills the page cache leaves `cp`, backups and page faults. Locking pages needs a memory limit as large as the cache.

**Other readers.** Manifests, spill files and a broker's spool are verified in the buffer that is used.

**A load's temporary files.** Its mapped input and runs were verified after their last use, which misses a wrong read that is evicted and then read correctly. They are now read through verified 4 KiB copies too (`CheckedRange`), and the call that verified runs afterwards is gone. The broker's copy of a Parquet input without `FOOTER_LENGTH` had no checksum at all; the bytes that it forwards are now compared with those received before the COPY ends. Tests: `CheckedRangeTest`, `ParquetDamageTest.corruptionOfTemporaryCopyFailsTheInput` and `LoadFailoverTest.corruptedRunsAreSortedAgain`. The transient fault was not reproduced on a cluster. This costs a copy and a CRC32C per block read (not timed), 256 KiB per thread, and 1 MiB of heap per GiB of runs.

**Test.** `SegmentCorruptionTest.changeUnderTheMappingIsNeverReturned`. Only the two case scripts were seen to fail without the fix; both now pass.

**Cost.** A CRC32C of every block that a query reads, and up to 512 KiB of heap per reading thread. In `ScanBenchmark`, two alternating runs each on a busy machine, a range count went from 0.26 and 0.27 to 0.45 ns per row, and a grouped sum from 1.6 and 2.1 to 2.2 and 2.3.

**The scrubber without direct I/O** read the page cache, which hid damage on the disk. `posix_fadvise` alone does not evict
mapped pages, so `ChecksummedFile.evictFile` first drops the page table entries of every open mapping. ext4 with `data=journal` accepts
`O_DIRECT` and still reads the cache, so the scrubber also asks `statx`. `MediumDamageTest.findsDamageUnderMappedPagesWithoutDirectIo`
failed without the fix. On such file systems, every pass now reads each file from the disk, and queries may wait for its pages
(not measured). A cache below the page cache, another process's mapping, or an ignored `O_DIRECT` that `statx` does not report can still hide damage.
