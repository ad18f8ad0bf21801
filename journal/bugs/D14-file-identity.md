# D14: files were loaded twice, or while they changed

**Found by** a model, as a tester. `--per-file` loaded a moved or linked file again, a growing file was accepted, and
two identical files doubled the rows.

**Cause.** A file was known only by its path.

**Fix.** Loads record content digests, and a file's size and time are checked after it is read. See [Reading files
without guessing](../input-detection.md).

**Tests.** `LoadCommandTest.recognizesMovedAndLinkedFiles`, `refusesIdenticalFilesInOneLoad` and
`failsWhenFileGrowsWhileItIsRead` pass. There is no case script.

**Cost.** Identical files need `--allow-identical-files`.
