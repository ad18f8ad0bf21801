# S4: large password salts exhausted the catalog's heap

Found by a model, as a tester.

- **Symptom.** A user without privileges set 100 verifiers with salts of 2.8 MB. A catalog member with a 256 MiB heap ran out of memory, and again when it replayed its log.
- **Cause.** A salt had no size limit, and a member kept its last 1,024 entries whatever their size.
- **Fix.** A member keeps at most 16 MiB of entries, whatever their commands; a reader that is further behind gets a snapshot. Of what the state itself retains, a salt is limited to 1,024 bytes and the definition of a materialized view to 512 KiB. Load IDs, file names, settings and rejection messages have limits too.
- **Tests.** `AppliedLogTest` and `SessionSafetyTest.catalogRefusesOversizedDefinitions`.
- **Case.** It passes. So does an adapted copy, in which the previous release writes all 100 entries and a member with 256 MiB then replays them.
- **Cost.** After a commit of over 16 MiB, a broker that has not followed it fetches a snapshot. The number of tables, users and loads stays unlimited.
