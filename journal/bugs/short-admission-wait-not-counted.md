# A short wait for memory admission was not counted

`StageAdmissionTest.doubtfulStatementWaitsAfterItsScanAndItsSuccessorBefore` failed once on saturated cores: a statement that had been seen in the queue reported no queued time.

- **Cause,** by reading. `MemoryAdmission` asked whether the ticket was admitted only after it had released its lock. A ticket that was admitted in between counted as never queued.
- **Fix.** It decides that under the lock. The test is unchanged.
