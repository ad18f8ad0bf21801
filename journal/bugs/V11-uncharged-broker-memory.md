# V11: computed tables, INSERT buffers and paused COPY clients exhausted a broker's heap

Found by a model. Each of these ended a broker: 32 concurrent reads of `information_schema.columns` with 250,000 columns (1 GiB heap), some
hundred open transactions with under 1 MiB of INSERT rows each, and about 45 COPY clients that paused 6 MiB into a row (512 MiB).

| Cause | Fix |
|---|---|
| A computed table was first a list of boxed rows. Only the finished batch was charged. | All sources, `system` tables included, are streams. `ComputedTable.readRows` charges every 256 rows. A statement's map of relations is charged too. |
| `BufferedLoad` kept rows between statements, and `SplitUploader` its message buffer. | The session's budget covers the rows, at twice the buffer's capacity, since collectors round large arrays up. The message buffer is dropped after each split. |
| `InputBlockReader` grew to 16 MiB under a fixed reservation of 2 MiB. | It charges each growth to the statement, in the text, CSV and binary formats. |
| Found by reading: the staged changes of a transaction, the definitions of temporary tables, and the file names of a load's inputs. | The session's budget covers them (`StagingMemory`, `BufferedLoad`). |

`UnpooledBudgetTest` lists each budget that belongs to no pool, with what bounds it instead. It cannot see an allocation that uses no budget.

Still uncharged: the one pending definition and the settings of a session, replies until their receiver has decoded them, and the deletion
vectors that a rewrite fetches for its sources. None is known to exhaust a heap.

## Not chosen

- Uploading the INSERT rows when memory is short. The cuts between inputs would then depend on other sessions, and a retry must repeat them.
- Pushing `table_name = …` into the source would spare most of the memory. It is an optimization, and an unfiltered read needs the charge anyway.

## Tests and cost

`BrokerMemoryTest.concurrentReadsOfALargeComputedTableEndNoNode`, `bufferedInsertRowsAreChargedUntilTheirTransactionEnds`,
`stagedAndTemporaryDefinitionsAreCharged` and `unfinishedCopyRowIsCharged` failed without the fix. Cases: `limits/computed_table_rows_exhaust_broker_heap`,
`limits/uncharged_insert_buffers_exhaust_broker_heap` and `limits/unfinished_copy_rows_exhaust_broker_heap`.

On a full broker, such statements fail with `53000`, and an idle session with buffered rows may be closed. A computed table is copied once more.
A transaction that leaves just under 1 MiB in each of many tables fails with `53200`: `transactionInsertsJustUnderOneMebibyteIntoManyTables` is an expected failure.
