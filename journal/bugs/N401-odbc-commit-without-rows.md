# N401: with psqlODBC, commit() succeeded and saved nothing

Found by a model, as a tester of clients.

- **Symptom.** The driver sets a savepoint before each statement. After one refused row under a load ID, or after 1,001 `INSERT` statements without one, `commit()` succeeded with no rows.
- **Cause.** The refused row had joined the load, which cannot discard an input, so `ROLLBACK TO` failed. Without a load ID, each savepoint builds a load, and the 1,001st exceeds the transaction's limit. Either way `COMMIT` answered with the tag `ROLLBACK`, which the driver ignores.
- **Fix.** Since [V12](V12-autosave-loses-insert.md), such a `COMMIT` is an error, so nothing is lost silently. An `INSERT … VALUES` now also evaluates and checks its first batch before it joins the load, so a refused row leaves the load usable.
- **A second loss,** which a model found as a tester of that fix. The parser refused a whole request for an unsupported statement, so the driver's leading `SAVEPOINT` never ran, and the driver
  rolled back and began anew. Leading savepoint statements now run before such an error, as in PostgreSQL. `leadingSavepointRunsBeforeAnUnsupportedStatement` covers it; the test of an unparsed request now has its savepoint later in the request.
- **The limit of 1,000.** A load cannot discard an input, so each savepoint had to build the load before it. The broker now saves up to 4 MiB of the rows of `INSERT … VALUES` that follow a savepoint, and the load continues across later ones. A rollback that removes rows closes the load, and a new one gets the saved rows before the savepoint, with the privileges of their statements. Savepoints that differ only in such rows count once.
- **Not chosen.** Dividing the rows at each live savepoint when they are built. pgjdbc releases none, so that gives a load per statement again.
- **Cost.** The saved rows count toward the session's memory until no savepoint is left. Beyond a quarter of it, each savepoint ends a load again; a model, as a tester, exhausted it before that limit existed. An error of their load appears at `COMMIT` instead of at the next savepoint.
- **Still a limit.** Each `COPY` or `INSERT … SELECT` between savepoints is a load. With a load ID, a failed `INSERT` of a query, or a later batch of a long `VALUES` list, fails the whole transaction.
- **Tests.** In `RequestOutcomeTest`: `loadWithIdContinuesAfterRefusedRow`; `savepointsOfDriverDoNotSplitLoad`, which was the expected failure and now has 1,100 statements; `rowsAfterASavepointDoNotExhaustTheSessionMemory`; and the seeded `rollbackKeepsExactlyTheRowsBeforeItsSavepoint`. `autosaveCannotCommitWithoutInsertWhoseLoadFailed` now inserts by a query, so that its savepoint still fails.
- **Case.** The tester's `odbc_commit_succeeds_without_acknowledged_rows`
