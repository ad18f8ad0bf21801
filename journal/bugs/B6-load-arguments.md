# B6: `load` refused documented uses

**Found by** a model, as a tester. `--shards 300` was refused, a missing file stopped all of `--per-file`, and a CSV
file that starts with `PAR1` was called damaged Parquet.

**Fix.** A load may have 1,000 shards, one per storage node. `FileLister` collects the files and directories that it
cannot use; with `--per-file` the others load, and the exit status is 1. A file is Parquet if Thrift's control bytes
follow the magic number. Testing the closing magic number instead would read a truncated Parquet file as CSV.

**Tests.** `CommandInputTest.missingFileStopsOtherFilesOnlyInOneLoad` and
`acceptsOneShardPerStorageNodeOfLargestCluster`. No load of over 256 shards was run to its commit. The case is
`load_command_arguments`. Without the fix, only the case was seen to fail. It passes now.

**Cost.** None.
