# Broker memory and cancellation

## The problem

At f259730 only hash tables, sort buffers and collected rows were charged, and batches were bounded in
rows. On 1 GB heaps, all seven tests of the first `BrokerMemoryTest` failed, and `OverloadSoakTest` ended
a node with `OutOfMemoryError` within 26 s.

| Symptom | Cause |
|---|---|
| A CASE of 1,500 branches ended the storage nodes | Each constant kept a filled array as long as the longest batch, and each branch an index array of that length |
| 15 stalled readers of 250 columns ended the broker; COPY of 1,600 columns got 53200 | A page of rows held at least a whole chunk: 65,536 rows × 250 × 8 bytes is 131 MB. The broker released its charge on arrival. |
| `length(upper(repeat(label, 3000)))` got 54000 | The 64 MiB limit applied to a batch, whose size the user does not control |
| Idle sorted results made new queries fail | Whoever asked next lost, and only a statement's own thread could release memory |
| 53000 for a query over its own limit | An operator's budget took its parent, the query, for a shared pool |

## Decisions

**Pages end within a chunk.** A reply names the first row that it left out, and the broker asks for the
rest like any other unfinished task, on any replica. Not built: holding the whole chunk on the storage
node and fetching it in pieces, which moves the 131 MB per client there.

**The evaluator retries with fewer rows.** A kernel that would hold over 8 MiB throws, and the root of the
expression quarters its slice. Not built: predicting sizes per function, which every new function
would have to get right; and slicing by node count, which would run a large CASE on 70 rows at a time.
Filled constants are weakly referenced instead, so they cost a refill per garbage collection.

**Kernels charge through a scoped value.** Passing a budget would change every kernel's signature. The
first 512 KiB of a thread are free and charges move in steps of that size, so ordinary batches never take
the pool's lock.

**A full pool revokes.** Idle holders of at least 1 MiB go first if together they cover the shortage;
otherwise the largest, which may be the requester. A holder that releases nothing for a second is passed
over. `MemoryHolder.revokeMemory` names the shortage, so that spilling can later release only that.
Weighting idle holders by a factor was rejected on paper: nine idle results of 55 MB would still defeat
a new query of 250 MB.

**A canceled result is released by another thread**, under the lock that the statement holds during each
step, because its own thread may be blocked in a socket write. The batch being written stays reachable
from that thread, so it is cut to 4 MiB and charged to the session, which revocation closes.

**Prepared statements hold their syntax trees softly.** Charging them would make pooled connections the
largest idle holders.

**Caches shrank** from a quarter and a sixth of the heap to a sixth and an eighth. With the pool's half,
they had added up to 92%.

## Wrong guesses

- Charging each plan node until the statement's end made a correlated subquery, which is bound again for
  each outer row, grow without bound. Each call now has its own budget.
- Counting a text vector's whole buffer refused a COALESCE of 20,000 operands that all shared one.
- COPY reads its input on a low-priority thread, which did not inherit the statement's cancellation.
- The first test of a disconnect during constant folding passed at f259730: its 40,000 square roots
  took under a second. It now folds LIKE patterns.
- Resumed chunks were counted again, so `chunks_read` was 76 of 16.

## Measurements

One shared 32-core machine at load averages of 35 to 380, so times are rough.

- 43 statements of `LargeStatements` at their largest size with a 2.5 s timeout: the latest ended 0.52 s
  after it, including the transfer and parsing of 1.5 MB of SQL.
- 30 clients sending the same statement at once, for 44 statements at three sizes and four more at
  two, on 1 GB heaps: no node exited. The last client ended up to 4.6 s after its timeout in these runs, with
  30 busy threads and a collector sized for two cores.
- `OverloadSoakTest` passed runs of 60, 90 and 300 s. Its slowest short queries took 3 to 7 s. The likely cause,
  not confirmed, is that a storage node's slice is at least one chunk, however slow its expression.

CPU ms of three alternating runs after three warm-ups; one storage node, a million rows of 41 columns in
memory, result cache off. The new build includes other changes, such as the charging of requests.

| Work | f259730: broker; storage | New: broker; storage |
|---|---|---|
| COPY TO of the table | 1,700 to 1,900; 870 to 950 | 2,000 to 2,060; 1,750 to 2,050 |
| 60 aggregates of a CASE and a concatenation | 500 to 670; 3,340 to 3,820 | 560 to 650; 3,720 to 4,010 |
| 1,500 lookups | 1,920 to 2,910; 910 to 1,070 | 2,780 to 3,400; 1,080 to 1,310 |

The export now takes five requests per chunk, each of which prepares its columns again. In a profile of
its third to fifth runs, the JIT compiler still took most of the storage node's CPU, so the steady cost is
unknown. Larger pages for a client that keeps up are the next thing to try. [regressions.md](regressions.md) has
the later measurement.
