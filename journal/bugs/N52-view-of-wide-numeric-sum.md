# N52: a materialized view refuses sums of numeric(p,s) with p over 18

- **Found by:** a model, as a tester.
- **Symptom:** 0A000 for `sum`, `avg` and `stddev`.
- **Cause:** `AggregateStates.isStorable` is false for their states.
- **Fix:** Open, not attempted. It needs a stored form of these states.
- **Test:** `OperandTypeTest.viewAcceptsWideNumericSum`, an expected failure.
