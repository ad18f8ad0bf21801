# V41: misreported state

Found by models, as testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `overwritten_row_count` was on the overwriting load | A merged part has no count per load, so only the total was known. | The overwrite counts the rows of each load. The total is now `replaced_row_count`, which `load` prints. | `RangeOverwriteTest`, also in its seeded sequences |
| A complete load stayed `incomplete` after a refused resend | The resend marked it for any lost file, also one without rows. | Such a resend is refused, and names `DISCARD LOST FILES`, which rebuilds the file. | `LostFileTest.discardKeepsTheOtherRowsOfCompactedPart` |
| A skipped rerun counted as a class 58 error | The broker reports it to `load` as `58P02`. | The metric omits that state. | `StatementMetricsTest` |
| A group's new timeout missed the next statement | The timer started from the cached catalog state. | It is set again after the statement's catalog read. | `WorkloadGroupTest.changedTimeoutAppliesToTheNextStatement` |

The counts are the new stored fields `Commit.retainedRows` and `OverwriteHistory.overwrittenRowCounts`, from feature level 6.

**Cost.** An overwrite reads the load numbers and times of the merged parts in its range (not timed). If one is unreadable, it commits without counts, and the column is NULL, as after an overwrite of 0.2.0.

**Cases.** `overwritten_row_count_on_wrong_load`, `refused_resend_marks_complete_load_incomplete`, `skipped_load_counted_as_class_58_error`, `stale_workload_group_timeout` pass. Only the first test was seen to fail, in its earlier form.
