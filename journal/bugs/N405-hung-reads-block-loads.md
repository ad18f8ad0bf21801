# N405: a disk whose reads hang blocks index builds and loads

**Open.** Found by a model, as a tester of faults.

- **Symptom.** The reads of one of four storage nodes hung, while its writes finished. Queries went on after 12 s. Index builds stopped, and then loads of other tables did. The node stayed up and ready.
- **Cause.** `DiskStallProbe` and `Drive` probe only writes and metadata, so `StallDetector` never excludes the node. The sort tasks of a rewrite block in their reads and occupy all of `LoadWorker`'s threads. Each load that uses the node queues behind them for up to `WriteProtocol.WORK_TIMEOUT`, which is 30 minutes.
- **Test.** `KnownFaultTest.nodeWhoseReadsHangIsNotReady` is the expected failure. It blocks the opening of stored files, and checks only the readiness.
- **Case.** The tester's `hung_reads_block_loads`
