# C14: one faulty node affected unrelated queries, loads and repair

**Found by** a model, as a tester.

**Symptom.** With all copies of one node's files unavailable, other queries were refused as overloaded. A paused node stalled a load for 20 to 40 s. A read-only drive went unnoticed and blocked repair.

**Cause.** A load waited for connection timeouts, and nothing probed a drive. The cause of the refusals was not investigated.

**Fix.**
- The refusals did not reproduce with the current [admission](../admission.md). With one replica and one of four nodes paused, then killed, 120 clients asked for its files while 10 others had 1,635 answers and no refusal. Queries of the paused node's files took up to 16.5 s to fail. This part has no test.
- A load [continues without a silent node](../load-failover.md).
- A node probes its drive every second, and writes to it every 10 s. A read-only drive's files are copied elsewhere. A file system without free inodes counts as full.

Support for several drives per node had been begun with the probes. It was undocumented and unfinished, and was removed.

By hand, on single runs before that removal: with every read of one disk failing, with one node out of inodes, and with a disk filling during each of four loads, no query or load failed.

**Test.** `LoadFailoverTest` and `DriveTest`.

**Cost.** One fsync per node every 10 s.
