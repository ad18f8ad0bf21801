# N410: an idle transaction with an INSERT or DELETE had no timeout

Found by a model. A client without autocommit, the default of psycopg and pyodbc, ran INSERT or DELETE and stayed idle. An erasure of that
table then stayed in `purging` or `clearing` without end.

The stall timeout and the short TCP keepalive began with a COPY, recognized by its portal. They now apply whenever the transaction has an
uncommitted change, whichever statement made it, and end when a rollback to a savepoint discards the last one.

Not chosen: letting the erasure terminate such sessions. It would fail loads that are merely slow.

`SecuredClusterTest.closesIdleTransactionsThatHaveChanges` failed without the fix. Case: `idle_transaction_blocks_erasure`.

Cost: a session that leaves a change uncommitted for an hour (`--stall-timeout`) without sending anything is closed with `25P03`.
