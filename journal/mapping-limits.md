# Memory mappings

A process may have `vm.max_map_count` mappings, 65,530 by default. Two things grew without a bound.

## Runs

A load mapped one temporary file per input piece and projection, so 36,000 small input files used up the limit.

| Option | Verdict |
|---|---|
| Keep small runs on the heap | Memory would grow with the input. |
| Map a run only while it is fetched | Closing a shared arena needs a handshake with every thread, and each build fetches every run. |
| Copy small runs into shared files | Needs a size threshold, and runs just above it still exhaust the limit. |
| Append runs to a few files, and map ahead of their end | Chosen. Each mapping doubles its file, up to 1 GiB at a time, and nothing is copied. |

A load of 36,000 one-row COPY statements into a table with one index and four rollups, on three storage nodes, peaked
at 519 mappings in a node, the JVM's own included.

## Open segments

The cache of 30,000 open segments closed evicted ones on the common pool. Closing is the slower operation, so the
backlog grew until `mmap` failed. The threads that open segments now close the evicted ones. Caffeine alone lets up
to 128 writes per core wait for eviction, so a reader also waits once the cache is a sixteenth over its size.

With 38,000 one-row segments on one node, three clients scanned all of them for 80 s: 35 correct answers, a median
of 6.0 s, and at most 32,447 mappings. That was before the second limit, on a shared machine with a load average
above 100. Such a scan is still slow, since most segments are opened again by each query.

A segment can be evicted while a scan uses it. That scan fails and the broker repeats it on another replica. It did
not happen in this run, which had only one replica up.
