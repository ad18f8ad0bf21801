# V30: a DELETE a second starved erasures and compaction

Found by models, as testers of limits and of recorded histories.

**Symptoms.**
- Beside one small `DELETE` a second, an erasure stayed in `purging` and the day's parts were never merged. The nodes rewrote the day over and over.
- On 30 nodes, an erasure of 1,000 subscribers ran for 97 s beside such `DELETE`s, and then failed with `40001`.
- A canceled load could leave its temporary directory, and every later erasure waited for it until that node restarted.

**Causes.**
- A `DELETE` gives its part a new ID. A merge whose source had changed was discarded, and the `DELETE` always won.
- No merge began on a day that any write had reserved, and each `DELETE` counted as a load, so the day never became idle.
- Index builds, overwrites, retention and long `DELETE`s lost to short ones in the same way.
- `WorkerSession` tried once to delete its directory, which fails if a task is in a system call on it.

**Fix.**
- `DeletionTransfer` reads the rows that were deleted from the sources during a merge, and hides equal rows in its outputs. It shares `EqualRowFinder` and
  `DeletionVectors` with `DELETE`, which finds index entries in this way. The merge's write begins before it reads its sources, so an erasure of such rows covers the outputs.
- `DeletionBarrier` makes the table's new `DELETE`s wait. A merge uses it from its second attempt to commit, for the rest of the running `DELETE`s and one transfer.
  After two conflicts, any rewrite holds it for a whole attempt: a merge that cannot transfer (a rollup, a part that lost all rows, over 8 MiB of values, or before
  `finalize-upgrade`), an index build or a load's commit. Retention and a `DELETE` use it after one. It is a reservation without loads, so no format changes.
- Compaction and retention wait only for the reservations that they first meet (`ReservationQueue`). Only added rows count as a load.
- A storage node repeats the deletion of a write's directory each second.

**Failed at first.** A model, as the tester of this fix, found that the barrier also blocked the second `DELETE` of a transaction for whose reservation the merge was waiting.
The `DELETE`s stalled for 2 to 18 s, and the erasure still starved. A transaction with a staged removal from the table now passes the barrier.
The tester also held a `DELETE` for 70 s by pausing a node while a merge held the barrier, since background writes wait 30 s for a silent node. A holder now has the stall detector of loads.

**Rejected.** A barrier alone needs no transfer, but would stop `DELETE`s for the whole of each merge, and a purge is throttled. Carrying each row's position through the sort
would add a column to every run and a map of positions to every segment, for the few merges that meet a `DELETE`.

**Tests.** `KnownFaultTest.directoryOfAbortedLoadIsDeletedAfterTransientFailure` was the expected failure. `ErasureTest.erasuresAndIndexBuildsFinishBesideContinuousDeletes` is new.
It failed once in CI, because it allowed only one of the two messages with which its own `CREATE INDEX` fails a concurrent transaction. It now allows `40001` from the start of that statement, and none before.

**Cases.** `repeated_deletes_starve_erasure_and_compaction` and `erasure_blocked_by_leaked_write_directory` pass.

**Cost.** A `DELETE` can wait for a barrier: normally for another `DELETE`, and at worst for one attempt of a rewrite, or for 20 s if the barrier's holder crashes.
On 30 nodes at 1,800 queries a second, single-row `DELETE`s waited 38 s and more for the second attempt of an erasure over all days. Repeating only the days that changed would shorten that, and is not done.
A merge that meets a new reservation keeps its job for up to a minute. `write.match` has a new field, from feature level 6.
