# B5: aborted statements were logged as successes

Found by a model, as a tester.

- **Symptom.** A result that a disconnect or the stall timeout cut off, and a COPY that HTTP refused, had SQLSTATE `00000` in `system.queries` and the query log.
- **Cause.** A statement knew only of failures in its own steps. The protocol closed it in the same way after a failed write as after a client's request.
- **Fix.** Both protocols pass their failure to the session before they close a result. A result that the client closes early, or limits with `max_rows`, is still a success.
- **Tests.** `RequestOutcomeTest.disconnectDuringResultIsRecordedAsFailure` and `HttpApiTest.refusedCopyIsRecordedAsFailure`.
- **Cost.** None.
