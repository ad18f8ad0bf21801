# V17: erased rows returned while the erasure showed `complete`

**Found by** a model, as a tester, on processes.

**How it showed.** Four routes brought back an erased subscriber: a resend after retention was raised, a replacement through `COPY` of what
`load` had loaded, an overwrite with the same files, and the replacement of a load from before the upgrade.

**Cause.** Three guards each compared content in their own way, and took "unknown" for "new".

| Guard | Gap |
|---|---|
| The catalog's `checkNoRevival` | It saw only replaced loads, and only inputs with a `FILE_NAME` had an entry. |
| `DuplicateCheck` | It skipped overwrites and replaced loads. |
| The erasure's mark | It covered lost files, but not expired, overwritten, dropped or replaced rows, which its condition does not see either. |

**Fix.** Every input has an entry, on every route (`LoadContent`), and a record says whether its entries cover all rows (`Coverage`).
`RevivalCheck` is the one rule. A load that has a known ID, replaces loads or overwrites a range is refused if it shares an input with *any* load that
had deleted rows, live or not, or if it cannot be compared with one whose place it takes. An erasure marks every load that lacks rows, and an ID remembers that an earlier load of it had deleted rows.
A file that a replaced load holds whole is exempt, so a deliberate reload can be corrected later.

The broker applies the rule, so it holds before `finalize-upgrade`. For an erasure that marked nothing, it assumes the worst of each older load that lacks rows.
The catalog keeps its narrow check: old entries replay through it, and it catches an erasure that changed no part between the broker's check and the commit.

| Option | Why not |
|---|---|
| Store the predicate and apply it to later loads | It would keep the erased values in the catalog. |
| Decide in the state machine | No effect before `finalize-upgrade`, and every later release would replay the matching rules. |
| No marks: refuse whenever an erasure is newer than a load that lacks rows | It refuses the resend of rows that were lost after the erasure, and a backup does not carry the list of erasures. It is the fallback for old erasures. |
| Refuse an `INSERT` that replaces a file, and the reverse | Such input was never loaded, like a corrected file. A table with one `INSERT` and one `DELETE` could never be overwritten. |

**Wrong guess.** That only replaced loads matter. The seeded test revives a row by replacing a load twice, and by overwriting after `DROP LOAD`.

**Tests.** `RevivalTest.noRetryOrReplacementRevivesRows` has 4 routes and 14 histories; 329 of its assertions failed on 906d618a. `CompatibilityReruns` has the load from before the upgrade.
Cases: `recovery/reload_after_retention_revives_erased_rows`, `operations/replace_by_copy_revives_erased_rows`, `pipeline/range_overwrite_restores_erased_rows`, `operations/replace_of_pre_upgrade_load_revives_erased_rows`.

**Cost.** 32 bytes per `COPY`. A replacement or overwrite reads the entries of the table's loads with deleted rows (not timed). Deletions are known per load, so a file is refused even if the
deleted rows were in another file of its load. A load without entries that has deleted rows cannot be replaced in one step.

## Gaps in the fix

A model found these as a tester, on processes.

| Gap | State |
|---|---|
| `--load-id X --replace X` while X is not live counted as no replacement | Fixed where the table has the load with deleted rows: the client's request decides. `replacementOfAnIdThatIsNotLiveRevivesNoRow`. Open after a swap by `CREATE TABLE AS`, whose copy is then no target and has no deleted rows of its own. |
| A copy with deleted rows was compared with its sources' files only while it was live | Fixed for a copy whose times overlap the new load. `overwriteRevivesNoRowOfADroppedCopy`. The first version compared all copies, and so refused the overwrite of another day behind a reused staging table. |
| Once the source of a copy is purged, nothing shows that it had deleted rows | Open: `overwriteOfACopyRevivesNoRowAfterItsSourceIsPurged` is an expected failure. Refusing every overwrite of such a copy would stop corrections in each swapped table. The copy must store whether its sources had deleted rows. |

The tester's scripts show the first two without the fix; the tests were not run without it. The second attempt below closes what this table leaves open.

## Second attempt: copies

**Cause.** A copy named its source tables, and every check read their records. Purging the source, ending a session's temporary table, or restoring the copy into another
cluster removed the evidence, and its absence counted as "no deleted rows". A load ID of the source was unknown in the copy, so a retry after a swap counted as a deliberate load.

**Fix.** The copy stores a `SourceSummary` at its commit: hashes of the sources' load IDs and overwrites, the entries of the loads that its snapshot had, and the entries of the loads with
deleted rows. A list that exceeds a budget proportional to the copy is null, which means "unknown", never "none". The checks then read the sources while they exist, and afterwards refuse
a replacing or overwriting file within the sources' times. An ID of a source is a known ID: it gets the check for deleted rows, and 23505 if the copy has rows of its main day.

| Option | Why not |
|---|---|
| Only a flag for "the sources had deleted rows" | One `DELETE` would end all overwrites of a swapped table. It is what remains when the list is too long. |
| Lists of any length | An hourly `INSERT … SELECT` from a year of loads would store 114 KiB of IDs each time, and megabytes after an erasure. |
| Keep a purged table's records while a copy names it | It covers neither temporary tables nor backups, and dropping a table would no longer free its records. |
| Refuse a source's ID on any day | A copy of the old days, followed by the newer files under their old IDs, is a usual migration. |

**The four leads.** All but the third were reproduced on processes before the fix, and are refused after it. The third was found in the code, and has only a unit test.

