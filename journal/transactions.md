# INSERT, CREATE TABLE AS and transactions of several changes

## Problem

The only writes were COPY and the removal of a load, and a transaction could hold one of them. Analysts could not
save a cohort. pandas and dbt send DDL and rows in one transaction, and JDBC sends one INSERT per row.
An earlier implementation was removed in fce70aa; this one starts from it, without DELETE and UPDATE.

## Transactions

| Option | Verdict |
|---|---|
| Commit into a hidden table and rename it at COMMIT | Works only for new tables. TRUNCATE and INSERT would not be atomic. |
| A record per kind of pending change, each with its own read-your-writes logic | Every pair of kinds is a case of its own. |
| **Apply the uncommitted commands to the broker's copy of the state** | Chosen. Applying a command is already pure and deterministic on brokers. |

`SessionCatalog` has the interface of the catalog client, so loads, backfills and DROP LOAD run inside a transaction
unchanged. COMMIT sends the same commands as one entry. It has no case per statement:

- It applies a definition once on trial, and reserves as many IDs as that took. Files name tables and indexes by ID.
- It compares the states before and after. Each table that changed gets a precondition on its epoch, since a
  concurrent ADD COLUMN would take the ID of ours. A table that lost a column or vanished also gets one on later loads.
- TRUNCATE carries its snapshot's load version itself. The removed code checked only beside other changes, so a lone
  TRUNCATE could discard a concurrent load.

A lone load adapts to a concurrent CREATE INDEX by building the new index; a staged one cannot. So a change stays
*pending* until something needs its effect, and a transaction of one change takes the old path. The removed code
staged the pending loads at every query. Now a checking pass finds the tables that the query reads.

PostgreSQL runs a request of several statements as one transaction, while the last release committed each DDL
statement at once. `DROP TABLE; CREATE TABLE; INSERT` needs PostgreSQL's rule. Applying it to every statement was wrong:
`GracePeriodTest` runs `DROP INDEX; CREATE INDEX` beside removals of loads, and got `40001`. Hence `DefinitionKind`.

A range overwrite is refused as a step, because its history identifies it by a load version, which steps share.

## Temporary tables

Their commands are never submitted, and their files belong to writes that stay open, so orphan collection removes
them when a broker dies. The removed code replayed every command after each commit of the cluster. Now COMMIT keeps
only the resulting tables, so TRUNCATE frees its files at once. The price is no compaction and no repair.

## Rows

Small results are encoded as binary COPY of their stored representation. They thus get the digest, the spool and the
failover of any load. For a large result, the last stage leaves its outputs on the storage nodes, and each node sorts
slices of its own. These runs have no spool. A loss during the statement repeats the lost outputs and all sorts; a
later one fails the transaction. Their order is arbitrary, so the digest is random, and a retry is always `23505`.

`sum(bigint)` has the type `numeric` without a scale, which no column can store. Choosing a scale such as 16 would
round silently, and refusing every sum would refuse most reports. `NumericScales` bounds the scale from the plan.
Quotients and averages have no bound, and were at first refused. Measuring them with a second run of the query is
wrong if it has ties or `random()`, so the broker spills the one result and creates the table after its last row.

The differential test found that an INSERT without rows left a load without an input, which failed at its commit.

## What a tester (a model) found

| Fault | Repair | Rejected |
|---|---|---|
| `INSERT INTO archive TABLE queue; TRUNCATE queue` lost 19 of 59 concurrently inserted rows, since TRUNCATE checked only its own snapshot. | A step that discards a copied table checks the load version of the first copy. | Telling users to pause their loads. `LOCK TABLE`, PostgreSQL's remedy, is refused. |
| Two such moves both committed, and doubled the rows. PostgreSQL reports a deadlock. The first repair missed this. | The step also checks the row count. With no later load, an equal count means equal rows. | Raising the epoch at TRUNCATE, which would fail every staged load of the table. |
| After a broker was paused for 25 s, its temporary tables were dropped with `40001`. The retry of `TRUNCATE t` emptied the permanent table that `t` had hidden. | The session ends. | An error until `DISCARD TEMP`, which leaves a broken connection in a pool. |

`TransactionClient` of the fault tests runs these moves, and reported the first fault in a 25 s run without any fault.

## Measurements

Three storage nodes, three replicas, three catalog members and one broker shared four cores of a busy machine, with a
warm page cache and result caches off. The source had 10 million rows of six columns, with skewed towers.
`skipline.distribution = never` sends the rows through the broker. The modes alternated; times are those of the client.

| CREATE TABLE AS | Default | Through the broker | Broker CPU, default and through it |
|---|---|---|---|
| 1 million filtered rows, two runs | 0.96, 0.99 s | 1.03, 1.27 s | 16 and 157 ms |
| 1 million groups, which fit the broker in both modes | 0.92, 1.00, 1.88 s | 0.93, 1.01, 1.30 s | 359 and 341 ms |
| All 10 million rows | 2.85, 3.12, 3.51 s | 6.39, 7.20, 7.85 s | 16 and 1,342 ms |
| 4 million groups, one run | 3.7 s | | 86 ms |
| A join with 10 million rows, one run | 2.6 s | | 89 ms |

10,000 single-row INSERTs in autocommit took 557 s, or 36 to 76 ms each, while builds and tests shared the cores and
the disk. Samples after every 2,000 found 16 to 44 parts. The same rows as one `executemany` in a transaction took 0.38 s.
Medians of 300 alternating queries:

| Table | Parts | Bytes | GROUP BY | Filter on one ID |
|---|---|---|---|---|
| Single-row INSERTs, just after the last | 18 | 50,026 | 2.32 ms | 1.54 ms |
| One load, at the same time | 1 | 29,765 | 2.27 ms | 1.47 ms |
| Single-row INSERTs, 15 s later | 1 | 42,365 | 1.66 ms | 1.30 ms |
| One load, at the same time | 1 | 29,765 | 1.66 ms | 1.28 ms |

The 10,000 load records stay in the catalog.

A single-row INSERT took 20 to 24 ms once the JVMs were warm and its four cores ran nothing else (four storage nodes, six
medians of 100), and 49 ms on a busier machine with newly started JVMs. It waits for two catalog entries in sequence, one that begins the write and
one that commits it. Each takes about 5 ms, as an `ALTER USER` did, although an fsync took 0.06 ms. The other 10 ms, which
include sorting, building and replicating the part, were not profiled.
