# D32: a dead command's shard was committed with a rerun

**Found by** a model, as a tester. The machine of a waiting shard failed without a FIN. The rerun, divided
differently, committed with that shard.

**Cause.** A shard sent COMMIT before the others had arrived, and nothing showed afterwards that its client was alive.

**Fix.** `load` waits for the other shards in a COPY with the new option `AWAIT_SHARDS`, and sends COMMIT afterwards.
Shard 0 waits 20 s for those COMMITs, and then fails with a retryable error. TCP keepalive alone is no fix, since a
proxy answers it. For other clients, a connection with an open load now has a keepalive timeout of 20 s.

**Test.** `LoadOutcomeTest.shardOfSilentCommandDoesNotJoinTheRerun` failed without the fix. The case passes. The
keepalive was checked only with a script that drops a client's packets, which failed before and passes now.

**Cost.** One more round of messages per sharded load. A load ends if its client's network fails for 20 s.

**Second fix, for clients without `AWAIT_SHARDS`.** The first COPY of a shard fails an earlier attempt of that shard that
waits in COMMIT. If a shard had waited over 2 s when another began, `InputGatherer` also holds the group until 25 s after
that beginning, so that the keepalive expires or the rerun's shard arrives. Test:
a rerun that superseded a waiting shard. Cost: that delay, and one new call.

**Broken by a model, as a tester.** A storage node's crash moved the group to a node that saw all members arrive together, which
ended the delay. A request now carries its wait so far (`InputGathererTest`). And shards that start 10 s apart never commit
under a `statement_timeout` of 30 s, since each retry restarts the delay. That cost stays, with an upgrade step: doubled rows are worse.

**What remained.** A dead client's shard still joins a rerun that starts within 2 s of its COMMIT, or whose own shard of that
index starts over 25 s after the others while a proxy keeps the dead connection open. No full fix exists: the protocol
has no message that a client answers during COMMIT, so the server receives the same bytes as from a live shard, which
must commit. Requiring `AWAIT_SHARDS` was rejected, since it breaks every released client of `SHARD`.

**Why no fix exists.** Take two histories of a load with two shards, in which connection A sends
`COPY … (SHARD '1/2')` and `COMMIT`, and connection B sends `COPY … (SHARD '0/2')` and `COMMIT` t seconds later.

1. Both belong to one run. The release f259730 promises a commit for every t up to 30 minutes.
2. A's client dies after its `COMMIT` while a proxy keeps the connection open, and B belongs to a rerun that divides the
   rows differently. The load must not commit with A's rows.

Until the server decides, it receives the same bytes at the same times in both: a plain shard carries no ID of its run,
shards may hold equal rows, and a live client sends nothing while it awaits the reply to `COMMIT`. So any rule commits
in both or in neither. Waiting for the rerun's own shard 1 only moves the limit, since that may start 30 minutes later or
never. The client has to send more, which is what `AWAIT_SHARDS` does. Without a proxy, the keepalive does separate the
histories, but closing the 2 s window that way would add 25 s to every such load.

**Failed attempt.** Refusing shards that start over 20 s apart rejects history 1. It broke the workloads of
`PartialPartitionTest` and `FaultInjectionTest`, and still accepted a stale shard whose `COMMIT` was delayed.

**Final fix.** Since no rule can make plain shards safe, `COMMIT` without `AWAIT_SHARDS` now fails with 55000, and the second fix
is deleted. A storage node refuses such a shard from a broker of the previous release too.

`AWAIT_SHARDS` had the same hole if its `COMMIT` was in the same message, as with `psql -c "COPY ...; COMMIT"`: the client ended the COPY
before the wait. The broker now waits before it asks for the COPY's data, so the end of that COPY shows that the client is alive.

**Tests.** `LoadOutcomeTest.shardThatCommitsWithoutAwaitingTheOthersIsRefused` and
`silentShardWithCommitInTheSameMessageDoesNotJoinTheRerun`. Their statements, sent with psql, committed on the
previous release, and doubled a row in the second case. The tests and the fault workload that sent plain
shards now send `AWAIT_SHARDS`, with the same faults, limits and assertions.

**Review of the changed fault tests,** by a model that did not write the fix. No limit, seed or assertion was loosened, but two tests had
moved their event from `COMMIT` to the wait in `AWAIT_SHARDS`. `SessionSafetyTest.commitChecksTheUserOfEveryShard` again revokes the
privilege after that user's `COMMIT` has begun, and `PausedCatalogTest.cancellationEndsCatalogReadOfCommit` now cancels both statements.
`rerunSupersedesWaitingShard` no longer starts the rerun's other shard first, since a live client may now join it. The two tests of a
silent client cover that order.

**Reverted,** by another model. Without the refusal, both shards of the first test committed. With the wait after the request for the COPY's data,
the rerun of the second test committed with the silent shard. Both tests failed.
