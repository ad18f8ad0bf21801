# N17: a moved file was skipped after retention, and a whole load stays incomplete

**Found by** a model, as a tester. Retention removed a load's rows and was raised again.

**Fixed.** `load --per-file` skipped the moved file as already loaded, since only the load's own ID was checked for
expired rows. It now fails with 23505 and names the ID under which to load the file, as it does for lost rows.

**Test.** `RemovalLineageTest.movedFileIsNotSkippedAfterRetention`. Only the tester's script ran without the fix.

**Second fix.** A refused load with other content under the ID marked the load as incomplete, because `prepareResend`
runs before the content is known, and a restore did not clear the flag. Retention no longer sets that flag: the state is
computed from the table, and the resend's commit says that it reloads expired rows.
`RemovalLineageTest.restoreAfterRefusedResendLeavesLoadComplete` was an expected failure and now passes, as does the case.

**Cost.** One field in a commit.
