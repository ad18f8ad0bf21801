# N1: a dropped load returned after an upgrade

**Found by** a model, as a tester. The unchanged command loaded a dropped Parquet file again, and got 23505 for the
live ones.

**Cause.** The digest of the same command had changed: `load` sends more options for Parquet, partition values count,
and fixed time zones have other IDs.

**Fix.** The broker also computes the digests that earlier releases gave the input (`ContentDigests`), and a stored
digest may match any of them. New digests are built differently, so only loads of earlier releases match the older
variants.

**Test.** `ContentDigestsTest` checks those variants against the earlier algorithm. Only the case was seen to fail
without the fix; it passes. An upgrade with 21 session time zones showed that the first version missed GMT, CET,
MSK, Z and 0.

**Cost.** The input is hashed a third time under some fixed time zones. Not measured.
