# N53: read_sql_table and adbc_get_objects fail over ADBC

- **Found by:** a model, as a tester.
- **Symptom:** The driver's constraint query failed with 0A000.
- **Cause:** Ordered aggregates share one sort of their input, so `DeferredCalls` allowed one ORDER BY among them.
- **Fix:** With several orders, each input row is copied once per order before that sort. The keys of an order are NULL
  in the other copies, and each aggregate gets a filter for its own copy. No operator, message or stored format changes.
- **Test:** `OperandTypeTest.aggregatesAcceptDifferentOrders`, an expected failure before the fix. Added with the fix:
  four queries of grouping-sets.sql, compared with PostgreSQL, and `adbc_get_objects` in test_drivers.py.
  `pandas.read_sql_table` itself was not run.
- **Cost:** A query with n orders sorts n times its rows. Other queries keep their plans.
