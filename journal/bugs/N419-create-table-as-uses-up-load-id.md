# N419: CREATE TABLE AS used up the load ID of the next INSERT

Found by a model, as a tester.

- **Symptom.** A script set a load ID, created a staging table by a query, and inserted its rows into the target, all in autocommit. A rerun doubled the rows.
- **Cause.** The rows of `CREATE TABLE AS` are a load, whose commit cleared the settings. The manual gives them to the next `COPY` or `INSERT`.
- **Fix.** It neither has nor clears the settings.
- **What failed.** The first fix gave it the ID and left it set. A model, as a tester, showed that a following `INSERT` that replaces its own ID then removed the created rows.
- **Test.** `RequestOutcomeTest.createTableAsLeavesTheLoadSettingsToTheNextLoad`
- **Cost.** Its load has a generated ID. To name it, create the table and then insert.
- **Case.** The tester's `create_table_as_uses_up_load_settings` and `insert_replaces_rows_of_create_table_as` pass. The tests were not run without the fix.
