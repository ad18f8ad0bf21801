# V21: a faulty S3 server or proxy makes backup commands delete intact data

Found by a model, as a tester, with a mock server.

| Symptom | Cause | Fix |
|---|---|---|
| `expire` deleted every file of the newest backup after an empty answer to a listing | The SDK takes a response without `IsTruncated` for the last page, and absence from a listing counted as proof | A page must state its end. The listing of `backups/` must have `backups/format`, which sorts last. A catalog counts as absent only after a read. With files but no backup listed, nothing is deleted. |
| `verify --delete-damaged` deleted an intact object after one bad read | Any mismatch, and a missing key, led to a deletion | Two further reads must return the same wrong bytes of the listed length. A longer body is a failed read. |
| `create` exited with 0 without a catalog | Status 200 counted as stored | Every object outside `files/` is read back; the files were already listed. A catalog that differs is deleted. |

The same mistake was in the write and the read of a deletion list, and in deletions, which `expire` now checks.

- **Not chosen:** requiring an `ETag` on a `PUT`. It shows less than reading back, and some compatible servers omit it.
- **Remains:** a well-formed listing that omits both objects of one backup, three times in a row, while it shows another. That breaks the manual's condition on listings, and format 1 has no index to compare with.
- **Tests:** `FaultyLocationTest` and `S3StoreTest`; all 16 cases failed without the fix. The finder's three scripts pass.
- **Cost:** one more read per small object, and one more listing of `files/` per `expire`. Not measured.
