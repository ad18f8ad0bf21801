# W22: leftover bytes of a page or header became data

**Found by** a model, as a tester. One flipped bit in a Parquet schema gave wrong values. The part of a CSV header
beyond 1 MiB became a row.

**Cause.** Neither reader checked that its unit ended where it stopped reading.

**Fix.** A plain or run-length page must end with its values, a run must have values, and a chunk's type must be the
schema's. Zero padding is allowed after runs, and in files of fastparquet. `TextSplitter` buffers the first two records
whole, up to the 16 MiB row limit, and refuses a header that the buffer cuts off.

**Also found.** Flipping every bit of 56 files from pyarrow showed more wrong values: another decimal scale, time unit
or sign, and Snappy turned into no compression. For Apache's writers, the logical type must now agree with the converted
type. An uncompressed page must have its declared size. 80 intact files from pyarrow, DuckDB, Polars and fastparquet
load exactly; fastparquet's empty files had been called invalid. `refusesContradictoryFooter` and
`readsEmptyFileOfFastparquet` cover these. A column with an empty name was dropped
without an error. It now needs `--ignore-extra-columns`. A schema field of the wrong Thrift type, which Hardwood
skips, is refused too.

**Tests.** `ParquetDamageTest.damagedFooterChangesNoRow`, `acceptsPagePaddingOnlyFromFastparquet` and
`TextMisreadTest.readsLeadingRowsThatExceedOneBlock`. The cases are `parquet_page_with_leftover_bytes_loads` and
`long_csv_header_loads_as_row`. Without the fix, only the cases were seen to fail. They pass now.

**Cost.** `ParquetField` has one more member on the wire.
