# K21: sending a join table kept a broker from reading its sockets

**Found by** a model, as a tester.

**Cause.** `FrameWriter` sent each 128 KiB fragment as a new task of the event loop, and assumed that the loop reads in between. Netty 4.2.21
does not. `SingleThreadIoEventLoop.run` polls once and then calls `runAllTasks` with a quantum of 1 s, which also runs the tasks that
tasks add, and looks at the clock after every 64th. While the sockets drained, replies to catalog reads and scans stayed unread. Frames of up to
256 KiB, such as one key list for each of 300 nodes, were encrypted in one burst too.

**Fix.** `runAllTasks` takes due scheduled tasks only when it begins, so a task that is scheduled with no delay runs after the next poll.
`WriteScheduler` uses one such task per loop. It writes fragments, and frames of over 16 KiB, for 2 ms, one per connection in turn.
It flushes below `FlushConsolidationHandler`, which would otherwise move the encryption out of the slice. Servers use the same writer.

| Option | Verdict |
|---|---|
| Lower Netty's quantum | Not enough: the property's minimum is 100 ms, and 64 fragments pass between two looks at the clock. |
| Schedule each connection's next fragment | Not built. One iteration would still encrypt a fragment for each of hundreds of nodes. |
| Send join tables on the bulk connections | Not built. It moves the stall to the loops that receive large results. |
| **Time slices per loop** | Chosen. The delay depends on neither the node count nor the cipher's speed, beyond one frame. |

**Test.** `FrameWriterTest` has the peer send a byte during the first flush, and counts the flushes before the loop reads it. Without the fix
that was all of them: 39, 120 and 40, for one long payload, 40 large ones and 40 of 200 KB.

**Measurement.** A broker without C2 sends a table of 40 MB to four storage nodes, twice, while another user sends 50 short queries a second.
All processes shared four cores of a busy machine; one run each.

| Build | Catalog read, maximum | Reads over 1 s | Short queries, p50 and p99 |
|---|---|---|---|
| b457c9a | 2,168 ms | 168 of 975 | 638 and 7,056 ms, and 297 unanswered at the end |
| With this change | 73 ms | 0 of 1,005 | 22 and 188 ms |

With twelve nodes on those four cores and a load average over 100, no catalog read took over 931 ms, but the short p99 was 23 s and one join took
61 s. The cause of that p99 was not examined. On b457c9a that run ended with a memory error of the join, so it has no comparison.
