# W11: a refused COPY shifted every later result by one query

Found by a model, as a tester.

- **Symptom.** After a `COPY FROM STDIN` that libpq sent in the extended protocol was refused, each query of the connection got the previous query's rows.
- **Cause.** libpq sends Sync after Execute, and another after CopyDone. A server in copy mode ignores the first. When the COPY failed after CopyInResponse but before it read input, the broker answered both.
- **Fix.** Before it reports such a failure, the broker reads up to the client's first copy message. That covers every cause: options, unavailable nodes, memory, a timeout or a cancellation. Validating before CopyInResponse would have covered only the first two.
- **Test.** `RequestOutcomeTest.refusedExtendedCopyGetsOneReadyForQuery`.
- **Cost.** In the extended protocol, a client that has sent nothing gets the error only once it does, as from PostgreSQL.
