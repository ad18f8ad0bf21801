# V36: full disks looked retryable, and statements took the space of loads

**Found by** a model, as a tester: on full disks `DELETE` failed with `58000`. On the half slice, a `CREATE TABLE AS` of 320M rows
filled disks with 7 GB free, and failed with `58000` and a Java exception's text.

**Causes.**

- ENOSPC was an `IOException` like any other, so it became `58030`, and then `58000` as the failure of a node.
- `WriteJob` reported `53100` only if all its recorded failures were of that kind. Nodes that the catalog knew to be full had no record, and a refresh cleared the rest.
- Only uploads and stored files checked the free space, and only down to 16 MiB. Runs, segments and spills did not.
- `CREATE TABLE AS` started its sort over after such a failure, and kept the runs of the earlier attempts (by reading).

**Fix.** `SqlException` recognizes ENOSPC and EDQUOT. A write reports `53100` if more space alone would let it succeed. `LoadReserve` stops
spills and every write but `COPY` before the last 2 GiB (1% to 5% of the disk), unless they need at most a sixteenth of the free space:
otherwise a disk that loads have filled would refuse the `DELETE` that frees it. A task that finds a disk full moves to another node.

**Found in the fix,** by a model, on 30 nodes with nearly full disks:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Compaction beside a backup took most of the reserve | Each job was small, and its replicas were not checked | Compaction and learned builds never enter it, and ask every replica. | `FullDiskTest.compactionWaitsUntilMoreThanTheReserveIsFree` |
| The advisor then dropped all learned data | Parts that only the backup held counted as lasting | They count as free unless a node is full | None |
| A large `CREATE TABLE AS` failed with `53200` | Outputs that could not spill took the operators' memory (by reading) | They fail with `53100` beyond their share of the heap | `TaskOutputTest.outputsWithoutDiskSpaceTakeOnlyTheirShareOfMemory` |
| Messages blamed a missing file, and a node for a full backup location | | They name the cause | The first test |

That repair at first also limited every other write to 1 MiB in the lower half of the reserve. A model, as a tester, showed that erasures, `DROP LOAD` and `DELETE` then
stalled on disks that loads had filled, and that deleted rows were never reclaimed. The limit is gone, and a compaction that removes deleted rows counts as a small write unless a backup holds its inputs.
The same tester then stalled an erasure with 100 MiB free, so its purge is exempt while no backup runs (`FullDiskTest.erasureCompletesWithinTheReserve`), and can briefly displace a load.
Another rewrite that needs over a sixteenth of the free space still waits for space, and many small statements can still use the reserve up.

The two tests of the table were not run without the fixes, and the large run was not repeated.

**Tests.** `FullDiskTest.statementsReportFullDisks` and `largeWritesLeaveTheReserveToLoads` (both seen failing), and `SqlExceptionTest`.
`delete_on_full_disks_reports_retryable_error` passes. So does the new case `statements_fill_disks_before_load`: on 400 MiB of tmpfs, two
`CREATE TABLE AS`, a sort and a grouping fail with `53100` while no concurrent load fails.

**Cost.** One `statvfs` per spilled block, run and task; its time was not measured. A large statement fails up to 2 GiB earlier. A query that exceeds
a storage node's spill quota is tried on other nodes before it fails. `write.renew` has a new hint.

**Limits.** Java gives ENOSPC only as text, which a locale with translated C library messages hides; the reserve does not depend on it.
A replica that another node sends for a statement is not checked against the reserve, but each node also builds, and stops the write there.
