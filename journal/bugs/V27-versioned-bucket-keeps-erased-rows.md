# V27: a versioned bucket keeps erased rows after `expire`

Found by a model, as a tester.

- **Cause.** A `DELETE` without a version ID only adds a delete marker.
- **Fix.** `VersionPurge` deletes the versions of all deleted objects, and then
  their markers. This also covers earlier runs and releases. It keeps foreign keys, and files that a remaining backup names. If the server refuses, or its listing lacks the lock, the command fails and says that the rows remain.
- **Wrong guess:** that the marker's header always comes. MinIO omits it while versioning is suspended, as a model found as a tester. `expire` now always lists versions, and ignores a refusal unless it saw a marker.
- **Not chosen:** asking for the bucket's versioning state, which needs a right outside the prefix; and deleting each object's versions right after it, which a crash between the two leaves for good.
- **Test:** `VersionedBucketTest`, on MinIO; it failed without the fix. The finder's script passes by the refusal, since its mock lists no versions.
- **Cost:** in a versioned bucket, `expire` needs the rights to list and delete versions, and versioning no longer undoes an `expire`.
