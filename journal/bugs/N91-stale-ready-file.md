# N91: a restarted node's ready file existed before it served

Found by a model, as a tester, which saw it once.

- **Cause.** Nothing deleted the `--ready-file` of an earlier run.
- **Fix.** A node deletes it once it holds the lock of its data directory.
- **Test.** `NodeHealthTest.failedStartLeavesNoReadyFileOfEarlierRun`, seen failing without the fix.
- **Cost.** None.
