# V33: repair skipped the replaced files of open snapshots

Found by a model, as a tester of recovery, and by a failure of a fault test, after which commit 5caf7d86 added an exception to the guarantees. That exception is removed. The commit changed no test.

**Symptom.** Compaction replaced the parts of a `REPEATABLE READ` transaction. Three nodes were then lost, each after the cluster had healed. The transaction's next query failed.

**Cause.** A replaced part left the catalog at once, although a lease kept its files. Repair, the inventory checks and a query's search for new replicas never saw them again.

**Fix.** From feature level 6, the state lists each part whose files get tombstones in `ReleasedParts`, with the position of that entry.
- Repair copies such a file if it has too few intact copies and a lease may be older than that position. It counts as under-replicated, but never as unavailable.
- A new replica gets a tombstone at once, and counts toward no node's stored bytes. The original tombstones are unchanged, so files are deleted and erasures complete as early as before.
- `ClearTombstones` shows that no lease is older than its positions, and so removes the entries up to them. No command is new.
- Queries find the new replicas as those of live parts. A rewrite now does so too, when it has no replica left.

**Rejected.** Holding the parts like a backup, and tombstoning them when the leases have passed, would make each deletion wait for two generations of leases.
Repairing from the tombstones alone cannot tell a replaced file from the leftover of a failed load.

**Tests.** `KnownFaultTest.repairCopiesReplacedFileOfOpenSnapshot` was the expected failure. `PartRelocationTest` covers the catalog. Its `skipsTheCopyOfAReleasedVector` asserted the
defect, and is replaced by two tests: such a copy is recorded with a tombstone, and skipped once its tombstone is due.

**Case.** `repair_skips_replaced_files_of_open_snapshot` passes.

**Cost.** The catalog's snapshot has the new field `releasedParts`, which holds the replaced parts for as long as the oldest statement runs. After a node's loss, repair also copies their files, after live files with as many copies.
