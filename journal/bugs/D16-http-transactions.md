# D16: ROLLBACK over HTTP succeeded and undid nothing

Found by a model, as a tester.

- **Cause.** Each HTTP request has its own session, so BEGIN, ROLLBACK and SET had no effect. `DROP TABLE a, b` was one commit per name.
- **Fix.** HTTP refuses statements that need a session. A statement with several names is one catalog command.
- **Tests.** `HttpApiTest.refusesStatementsThatNeedASession` and `LoadIdTest.statementWithSeveralObjectsIsOneCommit`.
- **Cost.** HTTP clients pass settings in `settings`.
