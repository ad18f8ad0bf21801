# Load IDs, retries and per-load settings

## Late retries

A load ID remembered only its latest digest. After x, B and C under one ID, a late retry of B looked
like a new replacement and reverted the table.

| Option | Verdict |
|---|---|
| Forbid replacing a load under its own ID | Breaks the documented way to correct a file. |
| The client names the version that it replaces | Released clients do not, and a rerun command would read the new version. |
| Remember every digest of the ID (chosen) | 32 characters per replacement and shard. Going back takes `RESTORE REMOVAL` or a new ID. |

Digests that were overwritten before the upgrade are unknown. `DROP LOAD` has no identity of its own:
repeated after the ID was loaded again, it removes the new load, which the grace period covers. The
broker and the catalog each had a copy of the retry rule; both now call `LoadRecord.isRepeatedBy`.

## The same file after ADD COLUMN

The digest covers bytes and options, so `--replace` with the same file was taken for a retry. Adding
the table's columns to the digest would have turned every real retry across an `ADD COLUMN` into an
error, and made superseded content unrecognizable. The record stores the last column ID instead, and
only a load that replaces exactly itself under a greater one runs again. The first version allowed
other replaced loads too, so that a late retry could have removed a restored one.

## ADD COLUMN between two COPY statements

A load sorts with the schema of its first COPY, and dropped the values of later columns. Sorting the
later inputs separately would give a rollup two parts for one load and day, which removal does not
allow. The COPY fails with `40001` instead, which the `load` command retries.

## Settings after a failure

They were kept for a retry, so an unrelated COPY took the load ID and the replacement. `ROLLBACK`,
`ROLLBACK TO` and, for connection options, `RESET ALL` revived them too.

| Option | Unrelated COPY | Repeated COPY without `SET` |
|---|---|---|
| Keep | Removes a load | Right |
| Clear | Right | Loses its ID; after `40003` it can double the rows |
| Refuse until set again | An error | An error |
| Clear, and refuse only after a retryable error (first choice) | Right, or an error | An error where programs retry by themselves; after bad data, a load without IDs |
| Also refuse if the settings preceded the failed transaction (chosen) | Right, or an error | An error |

The first choice doubled rows where 0.1.0 did not: set both IDs, `\copy` a file with a typo, correct it and
`\copy` again. The corrected rows were added beside those that they were to replace.

Several replaced loads use a second setting with array syntax, since released IDs may contain commas
and braces.
