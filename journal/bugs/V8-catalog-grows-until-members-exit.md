# V8: the catalog grew until its members exited

**Found by** a model, as a tester. Single-row DELETEs on a wide table, a load that replaced itself, and long file names each exhausted the heap, also after a restart.

**Causes.**

- Each removal held the table's definition. The heap shared it, but a snapshot had one copy per removal.
- Each removal of a replaced load held all files that its ID had ever had, so the size was quadratic in the replacements.
- A load kept up to 6 MB of file names, and nothing counted the records of loads.

**Fix.** A removal other than a dropped table keeps only the names of its table and of its parts' projections, and its loads without their superseded
digests and files: a restore takes those from the ID's current record. A load keeps the first names that fit 256 KiB, packed. The constructors of `Removal` and
`LoadOrigin` do this, so the logs and snapshots of earlier releases shrink while they are decoded, and members of those releases can read the result.

`LoadRecordLimits` refuses a load with `54000` once the records would exceed an eighth of the leader's heap, or 640 MiB. One table may take three quarters of that, so one
user with INSERT cannot stop the loads of other tables. Concurrent commits reserve their size. Each restorable DELETE adds a count to every load that it changes;
those counts have the same limit, until their removals end.

**Not chosen.** Storing each distinct definition once needs a new snapshot format, which a stopped cluster could not use before `finalize-upgrade`.
Forgetting old digests or files would let a late retry revive removed rows. A fixed limit either lies below 13 months of hourly loads or above a small heap.

**Still unbounded.** The records of parts, which follow the stored data.

**Tests.** `DefinitionLimitsTest.removalsDoNotCopyColumnsOrIndexes`, `removalsDoNotCopyTheHistoryOfALoadId` and `keepsTheFirstFileNamesThatFit` failed on 906d618a.
`CommandAdmissionTest.recordsOfOneTableLeaveRoomForOthersUntilItIsPurged` and `refusesDeletionsUntilTheirRemovalsEnd` cover the limits. The cases are `removal_schema_copies_exhaust_catalog_heap`,
`self_replacement_history_exhausts_catalog_heap` and `load_file_names_exhaust_catalog_heap`.

**Cost.** `system.load_files` omits names beyond the packed size, also of earlier loads. Each commit of a load sums the records of its table on the leader.

## Open after testing

A model found these as a tester of the fix, on processes.

- About 600 tables of 1,600 columns exhausted a catalog heap of 256 MiB before any refusal, in three of three runs. The likely cause is that the limit counts encoded bytes.
- `TRUNCATE` of a table at the limit of load records made the loads of other tables fail with `54000` until its purge, in one run. `CommandAdmissionTest.truncationOfAFullTableStillBlocksOtherTablesUntilItIsPurged` shows it.

## The limit stopped a table with retention

By the manual's figures, hourly loads of 500 files reached one table's limit after about 18 months, whatever the heap, since only dropping a table freed its records.

**Fix.** When a load does not fit, the leader first commits `ExpireLoadRecords` for the oldest days that are past the table's retention, enough to free a sixteenth of the limit. A record without stored rows is deleted.
One that still has rows, typically without a time or with a wrong one in the future, loses its entries and names. A single record keeps the range of those days, and the table refuses a load of them that could be a retry or a replacement.

| Option | Why not |
|---|---|
| Discard records as their days expire | Raising the retention and resending is a documented repair. Most tables never reach the limit, and should keep it. |
| Keep a hash of each ID | It grows for ever, and recognizes no file under another ID. |
| Refuse only if a forgotten load had deleted rows | Every erasure marks every expired load, and the retry of a replaced load would still double rows. |
| Refuse any row of those days | Current loads have late rows. The rule takes the day with the most rows. |

A record can expire between the broker's finding that a load repeats it and the commit. The commit of a repetition therefore has no rows.

**Tests.** `CommandAdmissionTest.tableWithRetentionOutlivesTheLimitOnRecords` loads ten times the limit. `RevivalTest.resendRevivesNoRowAfterItsLoadRecordHasExpired` has the four routes.

**Cost.** Days whose records have expired load only by `COPY` or `INSERT` without an ID. A file that has only stray rows of such a load is no longer recognized, and a copy of the table does not know those days.
If such a load has rows of a future day, that day refuses new files without an ID. A model, as a tester, reached the limit on processes, and saw loads resume.
