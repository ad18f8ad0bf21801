# N53: read_sql_table and adbc_get_objects fail over ADBC

- **Found by:** a model, as a tester.
- **Symptom:** The driver's constraint query fails with 0A000.
- **Cause:** By reading: `DeferredCalls.requireAggregateOrder` allows one ORDER BY among the aggregates of a query.
- **Fix:** Open. 10e5335 copied each row once per order, and was undone: a model, as a tester, showed that a volatile
  `GROUP BY` key was then evaluated per copy, which turned a refusal into a wrong answer. Such keys must be computed before the copy.
- **Test:** `OperandTypeTest.aggregatesAcceptDifferentOrders`, an expected failure.
