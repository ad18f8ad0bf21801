# Transactions, DELETE and erasure

## Problem

The only writes were COPY and the removal of a load, and a transaction could hold one of them. pandas and dbt
send DDL and rows in one transaction, JDBC sends one INSERT per row, and a telecom must erase subscribers.

## Transactions

| Option | Verdict |
|---|---|
| Commit each statement into a hidden table and rename it at COMMIT | Works only for new tables. DELETE and INSERT on an existing one would not be atomic. |
| A record per kind of pending change, each with its own read-your-writes logic | Every pair of kinds is a case of its own. |
| **Apply the uncommitted catalog commands to the broker's copy of the state** | Chosen. Applying a command is already pure and deterministic on brokers. |

`SessionCatalog` has the interface of the catalog client, so loads, backfills and DROP LOAD run inside a
transaction unchanged. COMMIT sends the same commands as one entry. Their preconditions are the conflict
detection. Two things had to change:

- IDs. A table or index created in the copy would get another ID in the real state, and its parts would
  name the wrong one. The ID is reserved first.
- Adaptation. A lone load adapts to a concurrent CREATE INDEX by building the new index and committing again; a
  staged one cannot. So the latest change stays *pending*, and a transaction of one change takes the old path.

A repeated load ID reports success and adds nothing. After a DELETE in the same transaction that would have
removed the rows and not put them back, so there it is an error.

Temporary tables are commands that are never submitted. Their files belong to open writes, so the existing
orphan collection removes them when a broker dies. The price: no compaction, no repair, and every command is
applied again after each commit of the cluster, hence the limit of 1,000.

INSERT encodes rows as binary COPY of their stored representation and appends them to the transaction's load.
A statement costs a linearizable catalog read, so only the first INSERT of a batch makes one. psycopg's
`executemany` of 20,000 rows took 1.7 s and made one load (one run, machine busy).

## DELETE

The plan was deletion vectors with a batched purge. **They are not built.** Each of these would have to honour
a vector: synopsis aggregates, chunk-level shortcuts, covering indexes, top-N bounds, join table caches,
sampling, retention of stray parts and load isolation. A covering index also needs its own vector, found by
matching values, and a rollup cannot subtract. Rewriting changes no reader, so it came first.

| Question | Choice | Rejected |
|---|---|---|
| Unit of the rewrite | The segment. Untouched segments move to a new part, whose manifest is cut from the old one, so no erased value stays in a synopsis. | The part: up to an hour of rows for one match. |
| Indexes | Derived again from the new base parts, for the days and loads that lose rows. | Filtering index segments: the predicate may name columns that the index lacks, and a (day, load) pair must be in one part. |
| Subqueries and joins | Rows have no ID. A query finds the matches, and storage nodes delete by a hash of the columns that those conjuncts name. The two row counts must agree, which turns a collision or an ambiguous join into an error. | Streaming the surviving rows through the broker. |
| Races | A table lock in the catalog, taken before the snapshot. The catalog refuses a compaction of locked days. | Retrying: a DELETE inside a block cannot be repeated at COMMIT, and would lose to any merge. |

A part may name loads whose rows are in its siblings. Once DELETE can empty a load, a later DROP LOAD would plan
a part without rows and fail its precondition for ever. DELETE therefore reads the exact load numbers of the
parts that share a load with the deleted rows.

The first version of the differential test gave inserted rows negative IDs, which broke a query template's
guard against division by zero on PostgreSQL. That was the test's fault.

## Erasure

Tombstones alone do not prove that a file is gone: a rewrite that lost the race leaves orphans, and a node may keep
a tombstoned copy. The leader therefore compares each node's inventory with the catalog. Caches are cleared after
that, because tombstones wait for the queries that could fill them again.

To redact only the log lines with an erased value, every broker would need the values, and the catalog would have to
keep them for brokers that are down; the hash of a phone number is as good as the number. All literals are
redacted instead, which costs the log its detail. For the same reason all removals of the table are purged: a
subquery sees only live rows.

## Measurements

One run each, on one busy 32-core machine, from a warm page cache, with learning off. The table had five columns,
3 million rows a day, 300,000 uniformly drawn subscribers, an index on them and one rollup. Four clients compared
four queries with the answers before and after the DELETE throughout; result caches were on.

| | 30M rows, 3 nodes, 3 replicas | 102M rows, 1 node (4 threads), 1 replica |
|---|---|---|
| Rows of 1,000 subscribers | 100,109 | 339,162 |
| Segments rewritten | all 70 | all 170 |
| Bytes written per replica, of those stored | 366 of 367 MB | 1,246 of 1,249 MB |
| Statement | 11.9 s | 23.2 s |
| From COMMIT to `complete` | 5.6 s | 5.6 s |
| Answers: old, new, wrong, failed | 1,144, 576, 0, 0 | 2,589, 643, 0, 0 |
| Erased values in the decoded segments, before and after | 600,654, 0 | 678,324, 0 |
| One subscriber within six hours | 20 MB, 1.8 s | 24 MB, 1.3 s |

Half of the last row is the day's index. One subscriber over all days rewrote 97% of the smaller table, whose
days have only three segments.

Production has 1.9 billion rows a day, or 760 billion in 13 months. 1,000 subscribers are in nearly every segment
there too, so one statement would write the whole table again and need twice its disk. That does not work. What works
today is a statement per day of data, in a monthly batch, which costs a reload of the table and hides nothing until
each day's turn. Hiding rows at once needs the deletion vectors. `RowMatcher` already returns them, and the catalog
already lets a new part share the segments of an old one; what is missing is storing them and the read path.

## Changing a type

Integer widths, numeric precisions, text lengths and real to double share a representation, so only the schema
changes. Any other type takes a new column ID and a rewrite in one transaction. A load that began before it would
lose its values in that column, and is refused. So is the change itself while the table has removals, which would
come back as NULL.
