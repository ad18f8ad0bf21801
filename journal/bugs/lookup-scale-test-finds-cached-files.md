# LookupScaleTest counted no disk read

`tenTimesTheRowsAddLessThanHalfToTheReadsOfColdHistory` failed once, on a machine with several times more work than cores.

- **Evidence.** The log has 52 nodes that a write left out because they did not answer pings.
- **Likely cause,** not reproduced: the leader then moved those files to their intended nodes, and a copy brought them into the page cache after their eviction.
- **Change.** The test evicts until no file was copied meanwhile. Its limits and data are unchanged.
