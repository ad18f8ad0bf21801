# J9: routing tests that retried until they passed

**Found by** a model, reading the tests.

`SharedCacheTest` repeated a query up to 20 times until it hit the shared cache, because stores are asynchronous and a
lookup times out after 150 ms. A cache that lost most stores would have passed. The test now waits for the one store and
gives lookups 30 s, and the second query must read no row.

`ReadFailureTest.repeatsPartitionsOfNodeThatReachesNoSource` repeated a merge up to 30 times until the isolated node got
a task. It now runs once, with all nodes healthy and more tasks than nodes, and must see a retry.
