# V18: a resent INSERT revived a dropped load

**Found by** a model, as a tester, on processes.

**How it showed.** After `ADD COLUMN`, the retry of an `INSERT` with a load ID was refused while its load was live, and accepted once it was dropped.
The retry of a large `INSERT ... SELECT` was always accepted after a drop.

**Cause.** The digest was that of the encoded upload, which has every column of the table. The rows of a large query stay on the storage nodes and got a random digest.
Any other digest under a removed ID counted as new content.

**Fix.** `InsertedRows` gives the rows an entry that covers only values that are not NULL. A load with exactly the entries of the record repeats it, whatever its digest.
The entry's key ignores the order of rows, since a query's order varies, and a second entry by position survives a column that is dropped and added again.
A large query is refused under a removed ID. So is a `COPY` of the same bytes that lists a newer column.

The stored digest is unchanged, so old and new brokers recognize each other's loads. The retry of an `INSERT` without entries is encoded with the columns that the table had then; if one was dropped since, it is refused.

**Not chosen.** A new digest: an old broker could not repeat it during an upgrade. Hashing large results on the storage nodes: it costs every large copy a pass, for retries that the manual says fail.

**A large query that replaces its own ID** undid a later replacement when it was retried. Its record now has an entry of the statements' text and parameters, and of the result's row count and times.
The load is refused if that entry was superseded, unless the current load is from the same statement: a refresh reads newer rows, and its row count may well return to an earlier one.
The text alone would end a refresh job for good after one manual correction. A retry whose source has changed the count or the times is new content, as for a small query.
`lateRetryOfLargeQueryDoesNotUndoLaterReplacement` was an expected failure, and now has the later replacement on four routes.

**Wrong guess.** The first version never matched by entries after an overwrite, since a resend shrinks the row count. Only an overwrite older than the record does that; the seeded test showed it.

**Tests.** `RevivalTest.noRetryOrReplacementRevivesRows` and `retryNamingAReplacedColumnRevivesNoDroppedLoad` failed on 906d618a.
Cases: `history/insert_resend_revives_removed_load_after_add_column`, `history/large_insert_resend_revives_removed_load`, `changes/insert_retry_refused_after_add_column`.

**Cost.** Two 64-bit hashes per inserted value (not timed), and 64 bytes per load.
