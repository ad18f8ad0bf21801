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

**Still unbounded.** The records of parts, which follow the stored data. Only dropping a table frees its load records.

**Tests.** `DefinitionLimitsTest.removalsDoNotCopyColumnsOrIndexes`, `removalsDoNotCopyTheHistoryOfALoadId` and `keepsTheFirstFileNamesThatFit` failed on 906d618a.
`CommandAdmissionTest.recordsOfOneTableLeaveRoomForOthersUntilItIsPurged` and `refusesDeletionsUntilTheirRemovalsEnd` cover the limits. The cases are `removal_schema_copies_exhaust_catalog_heap`,
`self_replacement_history_exhausts_catalog_heap` and `load_file_names_exhaust_catalog_heap`.

**Cost.** `system.load_files` omits names beyond the packed size, also of earlier loads. Each commit of a load sums the records of its table on the leader.

## Open after testing

A model found these as a tester of the fix, on processes.

- About 600 tables of 1,600 columns exhausted a catalog heap of 256 MiB before any refusal, in three of three runs. The likely cause is that the limit counts encoded bytes.
- `TRUNCATE` of a table at the limit of load records made the loads of other tables fail with `54000` until its purge, in one run.
- By the manual's figures, hourly loads of 500 files reach one table's limit after about 18 months, whatever the heap.
