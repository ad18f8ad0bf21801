# N300: unsent shuffle responses exhaust a storage node's heap

During a backfill by 300 concurrent loaders on [300 storage nodes](../time-budget.md), one node ran out of its 3.2 GB heap while it encoded a
`write.fetch` response, and exited. No row was lost.

A fetch reserved memory only while it copied its slices. The slices and their encoded message then stayed, uncharged, until the socket took them. Each of 300
nodes runs three builds, and each build fetches from every source at once, so a source with a slow link could hold 900 responses of 1 to 8 MB, twice each.
This cause comes from the stack trace and the code; there was no heap dump.

A fetch now waits for room in a `ResponseWindow` of a tenth of the heap, and keeps it until the response has left or the call has failed. Responses of queries were
already charged to their tasks. `ResponseWindowTest` pauses a real connection. No test exhausts a node's heap, and the backfill was not repeated at that width.
