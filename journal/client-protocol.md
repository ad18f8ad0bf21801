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

A million rows of 40 columns first cost the broker about 80 ns per value. Half was text formatting, mostly of
integers, and a fifth was walking 40 column arrays row by row; the socket took 5%. `skipline sql` was slowest,
because every value became a string, and in a table went through a regular expression.

- The broker now formats a cache-sized block column by column, in one loop per type, and assembles rows from that
  text (48b9b94).
- `skipline sql` prints the bytes that it receives (48b9b94 for CSV, 7c5ce44 for tables and JSON).

Commit 681ed83 against b4df2e5, alternately, by the method in [The measurements](measurements-one-machine.md#export). The
middle column is a separate series of three runs with the old client and the new broker.

| Seconds | Before | Broker's change alone | Both | Broker CPU s, before and after |
|---|---|---|---|---|
| `COPY TO`, psql | 4.4, 4.1, 4.5 | | 2.2, 2.4, 1.7 | 4.1–4.9; 1.4–2.2 |
| HTTP | 5.2, 6.4, 5.3 | | 3.2, 2.3, 2.8 | 5.4–6.6; 2.0–2.8 |
| pgjdbc | 5.4, 5.8, 6.3 | | 4.1, 3.8, 4.0 | 3.5–4.5; 1.7 |
| pgbench | 5.2, 5.7, 4.8 | | 4.9, 6.3, 4.0 | 3.1–3.4; 1.5–4.1 |
| psycopg | 6.1, 5.4, 7.0 | | 5.3, 5.8, 4.9 | 3.8–5.2; 1.6–1.7 |
| `skipline sql`, CSV | 7.7, 8.6, 7.9 | 7.9, 8.1, 7.0 | 4.5, 4.5, 4.7 | 3.1–4.2; 1.7–1.8 |
| `skipline sql`, JSON | 8.1, 9.1, 8.9 | 7.9, 7.3, 7.1 | 5.8, 5.3, 5.6 | 3.6–4.2; 1.6–1.9 |
| `skipline sql`, table | 9.8, 11.5, 12.1 | 10.7, 9.6, 9.9 | 5.8, 5.4, 5.7 | 3.2–4.0; 1.6–1.8 |

pgbench was the first to ask each broker for DataRow messages, so its runs include compilation. With a warm broker
it took 4.1, 4.0 and 4.2 s.

Every driver is now limited by its own CPU. pgjdbc takes 60% of the samples of `skipline sql --format csv`, which
is about as fast as pgbench, a client that discards the values. Formatting on several threads would shorten a
`COPY` but save no CPU, and was not tried.

## Checking against PostgreSQL

1,200 random sequences of Parse, Bind, Describe, Execute, Close, Sync and Query were sent to Skipline
and to PostgreSQL 15, and the replies compared. That found two faults, now in `ProtocolTest`:
`DEALLOCATE ALL` dropped the unnamed statement, and re-executing a finished portal gave the wrong
SQLSTATE. Commits e7cc572 and 3dc87b4 later corrected the lifetime of portals and two error
cases. A redundant BEGIN, COMMIT or ROLLBACK still gives no warning. The
[library audit](library-audit.md#postgresql-protocol) lists the other differences that remain.
