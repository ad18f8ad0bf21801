# N53: read_sql_table and adbc_get_objects fail over ADBC

- **Found by:** a model, as a tester.
- **Symptom:** The driver's constraint query fails with 0A000.
- **Cause:** By reading: `DeferredCalls.requireAggregateOrder` allows one ORDER BY among the aggregates of a query.
- **Fix:** Each input row is copied once per order, and each aggregate reads one copy. The grouping keys are computed before the copy.
- **Failed attempt:** 10e5335 computed the keys after the copy, and was undone: a model, as a tester, showed that a volatile
  `GROUP BY` key then differed between the copies, which turned a refusal into a wrong answer.
- **Test:** Six queries in `grouping-sets.sql`, one of them with a volatile key, and `test_adbc_lists_columns_and_constraints`. They replace an expected failure.
- **Cost:** Such a query sorts as many copies of its input as it has orders.
- **Also fixed:** A model, as a tester, found that the `ORDER BY` of an aggregate failed for rows that its `FILTER` omits. The filter now guards such a key, unless it is volatile.
