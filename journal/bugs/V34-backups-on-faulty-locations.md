# V34: backups on a hung, throttling, locked or full location

**Found by** models, as testers, with a frozen file system and an S3 mock. The full location was seen without a case.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `create` hung for ever, and its hold on the files blocked erasures | No write to a socket or directory had a timeout, and the release of the hold followed that of the lock | `RetryingStore` runs each call on its own thread, and abandons one without progress. A round ends once the lock cannot be renewed and no file has finished within `--retry-seconds`. | `S3StoreTest.uploadFailsIfTheServerStopsReading`, `TransferRoundsTest` |
| Ten seconds of throttling failed a backup | Only transfers were retried | `RetryingStore` retries every call of a command | `S3StoreTest.outlastsMoreTransientErrorsThanTheSdkRetries` |
| Object Lock refused every upload | No checksum header | Small objects carry `Content-MD5`, and large ones do once an upload has needed it | `S3StoreTest.uploadHasTheDigestThatObjectLockRequires` |
| `expire` could not free a full location | It writes a lock and a list first | It deletes a reserve of 256 KiB, and then 1,000 files at a time until the whole list fits | `FaultyLocationTest.expirationFreesAFullLocation` |

The test of Object Lock was an expected failure, and now also checks the digest's value and a large object. The others use new classes, and were not run
without the fix. The four cases failed before and pass now. No real bucket with Object Lock was tried.

A model, as a tester, found that a relayed upload at a steady 300 KB/s then failed with `--retry-seconds 10`, because the socket's buffer drains unobserved.
An upload now gets up to 16 s more. `expire` still stops after a minute of throttling, since its lock has lapsed.

A timeout on the rounds alone was rejected: nodes report no progress within a file, so it would fail a slow backup. A CRC32C header
would need no second read, but not all compatible servers accept it.

**Cost.** A location has the new object `space-reserve`, which earlier releases ignore. Under Object Lock, and after one lost upload
to any bucket, a process reads each file twice. `list` and `expire` wait up to 300 s for a server that has answered once.

**Limits.** The process cannot exit while the kernel holds its write to a frozen file system; it has printed its error and released the files by then.
A location that an earlier release filled has no reserve.
