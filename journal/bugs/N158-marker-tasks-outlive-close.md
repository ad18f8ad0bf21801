# N158: marker tasks outlived their service

**Found by** CI: a unit test failed once, reportedly while it deleted its directory.

**Cause.** `MarkerService.close` did not wait for the announcer and the verifier, which write the reserve and flag files.

**Fix.** It waits for both, for at most 10 s each.

**Test.** `MarkerServiceTest.closeWaitsForRunningAnnouncement` failed without the fix. The CI failure itself was not reproduced.

**Cost.** A node whose disk hangs takes 10 s longer to stop.

**A race in another test.** `TaskAdmissionTest.releasesResponseThatThePeerStopsReading` could complete a response before the server had
subscribed to it, and then found it uncharged. A temporary delay of 500 ms in the handler showed that. The test now awaits a ping on the
same connection first, and passes with that delay. Its assertions are unchanged.
