# N52: a materialized view refuses sums of numeric(p,s) with p over 18

- **Found by:** a model, as a tester.
- **Symptom:** 0A000 for `sum`, `avg` and `stddev`.
- **Cause:** `AggregateStates.isStorable` is false for their states.
- **Fix:** Open, not attempted. By reading, it needs a new stored format: the sums of `ObjectSumAccumulator` are unbounded
  NUMERIC values, which no column can store. Splitting each value into 18-digit parts in `FixedPointGrouping` would avoid
  that for `sum` and `avg`, but queries share that rewrite, so each such sum would divide every value.
- **Test:** `OperandTypeTest.viewAcceptsWideNumericSum`, an expected failure.
