# Serving PostgreSQL clients

A broker must hold 2,200 mostly idle connections, add almost nothing to a cached query, and stream
exports without buffering them.

## A thread per connection

Sessions block on catalog reads and scans, so an event loop would hand every statement to a worker
and back. With a blocking socket, the thread that reads a query plans it and writes its rows, and a
full TCP window is the backpressure. An event loop version was not built.

Virtual threads were: commit aeec2cb adds the switch and 7ac5035 removes it. Three rounds at 400
queries/s with 2,200 connections, by the method in [jvm-flags.md](jvm-flags.md#collector-and-heap):

| Session threads | CPU of all nodes, ms per query | p99 of short queries, ms |
|---|---|---|
| Platform | 10.31, 10.00, 8.97 | 166, 94, 64 |
| Virtual | 10.00, 10.26, 8.58 | 181, 121, 67 |

The guess was that scanning 2,200 stacks lengthens collector pauses. The longest pauses were alike
(101 to 144 ms against 77 to 186 ms). Platform threads stay, because the kernel preempts a session
that merges a large result and the virtual thread scheduler does not.

Blocking I/O has two blind spots, which one monitor thread covers every 250 ms:

- A thread that runs a statement cannot see its client disconnect. The monitor reads ahead on the
  socket of any request older than 250 ms and keeps the bytes for the session.
- A thread that waits for its client holds a snapshot, memory or a load slot. `--stall-timeout` ends
  it. The first version missed a finished COPY whose transaction is never committed.

## Cost per statement

Replies collect in one buffer until ReadyForQuery, so a small result is one write. Drivers send
Describe just before Execute; the reply to it is deferred and taken from the execution, so a statement
is bound once.

`pgbench -n -c 1 -t 5000 -M MODE`, one run each, 11.5 million rows of 40 columns, three storage nodes
and replicas, at load average 75 on 32 cores. CPU is in ms per statement and includes idle work.

| Statement | Mode | Latency, ms | Broker CPU | Catalog CPU |
|---|---|---|---|---|
| `SELECT 1` | simple | 0.57 | 0.28 | 0.31 |
| | extended | 0.65 | 0.32 | 0.30 |
| | prepared | 0.46 | 0.25 | 0.25 |
| A cached aggregate of one tower and day | simple | 0.70 | 0.41 | 0.33 |
| | extended | 0.89 | 0.51 | 0.41 |
| | prepared | 0.69 | 0.38 | 0.33 |

In a profile of the last row, the client socket's read and write took 9% of the broker's CPU and the
rest of the protocol about 2%. The linearizable catalog read took 16% on the session thread and most of
the 31% on the RPC threads. Concurrent statements share that read, so it matters only to a lone client.
Binding and optimizing took 13%, too little to justify a plan cache and its invalidation.

## Export

A million rows of 40 columns (260 MB as CSV), at load average 90 to 115, three runs each:

| Path | Broker CPU, s | Elapsed, s |
|---|---|---|
| `SELECT`, text format, read by pgbench | 3.3, 3.6, 3.0 | 8.2, 9.3, 6.1 |
| `COPY … TO STDOUT CSV`, psql | 4.5, 4.2, 4.2 | 6.2, 5.6, 5.5 |
| HTTP JSON, curl | 4.7, 4.4, 4.3 | 6.1, 5.7, 5.9 |
| `skipline sql --format csv` | 3.5, 3.4, 3.1 | 12.5, 19.8, 11.1 |

That is about 80 ns per value, on one thread. Half is text formatting, mostly of integers, and a fifth
is walking 40 column arrays row by row; the socket takes 5%. Only floating-point values and unconstrained
numerics allocate. Formatting batches on several threads would shorten one export but save no CPU, and
was not tried. `skipline sql` is slowest because pgjdbc creates a string per value and the client and
broker take turns on each batch of 10,000 rows; it also accepts `COPY … TO STDOUT`.

## Checking against PostgreSQL

1,200 random sequences of Parse, Bind, Describe, Execute, Close, Sync and Query were sent to Skipline
and to PostgreSQL 15, and the replies compared. That found two faults, now in `ProtocolTest`:
`DEALLOCATE ALL` dropped the unnamed statement, and re-executing a finished portal gave the wrong
SQLSTATE. Commits e7cc572 and 3dc87b4 later corrected the lifetime of portals and two error
cases. A redundant BEGIN, COMMIT or ROLLBACK still gives no warning. The
[library audit](library-audit.md#postgresql-protocol) lists the other differences that remain.
