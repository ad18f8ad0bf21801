# N5: two loads with lost files could not be resent

**Found by** a model, as a tester. Each resend failed with 58000 on the other load's file. The tester also saw a
restore with a lost file remove an intact load.

**Cause.** Their merged index and rollup parts were derived again from the day's base parts, the lost one included.

**Fix.** When a base file is lost, the index is rewritten from its own parts, and the rollup stops covering the
damaged load. A restore that would replace loads is refused if it has a lost file.

**Test.** `LoadOutcomeTest.resendsTwoLoadsWithLostFilesAndMergedProjections` failed without the fix. The case passes.
`removalWithLostFileDoesNotReplaceIntactLoad` was run only with the fix.

**Cost.** A restore of a replacement first checks its files.
