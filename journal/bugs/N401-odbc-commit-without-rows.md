# N401: with psqlODBC, commit() succeeded and saved nothing

Found by a model, as a tester of clients.

- **Symptom.** The driver sets a savepoint before each statement. After one refused row under a load ID, or after 1,001 `INSERT` statements without one, `commit()` succeeded with no rows.
- **Cause.** The refused row had joined the load, which cannot discard an input, so `ROLLBACK TO` failed. Without a load ID, each savepoint builds a load, and the 1,001st exceeds the transaction's limit. Either way `COMMIT` answered with the tag `ROLLBACK`, which the driver ignores.
- **Fix.** Since [V12](V12-autosave-loses-insert.md), such a `COMMIT` is an error, so nothing is lost silently. An `INSERT … VALUES` now also evaluates and checks its first batch before it joins the load, so a refused row leaves the load usable.
- **A second loss,** which a model found as a tester of that fix. The parser refused a whole request for an unsupported statement, so the driver's leading `SAVEPOINT` never ran, and the driver
  rolled back and began anew. Leading savepoint statements now run before such an error, as in PostgreSQL. `leadingSavepointRunsBeforeAnUnsupportedStatement` covers it; the test of an unparsed request now has its savepoint later in the request.
- **Still open.** Without a load ID, such a transaction fails after 1,000 `INSERT` statements. With one, an `INSERT` of a query, or a later batch of a long `VALUES` list, still fails the whole transaction. A fix must keep rows on the broker across savepoints, and split them at each live savepoint when a query or their size forces a build. It was not attempted.
- **Test.** `RequestOutcomeTest.loadWithIdContinuesAfterRefusedRow`. Before this fix, another test of that class saw the same steps end in `25P02`. `savepointsOfDriverDoNotSplitLoad` is the expected failure.
- **Case.** The tester's `odbc_commit_succeeds_without_acknowledged_rows`
