# N419: CREATE TABLE AS used up the load ID of the next INSERT

Found by a model, as a tester.

- **Symptom.** A script set a load ID, created a staging table by a query, and inserted its rows into the target, all in autocommit. A rerun doubled the rows.
- **Cause.** The rows of `CREATE TABLE AS` are a load, whose commit cleared the settings. The manual gives them to the next `COPY` or `INSERT`.
- **Fix.** Its load still gets the ID, but a transaction with no other load leaves the settings in place.
- **Test.** `RequestOutcomeTest.createTableAsLeavesTheLoadSettingsToTheNextLoad`
- **Cost.** A following `INSERT` into the new table itself has the same ID, and fails with `23505` unless the ID is reset.
- **Case.** The tester's `create_table_as_uses_up_load_settings`
