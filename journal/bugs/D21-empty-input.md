# D21: empty input removed the load that it replaced

**Found by** a model, as a tester. COPY with `HEADER match` accepted zero bytes, which a failed transfer leaves. `load
--replace ""` replaced nothing and exited with 0.

**Cause.** `TextHeader` skipped the header check for an empty input. The empty ID was already refused by the fix of D12.

**Fix.** `HEADER match` fails with 22P04 on zero bytes, as in PostgreSQL. Reading the code showed another use of an
unset shell variable: an empty file argument of `load` meant the working directory and all its files. It is refused.

**Tests.** `TextMisreadTest.refusesInputAndNamesCause` and `CommandInputTest.missingFileStopsOtherFilesOnlyInOneLoad`.
The case is `empty_input_passes_header_match`. Without the fix, only the case was seen to fail. It passes now.

**Cost.** None.

**Second fix.** Without `HEADER match`, zero bytes are a valid empty input, and still replaced a load, as
`CommandInputTest.inputOfZeroBytesReplacesNoLoad` showed. Such a replacement now fails with 22P04, so removing a load
takes DROP LOAD. A shard or stream may still be empty, since the others can hold the rows.