| Lead | Cause | Fix and test |
|---|---|---|
| An overwrite revived a `COPY` of 0.2.0 that was erased and dropped | Only live loads counted as incomparable. | A removed one counts for files of its days. `CompatibilityConflicts` |
| A self-replacement before `finalize-upgrade` forgot a `DELETE` | The mark of superseded deletions needs feature level 6. | Refused with `0A000` until then. An old erasure also marks an ID whose first load precedes it. `CompatibilityConflicts` |
| A rerun doubled rows after `backup restore --table` into another cluster | The source's table ID meant another table there. | The restore replaces such IDs. `BackupStateTest.restoredCopyNamesNoOtherTableAsItsSource` |
| After a swap, the rerun of an overwrite without an ID removed later rows | Only the table's own digests counted. | The summary has the digests of overwrites. `copyWithoutDeletedRowsAcceptsOverwritesButNoRerunOfOne` |

**Found meanwhile** by a model, as a tester: a copy that was replaced under its own ID lost its sources, and a copy that shifted its times was not compared; one late row made the times
of a reused staging table overlap another day. The ID's record now keeps the merged summary of its earlier copies. Times were only a substitute for knowing which loads a copy had read,
so they now apply only to a copy with fewer rows than several loads that it read, or without a list.

**Tests.** In `RevivalTest`: `noRetryOrReplacementRevivesRowsAfterSwap` (five kinds of swap), `replacedCopyKeepsRefusingItsStagedFile`, and against wrong refusals
`partialCopyAcceptsTheOtherLoadsUnderTheirIds` and `deletionInACopyAllowsOverwritesOfOtherDays`.

**Cost.** Each `INSERT … SELECT` walks the parts and load records of its sources once (not timed). In production, an erasure touches more files than a list holds, so a swapped table whose source is
purged refuses overwrites of the copied days; `DELETE` and a load under a new ID still correct them.

A second tester showed that the first version exempted every query: the retry of a staged load after a swap, and a replacement through a staging table, revived a row. Only a query of the same tables as
the copy is now exempt, and the files of a query's sources are compared with the table's own (`stagedFileRevivesNoRow`). A second query of one staging table that gives other values is new content, like a changed file.

An erasure asks for every load whether it lacks a day, by a linear search of each part's loads. A model, as a tester, measured 0.48 s at 16,000 loads of two days and 1.46 s at 28,000,
against a limit of 3 s. The search is now binary.

## Third attempt: what a summary does not know

**Cause.** Three checks read "unknown" as "new": an ID that a copy had not listed, a day whose records had expired in the source, and the times of a copy that had changed them.
A model, as a tester, found the last on processes too: after a swap with `AT TIME ZONE` or `date_trunc`, the latest load began after the copy's last time, so its retry doubled rows.

**Fix.** A copy rules a retry out only by what it has recorded.

| Unknown | Rule |
|---|---|
| Load IDs | Any ID may be a retry. The copy's list of files decides, or else its days. The first copy of at least half of a table lists up to 43,690 IDs, so an ordinary swap keeps accepting new IDs. |
| Times | `SourceSummary.changesTimes` is set unless the query passes a source's time column through. The sources' times then count instead of the copy's. |
| Expired records | The first copy of a table inherits their days, as `SourceSummary.expiredDays`. |

| Option | Why not |
|---|---|
| Refuse every ID whenever the list is missing | A staging table that has had 43 loads and is dropped would stop all loads with an ID into a table without a time column. Only a source older than the table counts. |
| A Bloom filter of the IDs | Each false positive fails a scheduled load, for ever in a table without a time column. |
| The long list in every copy | 114 KiB per hourly query of 13 months of loads |

A model that tested this fix found two gaps. Local times east of UTC were of the day after the copy, and so passed for new; that is fixed. And the age of the source misses two tables that alternate.
Ignoring the age in tables with a time column closed that, but then a correction through a temporary table refused later hourly loads, which is likelier. That change was undone
(`correctionThroughATemporaryTableRefusesNoNewId`; `retryDoublesNoRowOfAnOlderTableWithUnknownIds` is an expected failure).

**Tests.** In `RevivalTest`: `retryDoublesNoRowOfACopyOfManyLoads` (the former expected failure), `copyWithUnknownIdsRefusesEveryIdInItsDays`, `retryDoublesNoRowOfACopyThatMovesTimesBack`,
`overwriteRevivesNoRowOfACopyThatFiltersLoadsAndShiftsTimes` and `copyRefusesTheDaysOfExpiredLoadRecords`. Only the first was seen to fail. The testers' two scripts for shifted times failed, and now pass.

**Cost.** Up to 512 KiB more per pair of tables. A copy with unknown IDs refuses new IDs in its days; `COPY` without an ID and overwrites still work. A cast or `UNION ALL` counts as a change of times.

**Remaining.** A retried `INSERT … SELECT` is not refused by a copy with unknown IDs and files: that copy looks like a summary table's, whose scheduled queries would stop when their source is swapped
(`retriedQueryDoublesNoRowOfACopyWithUnknownIds` is an expected failure). The same holds for a retried overwrite, which doubles nothing but removes later rows of its range.
Nothing shows a `DELETE` in a load that 0.2.0 itself has replaced under the same ID, or the sources of a copy made before `finalize-upgrade`. Refusing those would end the daily replacement of every
large query under its own ID, and every overwrite of an earlier release's loads.
