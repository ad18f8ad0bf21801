# N51: asyncpg's copy_from_query fails with arguments

- **Found by:** a model, as a tester.
- **Symptom:** `$1::"pg_catalog"."int4"` failed with 42704.
- **Cause:** `TypeParser` accepted only an unquoted schema.
- **Fix:** It accepts a quoted one too.
- **Test:** `OperandTypeTest.castAcceptsQuotedCatalogSchema`. Only the tester's script was seen to fail without the fix.
