# K7: a file with only a header removed the load that it replaced

**Found by** a model, as a tester.

**Cause.** The guard against failed transfers counted bytes, and only in a load of one stream. A header, blank rows, a Parquet
file without rows, or two empty files on two connections passed it.

**Fix.** The transaction that commits refuses a replacement if the whole load has built no part. One shard may still be empty.
HTTP has no COPY, so it has no such path.

**Wrong guess.** The row check seemed to cover the old one, which was deleted. `LoadIdTest.endOfDataMarkerAloneReplacesNoLoad` then
failed: CSV reads `\.` without a line break as a row of text. That input keeps a check of its own.

**Rejected.** Allowing it when the named load does not exist or is empty, as in the first run of `--load-id a --replace a`. The
same command would then succeed or fail by the table's state.

**Test.** `LoadRerunTest.replacementWithoutRowsIsRefused` failed without the fix.
