# The access plan as a value

## Problem

`TableReader` chose projections, scanned, merged and cached. EXPLAIN repeated the choice in code of its own, and learning would have needed a third copy.
Four static caches steered the top-N plans, so two brokers in one JVM, as in the tests, changed each other's plans. All 46 classes were in `planner`,
although 25 of them read rows.

## Decision

- `AccessPlanner` returns an `AccessPlan`: the rollup steps, the base parts that remain and the index plan for those. Execution and EXPLAIN read it.
  `planner.access` now sees only manifests (`SynopsisSource`), and `ArchitectureTest` keeps operators and cursors out of it.
- Execution is in `broker.read`, `broker.cache`, `broker.topgroups` and `broker.table`.
- The static caches are one `TopGroupsHistory` per broker. `Coarsening.PARSED_KEYS` stays static: it memoizes a pure function.

## Options that were rejected, by reading

| Option | Why not |
|---|---|
| Plan everything before the result cache is asked | A hit needs only the base parts in the time range. Rollup matching and index estimates would be added to every cached dashboard. The planner therefore has two steps. |
| Put the final reads of a non-covering index into the plan | They depend on the hits, which takes a scan. The plan holds the probes, and `IndexReader` runs them. |
| A module of its own for execution | Its only caller is the broker, whose scans already shared `GroupQuery` and `ScanStream` with it. |

## What is still decided during execution

The top-N plan, the cache of a hot key, the index that brings a window's keys together, and the return to the base layout when an index has too many
hits. Each depends on what a scan or earlier queries found. EXPLAIN ANALYZE lists the projections that were really read.
