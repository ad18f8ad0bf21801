# D17: the scrubber overruled the disk with the page cache

**Found by** a model, as a tester.

**Symptom.** A bit flipped on each replica's disk in turn while the file was cached. Nothing was repaired, the status said healed, and after a reboot no copy was intact.

**Cause.** A failed direct read could mean damage or a file system without direct I/O, so the scrubber read the file again through the page cache and believed that. The recheck of damaged files and the check before a deletion read only the cache.

**Fix.** Every verification of a stored file reads the disk, and its result is final. Support for direct I/O is tested apart from the content, with a read past the file's end. A file that a query could not read, or that is marked as damaged, must also be intact in the page cache, which may hold a wrong read of a good block.

**Test.** `MediumDamageTest` changes the image of a loop device, and is skipped without the privilege to mount one. Only the case script was seen to fail without the fix; it now passes.

**Cost.** Checks before a deletion now read the disk even for cached files, in the share of maintenance. On a file system without direct I/O the scrubber still reads through the cache.
