# K20: a long join blocked the exchange of every other group

**Found by** a model, as a tester.

**Cause.** A storage node ran one fragment task per core and 256 MiB of heap, plus one, behind a FIFO semaphore. A broker sends a stage
that many tasks per node, so one join whose tasks ran for minutes held every permit. The CPU scheduler, which knows groups and attained
service, never saw the tasks that waited, and no timer covered the wait.

**Fix.** `FragmentQueue` has the earlier number of regular slots, which groups share by weight, and half as many preemptible ones.
docs/internals/exchange.md has the rules. A task reads only sealed outputs, so it can start again from nothing: preemption cancels the attempt and
frees its memory. For the same reason no task ever waits for another that needs a slot.

| Option | Verdict |
|---|---|
| A fair queue alone | Not enough: the first in the queue still waits for a task that runs for minutes. |
| Extra slots for each group, without preemption | Not built. Every user is a group, so either memory is unbounded, or a second long join takes the extra slots. |
| Suspend the long task | Not built. It keeps its hash tables, and the slots exist to bound those. |
| Preempt any slot | Not built. A dashboard could discard ten minutes of a join, again and again. |
| **Regular and preemptible slots** | Chosen. A statement that is alone runs as before, and regular slots guarantee progress. |

Service is time in a slot, not CPU time, since a task that waits for a hung disk blocks others just as well. Two rules bound the lost
work. Between equal weights an attempt runs for at least 1 s, which most tasks of 4 to 64 MiB do not need. A preempted task
stays out of the preemptible slots for twice all the time that it has lost. Neither constant was tuned by measurement.

Preemption exposed a second fault, found by reading. The first local reader of a scan's partial aggregates partitions them, under its
own cancellation, and a failure discarded the result for all readers. That now runs under the result's cancellation.

Nodes report a request's wait for a slot, or for its request's memory, with its periodic usage, so it shows for a running or timed-out
statement too. `queued_ms` gets each stage's longest wait. The sum would exceed the statement's duration, since tasks wait concurrently.

**Cost.** A node runs up to half as many tasks again while statements of very different ages meet. Their memory is charged to the same pool.

**Measurement.** Three storage nodes of 1 GiB, 3 million rows, all on four cores of a busy machine; one run each. A window query
of a group with weight 10,000 starts 8 s after another user's quadratic join.

| Build | Alone, s | Beside the join, s |
|---|---|---|
| b457c9a | 0.10 to 0.11 | 28.8; then 0.61, once a task of the join had ended |
| With this change | 0.12 to 0.26 | 0.37 and 0.32 |

**Tests.** `ExchangeTasksTest` fills both kinds of slots through real sockets, and checks that a short task ends first and that the
preempted one returns its rows. `FragmentQueueTest` has the rules, and a seeded simulation in which every task ends within the slot limit.

**Independent check,** by a model. Twelve clients in three groups ran joins, windows and groupings over 3 million rows on three storage nodes, five of them with
random timeouts. In 80 s, with 245 preemptions and 158 timeouts, all 276 answers equalled DuckDB's. A second run killed one node and paused another: 36 preemptions,
no error but timeouts, and 25 of 25 checked answers right. Afterwards no heap held a ticket of `FragmentQueue` or `AdmissionQueue`, and no spill file was open.

**Left.** A scan that feeds an exchange runs on one thread while another holds the node's extra scan threads; it does not wait. At the broker,
a statement with large state still waits for a permit while nine others of several groups hold theirs.
