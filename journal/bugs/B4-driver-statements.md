# B4: DROP failed under psycopg, and psql's \password always failed

Found by a model, as a tester.

- **Cause.** Once psycopg has prepared a query, it sends `DEALLOCATE ALL` after each DROP, and no statement could follow DDL in a block. libpq asks for `password_encryption`, which did not exist.
- **Fix.** DEALLOCATE, which cannot observe the pending change, may follow it. The setting exists, and is `scram-sha-256`.
- **Tests.** `SessionTest.acceptsDeallocateBetweenDefinitionAndCommit` and `showsPasswordEncryptionForPsql`.
- **Cost.** None.
