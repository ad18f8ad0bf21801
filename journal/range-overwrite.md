# Overwriting a range of event time

## Problem

A tester (a model) re-rated one day by replacing its loads. That removed 4,538 late rows of other days and doubled 4,492 rows of
the day that had come in later loads (issue 43). Loads are units of arrival, and corrections are by event time.

## How the rows go

No option was timed. They were compared by reading the code.

| Option | Verdict |
|---|---|
| `DELETE` and `COPY` in one transaction (f6b48f3) | It needs deletion vectors, and its rows were not restorable. The client recognized a retry by the text of an error. |
| Whole UTC days only | No day part is divided, but stray parts still are, and users correct local days. |
| Give the rows outside the range a new load number, and replace the old loads | Lineages would handle restores. But every day of each load is rewritten, since rows carry the number. |
| Retain the rows under a stray day of their own, as retention does | A restore adds parts and nothing else, but half a day then stays outside all rollups. |
| Divide the parts that cross a bound, and keep load numbers and days (chosen) | Parts within the range move unread. A restore derives the projections of its (load, day) pairs again. |

The catalog cannot see rows, so its precondition is structural: the commit removes every base part whose bounds overlap the range, and the
removed rows equal the kept plus the retained ones. The price is that a stray part which spans the range is rewritten even if it has no row in it.
Each copy names exactly the loads that have rows in it, so a concurrent load conflicts only if it has a row in the range.

Storage nodes used to select rows by time only in stray parts. They now do so for every base part, which costs each rewrite one more decoding of the time column.

## COPY options, not a setting

A setting outlives a failed `COPY`, and twice removed the wrong rows that way (bugs/D22-failed-load-settings.md, bugs/N22-partial-retry-settings.md). An option cannot.
It is also part of the content digest, so the same ID with another range is other content.

## Conflicts and retries

The `load` command repeats a load after 40001. For an overwrite, the second attempt would have a new snapshot and remove the very rows
that the error protects. The command therefore reads one version for all attempts, and reports a conflict instead of retrying it.

The check for files that were already loaded would refuse the usual correction: 23 unchanged files and one new one. An overwrite removes the
earlier rows of all its files, so it is compared only with whole loads of the same content and range.

## No revived rows

| Later change | Rule | Rejected |
|---|---|---|
| Resend | Days that an overwrite emptied do not make a load incomplete. Otherwise the resend would load them again. | |
| Resend of an incomplete load | Leaves out the overwritten ranges. Refused while their removal exists, since the reload has a new load number and the retained rows could not return. | Always refusing, the first version: one overwritten late row made a load unrepairable. |
| Resend of a load that lacked rows of the range before the overwrite | The overwrite marks it as if it had removed rows of it. | Marking only the loads whose rows it found, the first version: the resend then doubled the range. |
| Replacement | Refused if it has rows in an overwritten range of the replaced load, whose ranges it inherits. | Dropping those rows silently. Comparing time bounds alone, the first version: it refused rows on both sides of the range. |
| Restore of an older removal | Refused while a later overwrite is live that overlaps its parts' bounds. This is conservative for stray parts. | Restoring only the rows outside the range, which needs a second removal for the rest. |
| Restore of a removed overwrite | Overwrites again, but only the loads whose older rows have returned to its range. | Refusing it, which makes an undo final. |

## Test

`RangeOverwriteTest` applies seeded loads with late and stray rows, overwrites, resends, replacements, drops, restores, index and rollup builds and compaction
to a cluster and to a model. After each step it compares a scan, an hourly aggregate and a lookup, and checks that no row lies in the range of a later live overwrite.
`-Ddifferential.seed=N -Doverwrite.seeds=COUNT` runs other sequences.
