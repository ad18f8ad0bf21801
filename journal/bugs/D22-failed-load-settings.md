# D22 and D13: the load settings after a failed COPY

Found by a model, as a tester.

- **Symptom.** D13: after a failed COPY, an unrelated load inherited `skipline.replace_load_id` and removed that load. D22: with autocommit off, the rollback undid the SET statements, so the retry had no ID, replaced nothing and doubled the rows.
- **Cause.** The broker cannot tell a retry with corrected input from another load, and guessed.
- **Failed attempt.** The first fix cleared the settings and refused the next COPY, but not if they were set inside the failed transaction. Setting any one of them again, even in a transaction that was rolled back, ended the refusal. A COPY that failed before it began, as with `25P02`, kept them.
- **Fix.** Every COPY uses up the settings in effect. After a failure or rollback, a COPY fails with `55000` if it lacks a load ID where the failed one had one, or has the same ID without a replacement. A commit or `RESET skipline.load_id` ends that.
- **Tests.** `SessionSafetyTest.retryOfFailedLoadNeedsAllItsSettings`, `copyInFailedTransactionUsesUpItsSettings` and `LoadIdTest.failedLoadUsesUpItsSettings`.
- **Case.** The script does not expect a refusal, and ends with status 2. A copy passes that sets the values again after `55000` and requires the exact rows and load ID.
- **Cost.** A program that repeats only the COPY gets an error, and must repeat its SET statements too.
