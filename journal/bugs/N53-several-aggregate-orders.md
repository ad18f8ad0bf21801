# N53: read_sql_table and adbc_get_objects fail over ADBC

- **Found by:** a model, as a tester.
- **Symptom:** The driver's constraint query fails with 0A000.
- **Cause:** By reading: `DeferredCalls.requireAggregateOrder` allows one ORDER BY among the aggregates of a query.
- **Fix:** Open, not attempted. It needs a sort per aggregate.
- **Test:** `OperandTypeTest.aggregatesAcceptDifferentOrders`, an expected failure.
