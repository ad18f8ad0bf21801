# Code audit

## Problem and method

The fault harness and the differential tests find what their faults and grammars can reach. This audit,
by a model that wrote none of the code, looked for the rest in two ways:

- Reading the RPC, file store, read service, routing, catalog, maintenance, load and rewrite code, the
  coordination in `write`, `planner.access`, sessions and the PostgreSQL front end against
  `docs/guarantees.md`. The scan engine, the encodings and the column packing of runs were not read.
- Following the manual on a local cluster from the distribution archive: six storage nodes, three
  replicas, 5.1 million rows of 40 columns. Times below are from a shared and busy 32-core machine.

No path was found on which a table query returns a wrong or partial answer, or an acknowledged file is
deleted. The worst defects were in input parsing, and only running the product found them.

## Defects

"Test" means that a new test failed before the fix, "cluster" that it was seen on the running cluster,
and "reading" that it was not reproduced. All are fixed.

| Effect | Cause | Found by | Fix |
|---|---|---|---|
| A gzip file loaded 1 of its 3 rows and reported success | `GZIPInputStream` takes a damaged header of a later member for the end of the file | Cluster | A decoder that refuses trailing bytes |
| `12 345,678` loaded as 12345678 | Group separators could differ within one number | Cluster | They must be equal |
| `load --replace` with a 0-byte file deleted the old load | An empty file was a load of no rows | Cluster | The file is refused |
| Repeating a committed load with `--replace` succeeded and replaced nothing | The retry check compared only the ID and digest | Reading | `23505` |
| A materialized view with `now()` kept the time of its creation | The binder folds the time into a constant | Cluster | Refused |
| A distributed merge failed with no fault | Held partials expired after 30 s while other nodes still scanned, and each of four attempts recovered one node | Test | The broker renews them every second |
| After the modification time of its files changed, a node could not read them until a restart | The open segment failed for good, while the scrub found the file intact | Test | The segment is reopened |
| Retention and `DROP LOAD` could not free a full cluster | Every write needed three writable nodes | Reading | Only writes that add files do |
| One unreadable part stopped a table's compaction | It was in every plan | Reading | A failed day is retried alone |
| Dropping a large table could mark all nodes down | Files were deleted between two heartbeats | Reading | Deletion stops in time for the next |
| Power loss during an append could set aside all three Raft logs | See Ratis below | Reading | The torn entry is dropped |
| A forgotten cursor or uncommitted COPY delayed deletion or draining without limit | No timeout | Reading | `--stall-timeout` |
| A slow client made every node rescan its page at once, repeatedly | Expired pages were resent like failed requests | Reading | They are queued, and the request limit falls |
| A slow DNS lookup stalled calls to other nodes | See Netty below | Reading | Lookups run on worker threads |
| `set-replicas 9` on six nodes was accepted, which stops all loads | No check | Cluster | Refused |

`ReadFailureTest` also covers three paths that had no test and were right: nodes lost before and during a
distributed merge, a cache owner cancelled while others wait, and an export whose client outlasts its
pages while a node fails. It runs real read services in one JVM and closes their sockets; it kills no process.

Wrong guesses, dropped after further reading: that cache owners and admission permits could deadlock (a
permit holder never waits for the cache); that a partial could be cached while some of it stayed on a node
(remote chunks are never subtracted from the remaining count); and that closing a write's arena could fail
during a checksum (the bytes are copied first).

## Assumptions about libraries

| Assumption | Checked against | Result |
|---|---|---|
| A ready Ratis leader has applied all earlier commits | 3.3.1 `LeaderStateImpl`, `RaftServerImpl` | Holds, because `applyTransaction` is synchronous |
| Ratis advances its flush index after the flush | `SegmentedRaftLogWorker` | Holds unless unsafe flushing is enabled |
| `takeSnapshot` may return an older index or none; a failed future skips an entry | `StateMachineUpdater` | Both hold |
| Ratis ignores a torn last entry | `SegmentedRaftLogReader` | **Only at the end of the file**, not in its preallocated tail |
| Netty's `connect(host, port)` does not block | 4.2.21 `DefaultNameResolver` | **It resolves on the calling event loop** |
| Caffeine's `invalidate` removes a segment that is being opened | Its Javadoc | **Unspecified**; the map's `remove` is now used |
| The Parquet reader decodes other writers' files | DuckDB, on 12 sample files | Every value is equal |

The use of fsync and rename, memory mapping and the PostgreSQL message flow was reviewed without opening
their specifications, and no mismatch was noticed. Files and directories are synced around each rename,
and a closed or truncated mapping becomes a retryable error.

## Correlated EXISTS

A correlated subquery ran once per distinct outer value, and there are 240,000 subscribers.

| Query | Before, one run | After, three runs |
|---|---|---|
| All calls, `EXISTS` a dropped call of that subscriber at one tower | Over 40 s | 2.6, 3.5, 3.4 s |
| Calls on towers below 100, `NOT EXISTS` a dropped call of that subscriber | 22.4 s | 0.43, 0.11, 0.10 s |

Always rewriting to `IN` would be faster (0.1 s for the first query), because the keys reach the storage
nodes. It was not built: five outer rows against an indexed table of billions would become a full scan. The
subquery instead reads all its keys once its lookups so far have cost about as much as that scan. The outer
rows still stream through the broker, and correlated scalar subqueries still run per value.

## Query log

The last 2,000 statements of a reference mix took 482 bytes each, and 43 with gzip. Extrapolated to 600
queries/s, that is 25 GB a day, or 2.2 GB compressed. The old limit of 1 GiB thus held an hour. The log is
now compressed and kept for 90 days, which is 200 GB over all brokers and fits the limit of 100 GiB each
with two of them.

## As a new user, and the structure

At commit b53b988:

| Check | Result |
|---|---|
| The README's commands, in a fresh clone with an empty Maven repository | All worked. The build downloaded 231 MB. `demo` took 3.5 minutes on four cores shared with the test suite. An earlier pass found that the first build was silent for minutes (dd3f531). |
| 74 variants of a CSV file, as spreadsheets, editors and other locales save it | 53 loaded the same values, and 6 loaded their deliberately changed values. 15 were refused, with the row, column and value where one applies: among them a total row, `n/a`, `(12.00)` and a spreadsheet's date serial. None was misread. |
| Methods and constants of the main code that nothing refers to | None after e4bbde9, by a count of identifiers. That misses a dead method whose name is used elsewhere. |
| Identical runs of five or more lines | 23 pairs: unrolled kernels, record components, option declarations and interface signatures. None was worth merging. |
| Dependencies | The modules pointed one way. Packages had cycles in `cluster` and `server`, which three moves removed. `core` and `benchmark` still have some. |

## Left alone

- Uploads do not carry the target's node ID. If one node takes over another's address, two replicas of a
  new file can land on it until the other is marked down. Repair then replaces the missing one.
- `CREATE TABLE` followed by `COPY` in one transaction fails with `25001` and the advice to commit first.
- `DECLARE`, `PREPARE`, the `time` type and `GROUP BY ROLLUP` are refused. Clients that page with named
  cursors must use portals or `COPY TO`.
