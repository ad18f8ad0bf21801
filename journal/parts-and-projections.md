# Parts, index hits and partial aggregates

These choices were made before any code ran. They rest on arithmetic, and the rejected options were not built. All numbers here are estimates for production: 80 million rows an hour, 2% of them up to 36 hours late.

## What a commit swaps

| Option | Problem |
|---|---|
| One manifest per load; compaction swaps single segments | A manifest stays alive until its last segment dies, and each broker needs a liveness mask per manifest. The catalog needs time bounds for about a million segments, or late rows widen every load to 37 hours. |
| **Parts: one projection, one UTC day, own manifest** | More files per load: about three days times the number of projections. |

With parts, loads, compaction, backfill, retention and load removal are one command with one precondition, and a part ID is a complete cache key. The day boundary also lets a rollup without a time key answer for whole days. The price showed up where expected: small loads are dominated by file count.

## No row identity

The starting design gave every row a (load, ordinal) identity, to pick the row of an index hit and to remove duplicates among hits. An ordinal in arrival order costs 27 bits per row in the base layout and again in each index.

It is unnecessary if a hit is only a hint. The broker turns hits into `time IN (...) AND cluster_key IN (...)`, adds that to the original filter, and runs an ordinary base scan. Each base row is visited once, so OR across indexes needs no deduplication, and compaction cannot invalidate a locator. A physical locator would save the page search but tie every index part to specific base parts, so that compacting one rewrites the other.

A single locator per part would be a cross product: five hits in five hours of a compacted day select 25 pages. There is one locator per hour of hits instead.

## No load key in rollups

Keeping the load in rollup rows makes removing a load a mask. But an event hour receives rows from 37 loads, so a rollup by 3,000 handsets would have about 75,000 rows an hour instead of 3,000, for ever. Removing a load is rare, so it rewrites the affected days instead, and queries have no masks.

## One form for partial aggregates

A partial result is a batch of keys and flat state columns. The same form is sent between nodes, cached, and stored as a rollup, so a rollup's buckets and the base layout's edges merge without conversion.

## The cache is on the broker

The starting design cached per segment. On storage nodes, a fully cached seven-day dashboard would still send a request to every node that holds a segment of the week: up to 300 requests a query. On the broker, keyed by part, it sends none for the interior days. The cost is that each broker warms its own cache; scale-out.md has what that means with eight brokers.

A second entry holds a query's final result, keyed by the base parts in its time range. It serves identical texts and shares concurrent executions.
