# V14: load settings outlived a failed INSERT, and a split batch doubled rows

Found by a model, as a tester of clients. Another confirmed the lead about skipped statements.

## An INSERT that never started

- **Symptom.** After an `INSERT` failed at Bind, or was skipped after an earlier error of its request, the next unrelated load inherited `skipline.replace_load_id` and removed a load.
- **Cause.** Only execution and syntax errors recorded a load attempt.
- **Fix.** The protocol knows for each message whether its failure would stop a load: Parse, Bind, Describe, Execute, `EXECUTE`, or a request with a later load. A message that cannot be read counts as one. While load settings are set, the messages that are skipped until Sync are read too.
- **Missed at first,** as a model suspected as a tester: a skipped `EXECUTE` of an `INSERT` that a Parse message prepared. Two more forms of the test failed for it.
- **Not chosen.** Clearing the settings at every error is simpler, but a failed `CREATE TABLE` between `SET` and `COPY` would then refuse a load that the manual allows.
- **Test.** `RequestOutcomeTest.insertThatNeverStartsClearsItsLoadSettings`, whose six forms failed before, and `failedQueryKeepsLoadSettings`.

## A batch in autocommit

- **Symptom.** The retry of a JDBC batch of 1,000 rows under one load ID doubled 745 rows.
- **Cause.** pgjdbc sends Sync after 255 statements. That commits them and uses up the ID, so the other pieces had none. The broker cannot tell such a Sync from the last one.
- **Fix.** If an implicit transaction has committed 100 to 256 inputs with load settings, a load that follows at once, outside a block and without a `SET`, fails with `55000`. The message names the committed part and says to turn autocommit off. The range covers pgjdbc, and the default pages of psqlODBC and psycopg2.
- **Not chosen.** Derived IDs for the later pieces make a retry safe, but `DROP LOAD` and a replacement would miss them. Refusing the first piece before its commit would break drivers that send a whole batch before one Sync, such as psycopg 3. Refusing only on a retry hides the mistake until a failure.
- **Test.** `RequestOutcomeTest.refusesRemainderOfSplitBatchWithLoadId`, which failed before.
- **Cost.** The first piece stays committed, as in PostgreSQL. A deliberate load without an ID right after such a batch needs `RESET skipline.load_id`.

## Pages of any size

- **Symptom.** With pages of fewer than 100 or more than 256 statements, the retry of a batch doubled all pages but the first.
- **Fix.** The first page of a retry repeats a committed load, or else no later page was ever sent. After such a repetition in autocommit, the session refuses autocommit loads of that table without an ID, until the load ID is set or reset.
- **Wrong guess.** The first version lasted for one transaction, like the rule above, and let a later page through.
- **Test.** `RequestOutcomeTest.retryOfBatchInSmallPagesDoublesNoRow`, which was an expected failure.
- **Remaining.** A batch in autocommit is not atomic, as in PostgreSQL: its first page commits before the broker can know of a second (`splitBatchCommitsAllRowsOrNone`).
  No fix exists in the broker. Up to its Sync, the first page has the same bytes as a whole batch of that size, and the driver sends nothing more until that Sync is answered. A whole batch must be durable
  at that answer, so the page is too. Undoing it when a second page arrives would remove acknowledged rows, and refusing it would refuse valid batches of psycopg 3 and others.

**Cases.** `clients/bind_failure_keeps_load_settings`, `clients/autocommit_jdbc_batch_retry_doubles_rows`, and the tester's `skipped_insert_keeps_load_settings`.
