# N17: a moved file was skipped after retention, and a whole load stays incomplete

**Found by** a model, as a tester. Retention removed a load's rows and was raised again.

**Fixed.** `load --per-file` skipped the moved file as already loaded, since only the load's own ID was checked for
expired rows. It now fails with 23505 and names the ID under which to load the file, as it does for lost rows.

**Test.** `RemovalLineageTest.movedFileIsNotSkippedAfterRetention`. Only the tester's script ran without the fix.

**Open, not attempted.** A refused load with other content under the ID marks the load as incomplete, because
`prepareResend` runs before the content is known. Restoring the retention's removal returns every row but does not
clear the flag. **Expected failure:** `RemovalLineageTest.restoreAfterRefusedResendLeavesLoadComplete`.

**Cost.** None.
