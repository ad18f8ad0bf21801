# N90: a lookup contacted every replica of its bucket while disks were busy

Found by `LookupScaleTest`, which once counted four nodes instead of at most three on a busy machine. Answers were right.

- **Cause,** by reading; the run did not record its routing. While a replica's disk is busy, the broker strongly prefers each
  file's home replica. That followed from the file's ID, so the 90 days of one bucket had three homes.
- **Fix.** The home replica of an index segment follows from its bucket and its replicas.
- **Test.** `BucketRoutingTest`, seen failing without the fix. `LookupScaleTest` is unchanged.
- **Cost.** While disks are busy, one disk instead of three serves a lookup. Not measured.
