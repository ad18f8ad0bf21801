# V15: a load counted as complete although rows were absent

**Found by** a model, as a tester, on processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a `DELETE`, `load` without an ID skipped the files with exit status 0. | `DuplicateCheck` did not look at deleted rows. | 23505, also with `--per-file`. With an explicit ID, a resend still succeeds and adds nothing, and its message names the `DELETE`. |
| A resend was acknowledged with half its rows, after a deleted row was restored into a day that retention had removed. | A day counted as complete if any part named the load. | The restore records the day as expired, in the map that stray rows use. |

The record needs feature level 6, so such a restore is refused until then.

**Not chosen.** Counting the load's rows: a merged part does not store a count per load. Marking the load `incomplete` from the broker: it would work at level 5,
but stays set when retention removes the day again, and is not undone if the restore fails.

**Remaining.** A load that 0.2.0 had already brought into the second state still shows as complete. The restore leaves no trace in its record, and a merged part has no count per load, so only a scan
of every load of that release would find it. Bounds from the parts' row counts were considered and not built: they miss any load whose other days are merged.

**Tests.** `RevivalTest.perFileRerunDoesNotSkipAFileWithDeletedRows`, `restoredRowDoesNotMakeAnExpiredDayComplete` and the seeded test failed on 906d618a.
Cases: `pipeline/reload_after_delete_skipped`, `changes/resend_skips_expired_rows_after_delete_restore`.

**Cost.** A job that reruns `load` over an archive exits with 1 for each file whose load has deleted rows.
