# N120 and N124: incomplete retries doubled rows

**Found by** a model, as a tester. After a load that did not commit, a retry with only some of its settings committed
without its ID or its replacement. The triggers below were derived again from the code.

| Between the failure and the retry | Cause |
|---|---|
| A load under another ID failed or was rolled back | The session tracked only one failed load. |
| Another load committed, even under `SET LOCAL`, or `RESET skipline.load_id` ran | Either deleted the record of the failed load. |
| Nothing, but the failed COPY was the second of its transaction and had other settings | Only the first COPY was recorded and checked. After `ROLLBACK TO`, the retry joined the first load, or a later load inherited the replacement. |
| Nothing, but `SET LOCAL` had hidden the session's values | They were cleared without a record. |

**Fix.** `LoadRetryGuard` keeps one entry per failed load ID and the settings assigned since the last load, and checks
every COPY. A reset or another load's commit only ends the need for an ID; the failed ID still needs its replacement.

**Failed attempt.** An earlier fix made `ROLLBACK TO` fail with `0A000` after a COPY into a missing table.
`LoadRetryTest.loadContinuesAfterRollbackOfUnresolvedCopy` covers that.

**Tests.** `LoadRetryTest` has each trigger, and runs every sequence of three out of twelve statements after two kinds of
failure. 17 of its 19 cases failed without the fix; the other two check what must stay accepted.
`LoadIdTest.retryAfterAnotherLoadNeedsItsReplacement` runs on a cluster.

**Cost.** A new load that reuses a failed load's ID without its replacement must reset that setting. After a failed COPY
with other settings and `ROLLBACK TO`, a further COPY of the pending load must set its ID again.

**Not refused.** A COPY under a newly set ID is a new load, as is one without an ID after that load's commit. Settings
that no COPY ever had, such as those in a request with a syntax error, leave no record. A session tracks 100 failed IDs.
