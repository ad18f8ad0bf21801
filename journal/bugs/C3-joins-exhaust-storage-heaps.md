# C3: joins to a large dimension exhausted storage heaps

**Found by** a model, with BI traffic on 60 storage nodes.

**Cause and fix.** Requests and their decoded join tables were copied per segment and not charged. Nodes now admit a
request by its announced size; see [storage-node-memory.md](../storage-node-memory.md), which also gives the cost.

**Test.** `StorageOverloadTest.nodesServeShortQueriesDuringOverloadAndEverythingAfterIt`.
