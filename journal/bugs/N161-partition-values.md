# N161: `load` misread Hive partition values

**Found by** a model, as a tester. `k=NULL` filled a text column with the word, although DuckDB before 1.5 writes it for a null.
`day=20270108` became 1970-08-23 under `--epoch-unit s`, and `rate=1.125` became 1125 under `--decimal-separator ,`.

**Cause.** `PartitionValue` chose one reading of `NULL`, and applied the options for a file's values to its directories.

**Fix.** `NULL` and `null` in a text column need `--null`: pyarrow and DuckDB 1.5.1 write them for the text, and the latter reads
both back as a null. A directory's `yyyymmdd` and decimal point ignore those options. Under `--epoch-unit`, a directory such as
`hour=2027010809` is refused, as is `yyyymmdd` in a file's date column.

**Wrong guesses.** Escapes, `+` and `__HIVE_DEFAULT_PARTITION__` already matched what pyarrow and DuckDB write. Directories above
the named one fill columns as documented, which a load of one partition needs.

**Tests.** `TextMisreadTest.loadsExactly` and `refusesInputAndNamesCause`, seen to fail without the fix.

**Cost.** A text partition named `NULL` or `null` needs an option.
