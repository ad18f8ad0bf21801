# C6: idle results and idle COPY sessions blocked other users

**Found by** a model, as a tester: a few idle sorted results held a broker's memory pool even after a cancel, and 70 idle
COPY connections blocked all loads.

**Cause and fix.** Only a statement's own thread could release its memory. A full pool now
[revokes idle results](../broker-memory.md#decisions). [load-failover.md](../load-failover.md#idle-copy-sessions) covers COPY.

**Tests.** `BrokerMemoryTest.fullPoolFailsIdleResultsInsteadOfNewQueries` and `cancelAndTimeoutReleaseIdleResults`, and
`LoadFailoverTest.idleCopySessionsBlockNoLoad`.
