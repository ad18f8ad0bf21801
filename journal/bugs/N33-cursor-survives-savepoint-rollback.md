# N33: a cursor survived the rollback of its savepoint

Found by a model, as a lead.

- **Symptom.** After `SAVEPOINT s; DECLARE b ...; ROLLBACK TO s`, `FETCH b` returned rows. PostgreSQL 15 reports that the cursor does not exist.
- **Cause.** A savepoint recorded nothing about cursors.
- **Fix.** It records the number of declarations, and a rollback closes the later cursors. Portals of the extended protocol are unchanged.
- **Test.** `SessionSemanticsTest.savepointRollbackClosesOnlyLaterCursors`. Without the fix, the bug was seen only in psql.
