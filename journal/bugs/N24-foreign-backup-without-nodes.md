# N24: a forced restore accepts another cluster's backup while the storage nodes are stopped

Found by a model while testing W18's fix, in two of two runs. **Open; no fix was attempted, and it has no test.**

Queries then fail with 58000, and the right restore is refused. `CatalogRestore.planState` knows only the nodes that announced
themselves in the last 10 s, and the durable list of foreign nodes has no cluster ID.
