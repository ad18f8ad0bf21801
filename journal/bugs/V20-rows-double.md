# V20: reruns doubled rows

**Found by** a model, as a tester; the first three on processes.

| Rerun | Cause | Fix |
|---|---|---|
| Of a load that lacked a day, and was dropped while that day was overwritten | An overwrite marks only live loads. | The resend looks for overwrites between the load's commit and its restore, and its record keeps them. Refused before feature level 6. |
| Of a load that spanned `finalize-upgrade` | Each `COPY` decided whether it got an entry, and some entries passed for all. | The commit decides. A record says whether its entries are complete; an older one counts as complete only with an entry per file. |
| Under `hour=09` and `hour=9` | The key covered the directory's text. | A further entry covers the value in its type's output format. The old entry stays. |
| Past a load's first 100,000 files | As the second | The record is marked partial, so files near its days are refused. |
| By `load`, of a file that `COPY` loaded | Only named inputs had entries. | All have. |
| After a swap by `CREATE TABLE AS` | The copy had no record of files. | A load records the tables that it read, and their files count as its own (`SourceLoads`). |

**Not chosen.** Marking a load when it is restored: it misses an overwrite that is itself dropped at that moment. Copying the entries into the new table: a year of hourly loads has millions.
Refusing every file near the days of a copy: the first hourly load after a swap would fail. That applies only once the old table is purged, and only to files that begin before the copy's last event.

A record of 0.2.0 has only the entry of the spelling that it saw. In a table with such a record, a file is therefore also looked up with its numbers padded: some to two digits, or all to one width
of up to six. Those entries are not stored. `paddedPartitionValueOfEarlierReleaseIsRecognized` was an expected failure.

**Remaining.** Other spellings that 0.2.0 saw, such as `day=20270108`, are not recognized under the usual one. Its entry is a hash of bytes and spelling together, so only a guess can match it, and refusing every partitioned file of its days would stop hourly loads after the upgrade. A copy made before feature level 6 names no source, so it refuses a file near its days that has no load ID.

**Tests.** In `RevivalTest`, `resendOmitsARangeThatWasOverwrittenWhileItsLoadWasDropped`, `spellingOfAPartitionValueDoesNotMakeAFileNew` and the seeded test failed on 906d618a.
`copyOfATableKeepsRecognizingItsFiles` has the swap, and `UnrecognizedRerunTest` the partial records.
Cases: `changes/resend_doubles_overwritten_range_after_restore`, `operations/load_across_finalize_has_partial_file_entries`, `pipeline/partition_value_spelling_doubles_rows`.

**Cost.** 32 more bytes for a file whose partition values are not in output format. A load of 0.2.0 with an empty or repeated file looks partial, and refuses new files near its days unless they have a load ID.
