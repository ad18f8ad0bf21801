# D36: damaged markers were never detected

**Found by** a model, as a tester. After a bit flipped in each holder's snapshot in turn, loads were still acknowledged, and a
restore from the markers was refused.

**Cause.** A holder reported what it stored from its file names, and nothing read the files before a recovery.

**Fix.** A node verifies its markers at its start and periodically, then from the device instead of the page cache. It still reports
its position, so that damage cannot hide a marker, but also that it is damaged. The leader does not count such a holder and sends
it a snapshot. It asks idle holders every 10 s.

**Test.** `RestoreHistoryTest.damagedMarkersAreReplaced`, with and without restarts, failed without the fix. The case
`damaged_markers_are_not_repaired` fails its set-up, because its file pattern now matches more than the snapshot; a copy with a narrower pattern passes.

**Cost.** On average, a holder reads at most 256 KiB or one file per second. A marker reply has one more field.
