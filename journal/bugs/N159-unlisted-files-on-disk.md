# N159: a storage node kept files that it did not list

**Found by** CI: `FaultInjectionTest` failed because unused files remained on a disk.

**Cause.** Garbage collection sees only the files that `FileStore` lists. Two paths left an unlisted file until the next restart.
`publishFile` did if the directory sync after its rename failed, as it does without a free file descriptor. `deleteFile` did on a
read-only drive, whose files are not listed again when it takes writes. Which one caused the CI failure is not known; the first is likelier.

**Fix.** A failed publication deletes the renamed file, unless it replaced a listed one. A deletion on a read-only drive is deferred to
the first probe that finds it writable, and is dropped if the file is listed again by then.

**Tests.** `UntrackedFileTest.failedDirectorySyncLeavesOnlyListedFiles` and `deletionOnReadOnlyDriveCompletesWhenItAcceptsWrites`
both failed without the fix. The CI failure itself was not reproduced.

**Cost.** None.
