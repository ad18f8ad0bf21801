# J9: checkers that accepted too much

**Found by** a model that reviewed the tests.

| Test | What it accepted | Now |
|---|---|---|
| `HistoryChecker` | Any retryable error, whatever the fault | A broken connection needs an episode that disconnects its broker or waives availability, `53100` a full disk, and `58000` or `40003` some episode; each within 30 s. `08P01`, and class 40 for a query, are violations. |
| Differential tests | Any scale in a key column; failing expressions ran only in a select list | `ScanOutcomeDifferentialTest` compares scales wherever SQL defines them, and failing expressions in filters, keys and aggregates, with and without pruning and caches. |
| `SecuredClusterTest` | Statements that ended early, or whose connections stayed open | All four stalled connections must fail, and the last statement must outlast the timeout. |

`40001` and `53000` need no fault, and a history from `bench history record` lists none, so only the SQLSTATE is checked there.
`HistoryCheckerTest.detectsWriteErrorThatNoFaultExplains` plants the errors. The first version blamed a load's broken connection on its
first broker alone, although it connects to several; a model, as a tester, noticed that. A client's own 60 s timeout, seen once
on an overloaded machine, is accepted in any episode.

The stall timeout of `SecuredClusterTest` stays at 3 s. It is the broker's setting, not a limit on the test: a shorter one
checks nothing more, and can end the set-up's `COPY` on a busy machine.
