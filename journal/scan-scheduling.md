# Scheduling scans on a storage node

A lookup needs about a millisecond of a node and a quarter scan seconds, and a request's chunk count does not tell them apart: an identifier lookup names thousands of chunks that membership filters then remove.

## Least attained service

The scheduler therefore estimates nothing. It runs 1 ms slices and always picks the request that has had the least wall time. Slices cannot help while every thread waits for the disk, so requests with over 5 ms of service are held to one thread per core and newer ones get spare threads. No alternative was built.

Tower searches from one client, on one storage node with a 4-core scheduler and 71 million cached rows, caches off, in alternating 5 s runs:

| Meanwhile | p50 ms | p99 ms |
|---|---|---|
| Nothing | 5.2, 5.2 | 25.6, 30.1 |
| Four clients repeating full scans | 6.4, 5.8 | 33.3, 25.6 |

The machine was shared (load average 80), which probably sets the p99. The process was not pinned to four cores, so this shows that searches do not queue in the scheduler, not how they compete for a CPU.

## Parallelism on demand

Each extra thread costs a hash table and a merge, and CPU per query is the figure that counts. A request starts on one thread and adds another after a slice only if its measured rate leaves over 20 ms for each and a core is idle. The threshold was chosen, not tuned.
