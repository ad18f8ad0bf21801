# W22: leftover bytes of a page or header became data

**Found by** a model, as a tester. One flipped bit in a Parquet schema gave wrong values. The part of a CSV header
beyond 1 MiB became a row.

**Cause.** Neither reader checked that its unit ended where it stopped reading.

**Fix.** A plain or run-length page must end with its values, a run must have values, and a chunk's type must be the
schema's. Zero padding is allowed after runs, and in files of fastparquet. `TextSplitter` buffers the first two records
whole, up to the 16 MiB row limit, and refuses a header that the buffer cuts off.

**Tests.** `ParquetDamageTest.damagedFooterChangesNoRow`, `acceptsPagePaddingOnlyFromFastparquet` and
`TextMisreadTest.readsLeadingRowsThatExceedOneBlock`. The cases are `parquet_page_with_leftover_bytes_loads` and
`long_csv_header_loads_as_row`. Without the fix, only the cases were seen to fail. They pass now.

**Cost.** `ParquetField` has one more member on the wire.
