# V10: DELETE ran outside admission, memory budgets and cancellation

Found by a model. Sixteen concurrent statements like `DELETE … WHERE md5(reverse(repeat(x, 20000))) = 'a'` on 160 rows ended all storage
nodes. A DELETE that had timed out kept a core busy for minutes, and `max_rows_read` did not apply.

## Cause

`write.prune` and `write.match` were plain calls. Each got a thread and a budget of an eighth of the heap that belonged to no pool, and
nothing canceled it. The broker encoded the keys of a join, up to 16 MB, once per running request, and charged none of that, nor the
bitmaps, deletion vectors and boxed index entries.

## Fix

- Both calls are tasks (`StatementTasks`), like scans. They have the statement's group, deadline, cancellation and pooled memory, and take
  turns in the CPU scheduler. Their usage reports feed `rows_read`, `storage_cpu_ms`, the row limit and admission.
- No message changed. A node of 0.2.0 accepts a task header on any call, and a new node gives a call without one a default task. The node's
  bounds thus hold before `finalize-upgrade`, for brokers of either release.
- The broker charges requests, bitmaps and vectors, and keeps at most 16 MiB of requests per storage node in transit. If the boxed index
  entries do not fit, it derives the index parts again, as it already did for many rows. A query charges the vectors that it fetches.
- A node collects positions in a bitmap instead of an `int[]`.

Other members of the kind:

- The expressions of a materialized view could take a quarter of the heap in each write thread, against a reservation of 48 MiB. Work that
  exceeds the reservation now runs again, alone on its node. A pool was not chosen: its `53000` depends on other work, and would fail loads.
- `CREATE INDEX` and `CREATE MATERIALIZED VIEW` count their table's rows toward `max_rows_read`, before they start.
- The sorts and builds of all rewrites already wait for memory in the `WorkExecutor`, and end with their write.

## Not chosen

- New calls from feature level 6 would have left the bug until `finalize-upgrade`, and two code paths.
- Finding the rows with an ordinary scan would add hedging, but scans return no positions, and old nodes could not run it.
- The rows that an overwrite, `DROP LOAD` or restore copies do not count toward `max_rows_read`. Their number depends on compaction, so a
  limit would fail the same hourly load on some days only.

Wrong guess: a condition on an integer that no row meets, such as `n % 7 = 7`, was to read every row in the test. It reads none, in SELECT too.

## Tests and cost

`BrokerMemoryTest.concurrentDeletesOfLongTextEndNoNode`, `CancellationTest.canceledDeleteStopsOnStorageNodes`,
`WorkloadGroupTest.rowLimitAppliesToDeletesAndBuilds` and `RollupBudgetTest` failed without the fix. The broker's charges have no test of their own.
Cases: `resources/delete_exhausts_storage_heap` and `resources/delete_ignores_cancellation`.

A DELETE can now fail with `53000`, `53200` or `53400`, and yields cores to short queries. View expressions over 48 MiB run one at a time per node.
