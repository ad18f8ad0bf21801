# S3: COMMIT ignored revoked privileges

Found by a model, as a tester.

- **Symptom.** An administrator left `BEGIN; GRANT ADMIN TO self` open, lost ADMIN, committed and had it again. Loads committed after `REVOKE LOAD`, and an open COPY after `DROP USER`.
- **Cause.** Privileges were checked only when a statement began.
- **Fix.** A session's commit is wrapped in the catalog command `Authorized`, which names the user's ID and the needed privilege. The catalog checks them as it applies the entry, so no revocation can come between the check and the change. A load names the user of each of its streams and shards.
- **Tests.** `SessionSafetyTest`: `commitChecksPrivilegesAgain`, `commitChecksTheUserOfEveryShard` and `droppedUserCannotFinishCopyAndIsDisconnected`.
- **Cost.** A new catalog command, which earlier releases cannot read. A revoked load fails only after its parts are built.
