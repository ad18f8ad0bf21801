# D34: a restore extended the backup of an abandoned history

**Found by** a model, as a tester. A backup held an unmarked `CREATE TABLE` that a restore then abandoned. A later restore
applied newer markers to that backup, and their loads were silently rejected.

**Cause.** The backup and the markers were joined by position alone, and a backup could hold unmarked changes.

**Fix.** A backup is a marked state. `MarkerReader` continues a state only from a marker whose last request is in its history,
and otherwise starts from the holder's snapshot; see [the protocol's design](../catalog-protocol.md).

**Test.** `RestoreHistoryTest.changeWithoutMarkerIsNotAcknowledgedAndItsBackupIsNotExtended`, written after the fix, restores a
backup of an unmarked state, as f259730 could write. The case `restore_extends_abandoned_backup` passes.

**Cost.** Markers have longer names.
