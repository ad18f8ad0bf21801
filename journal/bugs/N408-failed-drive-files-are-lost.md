# N408: the files of a failed drive were listed as lost

**Found by** a model, as a tester, on processes.

**How it showed.** The volumes of a file's three replicas were detached under running nodes. `system.missing_files` said `lost`, so `DISCARD LOST FILES` removed the rows. The volumes returned with intact copies, which were then deleted.

**Cause.** `MissingFile` took the answer of every live node with an accepted disk for proof. A failed drive forgets its files, and lists them again when it returns.

**Fix.** A node that lacks a requested file also reports whether its drive was in service throughout the check. It compares the directory's inode itself, since the probe notices a
detached volume up to a second later. A read-only drive counts as failed too: one that returns I/O errors gets that state. Such a node is treated like one that is down,
so its files are `unreachable` until it is drained.

**Not chosen.** Failing the check: a read-only drive's other files would then be listed, and a drain could not give the node up. The node's state in the catalog: it has none for a failed drive, and heartbeats lag.

**Test.** `DriveTest.filesOfAFailedDriveAreLostOnlyOnceItsNodeIsDrained` failed without the fix. Case: `failed_drives_report_returning_files_as_lost`.

**Cost.** An operator must drain a node whose drive is gone for good before its last copies can be discarded. The answer is a hint, so it needs the new release on the storage node and on the broker, but no finalized upgrade.
