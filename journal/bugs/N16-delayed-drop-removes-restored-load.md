# N16: a DROP LOAD in a transaction removed a restored load

**Found by** a model, as a tester. Another session dropped and restored the load before the COMMIT, which then
removed it.

**Cause.** A restore keeps the load number, and the transaction reserves the load only at COMMIT.

**Fix.** `LoadRecord.restoreVersion` holds the load version of the latest restore. A statement that resolved its
targets at an earlier version fails with 55000.

**Test.** `RemovalLineageTest.delayedDropKeepsRestoredLoad`. Only the tester's script ran without the fix.

**Cost.** One field per load record, in the catalog and its messages. Stored records without it read as 0.
