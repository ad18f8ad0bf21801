# D9: an election on full disks truncated `raft-meta`

**Found by** a model, as a tester. Two of three members then discarded their logs.

**Cause.** Ratis replaces the file of its term and vote with a partial one when the disk is full, and the failure to parse it
counted as corruption of the whole directory.

**Fix.** The member rebuilds the file from its last entry and keeps the log. That is a rollback of its vote, which the recovery
floor covers; see [the protocol's design](../catalog-protocol.md). [D19](D19-fsync-error-discards-logs.md) is the same mistake for other I/O errors.

**Test.** `CatalogMemberTest.keepsTheLogWhenTheTermFileIsTruncated`. There is no case script.

**Cost.** None.
