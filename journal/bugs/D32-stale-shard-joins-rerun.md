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

**Remaining.** A dead COPY client behind a proxy that keeps the connection open looks exactly like a waiting one,
unless it uses `AWAIT_SHARDS`. The same holds for the first 20 s without a proxy.

**Expected failure** for the open part: `KnownIssueTest.shardOfSilentCopyClientDoesNotJoinTheRerun`.
