# N233: two statements that PostgreSQL accepts are refused

**Found by** a model, as a tester of the fixes of N50 and W20. Both are fixed.

- 20 nested `nullif(…, 'a')` around `coalesce(c, t)` fail with 54001 or the memory limit. The fix of N50 expands each to a `CASE` with two copies of its operand. An operand of over 2,000 nodes is now evaluated once, on the broker. `StringTypeDifferentialTest` nests 30 calls.
- `x / 2.0 = $1 OR x = $1` with an untyped `1.5` fails with 22P02 if the statement binds only with its values. Inference coerced the value again at its second use. A later use now has the type that the first one decided. `SessionSemanticsTest.laterUseOfAParameterHasTheTypeOfTheFirstIfInferenceFails` failed without the fix.
