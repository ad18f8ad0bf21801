# N280: a file of blank rows can replace a load

A model tester found this beside K7. In a file of one column a blank line is the only way to write NULL, and with `--null` a line of separators is a
row of empty strings (K6). Both are rows, so a failed export that leaves a header and such a line passes K7's check and replaces the load.

**Fix.** `TextBlockDecoder` counts the loaded rows whose fields are all empty, spaces or control characters; a model tester got past the first version with a tab. An input has content if it has more rows than that.
Each stream and shard reports whether it has any, and shard 0 refuses a replacement without content, as it does one without rows. Such rows
still load where they replace nothing. `COPY` and the `load` command share this path; HTTP accepts no `COPY FROM`.

Skipping the rows was rejected, since PostgreSQL loads them. An explicit NULL (`\N`, the `--null` text, Parquet, binary) counts as content: a failed export does not write it.
Both new fields are hints, which a node of protocol version 4 does not send. `TextSplitter` therefore also looks for a byte other than a separator, a quote or a space,
and stops at the first. During a rolling upgrade, two cases still count as content: rows that an old broker receives, and blank rows beside a repeated header
or an end marker that an old storage node decodes. `BlankInputTest` covers the search, which failed before, and has the repeated header as an expected failure.

**Tests.** `LoadRerunTest.replacementOfBlankLinesInOneColumnIsRefused` and `replacementOfSeparatorRowsIsRefused` failed without the fix.

## The two cases of a rolling upgrade

Both are now refused with 0A000, and the search in `TextSplitter` is deleted. A decoder and each stream state that they have counted blank rows, and below feature level 5 a
replacement needs all of those statements. A request to the catalog names its sender's protocol version, and the leader refuses the replacement of an older broker while its write is open, so the retry of a committed one gets its result.
An old broker whose catalog leader is old too runs no new code.

`UpgradeRulesTest` covers the leader. `BlankInputTest` now runs the decoder; its expected failure had used `HEADER` without `DETECT`, under which a repeated header is data, as in PostgreSQL.
