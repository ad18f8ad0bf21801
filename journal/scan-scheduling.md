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

## Preemption

A slice ended only between chunks, and one chunk of a slow expression can take seconds. Merges, fragments and everything
on a broker were not scheduled at all. Rewriting them as resumable tasks was not an option, but they all call
`Cancellation.checkCurrent` every few milliseconds. That is now the preemption point: a thread that has run for a 4 ms tick
parks there until its next turn.

The sampling thread also takes the core from any thread that is not runnable. So no wait needs a hook, whether for
memory, a peer or a lock, and a thread that is preempted while it holds a lock cannot deadlock. The exception for overdue
slices stays, but only for threads that reach no check for 100 ms, such as those in a page fault or a socket read.

Service is still wall time while a thread holds a core. Reading the thread's CPU clock costs a system call per slice. On an
oversubscribed machine the costs that nodes report are therefore too high.

With 30 clients sending each of 48 huge statements at once to a broker with a 1 GB heap and two processors
(`-Dcancellation.clientCount=30`, one run at load average 30 to 65), the last client ended within a second of its 300 ms
timeout for 46 statements, after 1.05 s for one, and after 2.8 s for `translate` of million-character strings. Before
preemption the worst was 4.6 s, in other runs.

## Statement sizes

Least attained service per request had two faults. A statement of hundreds of short tasks never looked long, and equal long scans all
advanced together, so under overload all held memory and all were late. A request now carries its statement's used and expected CPU time per node.
The run queue has five levels of that size, and each level runs its statements to completion, smallest first. admission.md has the measurements.

Eight levels failed a test of workload groups: weights apply within a level, so a heavy group's statement lost its share once it sank below the
others. All long statements therefore share the last level.

Loads and builds run outside the scheduler at a low kernel priority, which gives them a tenth of a contended core. While they are runnable, long statements now
leave them up to a quarter of the cores. Short ones still take every core, and the kernel preempts the builds for them.
