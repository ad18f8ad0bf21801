# Decoding Parquet and CSV

## Parquet

ClickHouse inserts the 250-column data at 65 ns per value, so twice its rate leaves about 32 ns for
decoding, sorting twice, encoding and all transfers.

| Reader | Cost per value | Notes |
|---|---|---|
| parquet-java 1.18 | 18 to 31 ns (rough earlier trial, other data) | Needs Hadoop |
| Hardwood 1.0 column readers | 14 to 22 ns (same trial) | Decodes on its own thread pool, outside our thread and memory limits |
| Our page reader on Hardwood's parsers (chosen) | 6 ns, of which 2.5 ns is zstd (profile share of a load) | Reuses arrays; text stays a range of the page or dictionary |

The readers were not compared on the same files. The price of the choice is a dependency on Hardwood's
`internal` packages for footers, page headers, decompression and delta encodings; an upgrade may need
changes. `ParquetInputTest` compares with DuckDB. The 12 flat sample files that we took from
apache/parquet-testing, and pyarrow files with version 2 pages, checksums, dictionary fallback, INT96
and the delta and byte stream split encodings, gave the same rows as pyarrow.

## CSV

A CSV library was the plan. We wrote a tokenizer because COPY needs PostgreSQL's exact rules (a quoted
empty field is not NULL, quoting may start inside a field, the text format's escapes) on bytes, with no
string per field.

Silent misreads that testing and review found in the first version, each now a test:

| Input | It gave | Now |
|---|---|---|
| Concatenated gzip with a damaged later header | The earlier rows only: the JDK's `GZIPInputStream` takes it for the end | Error, through Commons Compress |
| A file of 0 bytes | Success, which with `--replace` deleted a load | Error |
| `12 345,678` | 12345678 | 12345.678 |
| `1.234` in a piece with decimal commas | 1.234 | Error that names `--decimal-separator` |
| `a, b` with a space after each comma | Text with a leading space | The space is dropped if the header has it too |
