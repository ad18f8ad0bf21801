# Reading files without guessing

## Problem

`load` exited 0 with wrong rows on ten small files in the layouts of real switches. The header search
took the row with the most column names among the first 50 and dropped all rows above it. The first
delimiter that gave the right field count won. The evidence for a decimal comma lived in the decoder of
one piece, so a file over 8 MB could read `1.234` as a fraction while a smaller one was refused. Parquet
strings went through PostgreSQL's parser and never saw the options.

## Options

| Question | Options | Choice |
|---|---|---|
| Detect at all? | Require every option; score candidates as DuckDB's sniffer does; detect only what is certain | The last. Requiring options breaks the documented commands, and a score always has a winner, which is the defect. |
| Which row is the header? | The best match; the first possible one | The first. A row above it is skipped only if it is too narrow to be data, and is printed. |
| Number format of a file | A first pass on the broker; a sample; merged findings | Merged findings. A pass would decode everything twice on one machine, and a sample is the same defect with another size. Each piece returns three facts, and the broker decides before the commit. |
| `1.234` in a file with `;` and no other fraction | Fraction; refusal | Refusal. Spreadsheets write `;` exactly where the point groups digits. Other delimiters keep PostgreSQL's reading. |
| `GMT+01:00` | West (POSIX, PostgreSQL); east; refusal | East, as Java, JavaScript and `--time-zone` mean it. Plain COPY is unchanged. |
| Quoted `--null` text in a text column | NULL; text | Text, with `--force-null`. R writes `NA` for NULL and `"NA"` for Namibia. |
| Arrow durations | Ignore the unit; convert to a fixed one; an option | An option. No unit is the obvious one for a `bigint`. |
| BIT_PACKED levels | The specification's bit order; Impala's | By the writer's name. The only public sample is Impala's, least significant bit first. |

## Identity of a file

`--per-file` used the absolute path as the load ID, so a moved file was a new load.

- The real path as the ID fixes links but not moves.
- A content hash as the ID needs a second read on the client, changes the IDs that users pass to
  `DROP LOAD`, does not find earlier loads, and loads a file again after rows are appended to it.
- Chosen: the path stays the ID, and the commit carries a digest of the bytes and partition values. The
  catalog refuses it if a load with the same ID prefix has that digest, so two commands cannot race.
  Earlier loads have only the digest that includes the options, which is compared too. The check scans
  the table's loads with that prefix; it was not measured with tens of thousands of them.

Files without rows are exempt, since quiet hours give identical headers. A change during the read is
found by inode, size and modification time. A writer that pauses for the whole read is not found; its
file then fails the next run with 23505.

## What went wrong

- Refusing repeated options would have broken `--server-option`, which relied on the last one winning.
  The local cluster now removes the default or less specific option itself.
- A title equal to a column name was taken for a one-column header under a delimiter that the file did
  not use. The next row is now examined under every delimiter.
