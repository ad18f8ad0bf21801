# C10: internal or wrong error codes

**Found by** a model, as a tester.

| Symptom | Cause | Test |
|---|---|---|
| `XX000` from a rollup with a constant key | The key [replaced an item of `IN`](../rewrite-safety.md) | `RewriteDifferentialTest.rewrittenQueriesMatch` |
| `XX000` from an index build under node faults | `BuildPlanner` got a count of 0 writable nodes; it now gets at least 1 | None; checked by reading |
| `53000` for a query over its own limit | An operator [took the query's budget for a pool](../broker-memory.md) | `BrokerMemoryTest.statementOverItsOwnLimitIsNotRetryable` |
| 404 from a starting broker, now 503 | No handler answered queries yet | `ExposedBrokerTest.answersQueriesWith503WhileStarting` |
