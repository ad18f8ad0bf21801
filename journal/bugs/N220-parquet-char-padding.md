# N220: a Parquet load kept the padding of `char(n)` values

**Found by** a model, as a tester. After an export and reload, `code = 'ab'` found no rows.

**Cause.** `ParquetValueDecoder` marked short ASCII values as needing no check, and only the check trims the padding.

**Fix.** Values of a `char(n)` column are always checked. Rows that were loaded before keep their padding until they are reloaded.

**Test.** `ParquetInputTest.storesCharValuesWithoutPadding`, seen to fail without the fix.

**Cost.** One more pass over such values.
