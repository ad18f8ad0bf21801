# C15: valid Parquet files were called corrupt

**Found by** a model, as a tester. Public test files of DuckDB, Impala and parquet-testing failed with 22P04.

**Cause and fix.** The reader lacked BIT_PACKED levels, in both bit orders, and trusted the chunk sizes of old
parquet-mr. It now handles both, and names an INT96 value as out of range.

**Tests.** `ParquetEncodingTest`. Six Parquet files of the case give their expected results. `brotli.parquet` has a
nested column, which is refused by name.
