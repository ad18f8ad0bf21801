# N405: a disk whose reads hang blocked index builds and loads

Found by a model, as a tester of faults.

- **Symptom.** The reads of one of four storage nodes hung, while its writes finished. Queries went on after 12 s. Index builds stopped, and then loads of other tables did. The node stayed up and ready.
- **Cause.** `DiskStallProbe` and `Drive` probed only writes and metadata, so `StallDetector` never excluded the node. The sort tasks of a rewrite blocked in their reads and occupied all of `LoadWorker`'s threads. Each load that used the node queued behind them for up to 30 minutes.
- **Fix.** A drive has a second `DiskStallProbe`, which reads one block of a stored file past the page cache. After 10 s without a result, the node fails the pings of writes and its readiness check. Writes then continue on the other nodes, as for a disk whose writes hang.
- **Tests.** `KnownFaultTest.nodeWhoseReadsHangIsNotReady` was the expected failure. `HungDiskTest.loadsAndRewritesContinueOnTheOtherNodes` now also builds an index and loads while reads hang.
- **Case.** The tester's `hung_reads_block_loads` is not among the kept cases, and was not rerun.
- **Cost.** One read of up to 256 KiB in 5 s at most, while a write pings the node or a readiness check runs.
- **Not covered.** The probe reads one file, so it misses a disk that hangs only on certain blocks. With no more nodes than replicas, writes wait for the node, as they do if its writes hang.
