# W12 and J3: pruning kept or dropped rows whose predicate overflows

**Found by** a model, as a tester. For an integer of 400,000,000, `(bytes * 8)::bigint > 1000000000000` was true with
pruning and `22003` without. J3 is the documented form: `n + 1 > 0` was true for the largest integer.

**Cause.** [Inversion](../filter-inversion.md) took an operand that overflows to be beyond every bound, one step at a time.

**Fix.** `MonotonicFunction.findOverflowingInputs` searches for the operands that raise an error. A test with domain D
and overflowing rows O becomes `(D or O) and (not O or test)`, so those rows reach the evaluator, and synopses remove
the second conjunct everywhere else. The whole test is evaluated, since a `CASE` may guard the call. For the time
column the catalog's bounds decide in advance, so that rollups and caches still see a plain range.

The search also took a cancellation or a memory error for an overflow, and missed a floating-point underflow beside 0.
It now rethrows the former, and does not invert a function with the latter. Both were found by reading.

**Tests.** `FilterTranslatorTest.overflowRaisesTheErrorOfTheEvaluator` and `timeOverflowRaisesTheErrorOfTheEvaluator`.
Only the case `inverted_filter_misplaces_overflowing_rows` was seen to fail without the fix. It passes now.

**Cost.** Up to two more searches per function that can overflow. An index on a column that is wrapped in one is also
probed for the overflowing range, or not used. Not measured.
