# K8: running `load` twice doubled the rows

**Found by** a model, as a tester, with the README's command.

**Cause.** A run without `--load-id` got a random ID, and content was compared only under one ID, or among `--per-file` loads.
A repetition also returned the row count of its COPY statements, so `--per-file` reported skipped files as loaded.

| Option | Why not |
|---|---|
| Derive the ID from the content | The client must read every file twice. It sees no partial overlap and no `--per-file` load. |
| Compare the stored digests of whole loads | A sum of digests does not show that one of its files returns. It remains the fallback for older loads. |
| Decide everything in the state machine | Retention, lost files and file names would become rules that every later release must replay. |
| **A digest per file; the broker decides and the catalog detects conflicts** | Chosen |

**Design.** `LoadedFiles` holds 32 digits per file. `DuplicateCheck` compares a new load with the records in one catalog state, and
the commit names that state's load version. The catalog refuses it if a later version added an equal file, and the committer's
retry checks again. A skip is the error 58P02, which reaches every stream like any other refusal. Before it skips, the broker asks
the storage nodes whether the files of the earlier load still exist.

**An explicit `--load-id` is not compared with other loads.** The manual tells users to load removed content under a new ID. A skip
would also acknowledge an ID that `system.loads`, `--replace` and `DROP LOAD` do not know. The benchmark and the demo use
`LoadClient` with IDs and without these options, so they are unchanged.

**Other options.** The same bytes with other options are refused while their load is live: a skip would ignore the option, and a
load would double the rows. `--per-file` keeps skipping them, as it was released.

**Retries.** After an attempt that has sent COMMIT, the client no longer asks for repetitions to be reported, since the rows are
probably its own.

**Earlier loads** have one sum. It is compared with the sum of every subset of up to 12 new files, and with that of the files that
have its names. One file of such a load, alone, cannot be recognized, so `--per-file` refuses its name. A first version advised `--per-file` after
an overlap with such a load, which would have doubled rows; a trial on a data directory of the release showed that. Until the upgrade is final, new loads store only that sum
too, and the released `UniqueFile` rule decides between concurrent runs of the same files.

**Tests.** Six methods of `LoadRerunTest` and `LoadCommandTest.doesNotSkipContentWhoseStoredFileIsLost` failed without the fix. The test of concurrent commits needs
the new option; it failed when the catalog's conflict check was disabled. `FileMatcherTest` covers earlier loads.

**Cost.** 32 bytes per file in the catalog. Each check reads all load records of the table (not timed). A skipped file is still sent and sorted.

## A test of the fix by another model

Two reruns still doubled the rows with exit status 0. Each has a method in `LoadRerunTest` that failed before.

| Rerun | Fix |
|---|---|
| After `gzip`, or with `a.csv` and `a.csv.gz` in one command | A file's entry covers its decompressed bytes. The digest of the whole load still covers the bytes as sent, since earlier releases stored that. It costs a second XXH3 pass over compressed CSV (not timed). |
| After `ADD COLUMN` of a column that the path names | The broker also computes the key that the file had before each such column, and refuses a match with a load that is older than the column. A skip would be wrong for equal bytes in another partition. |

Neither is recognized for a load from before `finalize-upgrade`, which has no entries.

These gave the right rows: renamed and reordered files; `--per-file` between plain runs; five commands at once on two brokers; 12 copies of a
file in parallel; reruns after `DROP LOAD`, a replacement, retention, each of their restores, and `DROP TABLE`; a broker killed during
150 per-file loads; shards of the old and the new command in one load; a killed shard client; and a rolling upgrade from b457c9a, with
indexes, rollups and removals, under the old `load --per-file`. The new command fails with 0A000 on an old broker, as the changelog implies.
Replacements by a header, blank rows, an empty Parquet file or empty shards were refused. Blank lines in a file of one
column, and separators alone with `--null`, could still replace a load (N280).

## Partial reruns of loads from before `finalize-upgrade`

Some of the files of such a load still doubled rows. Its record has a sum of digests, 2,000 names, the row count, the days and the first and
last event time. Whether one file is a term of the sum is undecidable without the other files.

| Option | Why not |
|---|---|
| Refuse by name | It misses renamed files, and refuses `part-0.parquet` of every later hour. |
| Refuse every file while the table has such a load | Each later load would need an option. |
| Compare the file's rows with the stored rows of the load | Exact, but a distributed join in every load; not built. |
| **Refuse a file unless its row count or event times rule it out** | Chosen (`PossibleDuplicates`) |

The sort already reports rows and time bounds per day, so the broker merges them per file (`RowExtent`). A few stray rows can stretch a load's range over years,
so a file is also ruled out if the load lacks its main day and that day has too many rows to be stray.

The price is a false refusal of a new file that fits into such a load: late rows within its range, or any smaller file if the table has no time column.
The error names the load and the option. A load of one file is suspected only under its own name, since files of equal size and range are common there,
one per site for example, and its digest has already ruled out equal bytes. That covers a later `gzip` or partition column.

`CompatibilityTest.partialRerunOfLoadAtFeatureLevel4IsRefused` failed without the fix.

## Other options, other compression and version 0.1.0

| Rerun | Fix | Cost |
|---|---|---|
| With options that change the row count or the times | The old digest is a hash of the bytes' digest and the options, so `OptionVariants` guesses the options: the defaults, and one changed option. A match is exact. | Up to 50,000 short hashes per check while the table has such a load (not timed) |
| One file, renamed and compressed | Equal row count and times, with another compression suffix, are refused. | A false refusal if a source changes its compression and has files of one size |
| Part of a load of version 0.1.0 | Its row count and days must rule the file out. | Late rows of its days, and any smaller file of a table without a time column, need `--allow-identical-files`. |

Refusing a known name whose times are shifted by a zone offset was rejected: it describes the next hour's `part-0.parquet` too.

What remains has expected failures in `UnrecognizedRerunTest`:

- **Options that no guess finds**, such as two that were dropped. The record has only a hash of them, and they are unbounded strings. With another row count or other times,
  nothing else in the record differs from that of a load of other rows.
- **A renamed file that was compressed anew in the same format.** Its name and bytes are new. The record then equals that of another site's file of the same size and period, which must load.
  Only a comparison of the stored rows could tell; it is not built.
- **Two concurrent partial runs below level 5.** Each broker checks a state that lacks the other load, so only the state machine sees both. It must decide as members of protocol version 4 do,
  which compare whole digests and have no precondition on the load version. Refusing every load of several files would break a rolling upgrade.

## The remainder, closed by refusing instead of guessing

Guesses cannot cover unbounded options, and the row count, names and exact times all change with them. `OptionVariants` and those tests of `PossibleDuplicates` are deleted. A file is now refused if its main
day is within two days of a day of such a load, which covers any two time zones, or if the table has no time column. The day with its month exchanged counts too, since the guesses had covered `--date-order`.
A rerun whose options move its rows further, such as another epoch unit, loads; it repeats no row.

The concurrent runs below level 5 need no new precondition. Write IDs are ordered, so a load without an ID waits until the table's earlier writes have ended, and then checks.
It compares the least ID of all its streams, or two loads could wait for each other's.

`UnrecognizedRerunTest` asserts the refusals that it had as expected failures. The race moved to `CompatibilityReruns`, on processes, since the catalog alone still accepts both commits.

**Cost.** For two days after an upgrade, and always in a table without a time column, new files need a load ID.
