# N83: A hung broker disk blocked its loads

**Found by** a model, while searching for other faults like N82. With the broker's file system frozen,
a load of ten rows had not ended after 20 s.

**Cause.** The spool, an optional copy of a load's input, checked its time budget only between writes.

**Fix.** Each write runs on another thread, and the load waits at most for the budget: 5 s and a fifth of its time so far.
It then continues without the spool, as on a full or slow disk, and closes the file in the background.

**Test.** `SplitSpoolTest.hungDiskBlocksNeitherAppendNorClose`. Only the script with the frozen file system was run
without the fix; it now passes.

**Cost.** A thread handoff for each 480 KiB of input, which was not measured.

**Parquet.** A tester showed that `ParquetSplitter` still waited for its temporary file, beyond `statement_timeout`.
`TemporaryFile` now creates, writes and reads it on a dedicated thread, for which the statement waits until it is canceled,
and closes it asynchronously. `HungDiskTest.timeoutEndsParquetCopyOnHungBrokerDisk`, an expected failure before,
blocks the creation; no test blocks a write or read. The cost is a thread per file and a few handoffs per 128 KiB, which
was not measured. A canceled `COPY` keeps its thread until the disk responds. The first version also used the thread
outside a task, which slowed `ParquetDamageTest`.

**Spilling.** A broker's spill files are read, written and closed on other threads, through the same `CancelableIo`.
`HungDiskTest.timeoutEndsQueryThatSpillsToHungBrokerDisk` blocks the creation of a file. The cost is a thread handoff per block, which was not measured.
Storage nodes keep direct I/O, since a broker does not wait for a canceled task.

**Readiness.** The check of every role syncs a probe file at most every 5 s, waits for it, and fails after 10 s. A storage node whose drive is out of
service is not ready either. `HungDiskTest.brokerWithHungDiskIsNotReady` was the expected failure; no test covers a catalog member or a failed drive.
