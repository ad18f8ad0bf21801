# J9: routing tests that retried until they passed

**Found by** a model, reading the tests.

`SharedCacheTest` repeated a query up to 20 times until it hit the shared cache, because stores are asynchronous and a
lookup times out after 150 ms. A cache that lost most stores would have passed. The test now waits for the one store and
gives lookups 30 s, and the second query must read no row.

`ReadFailureTest.repeatsPartitionsOfNodeThatReachesNoSource` repeated a merge up to 30 times until the isolated node got
a task. It now runs once, with all nodes healthy and more tasks than nodes, and must see a retry.

That version failed once on saturated cores, without a retry. A node that is healthy can still be *slow*, and then gets no task. With 200 simulated delays of 250 ms on the isolated node
the test failed in the same way. It now also waits until that node is not slow, and passes with those delays. Its assertions are unchanged.
