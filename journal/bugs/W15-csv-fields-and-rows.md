# W15: CSV rows were shifted, dropped or added

**Found by** a model, as a tester. A row with a field too many loaded shifted if its last field was empty. Rows of `""`
or spaces were dropped. `\.` was stored, dropped or exported unquoted.

**Cause.** Detection ignored any blank fields at a row's end, and took every all-blank row for empty.

**Fix.** The count of trailing blank fields is decided once per file. They are accepted if the header has them, or if
all sampled rows have one and some row has no reading with a separator inside a value, or with `--ignore-extra-columns`.
A row with another count is refused. A row is empty only if no text column has a value. An unquoted `\.` line is the
marker at the end of a COPY, a value if no line break follows, and an error where it could be either. `sql --format csv`
quotes it.

**Tests.** `TextMisreadTest` and `CommandInputTest.quotesEndOfDataMarkerInCsv`. One input of
`TextInputTest.detectsDialectAndHeader` required the bug, and lost its extra separator. The cases are
`extra_field_shifts_columns`, `csv_rows_dropped_or_added` and `sql_command_csv_truncates_reload`. Without the fix, only
the cases were seen to fail. They pass now.

**Cost.** Files with uneven trailing separators are refused. `FieldLayout` has one more member on the wire.
