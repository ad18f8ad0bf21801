# N93: different grouping keys merged when their values were equal

Found by a model, as a tester. `ROLLUP (date_trunc($1, t), date_trunc($2, t))` with equal parameters lost the NULLs of its subtotals.

- **Cause.** Keys are compared after parameters and subqueries have become constants.
- **Fix.** Differently written keys that merge are refused, unless they are in the same sets or are a plain column. Answering needs keys that are matched by syntax.
- **Test.** `SubqueryGroupKeyTest.refusesDifferentKeysWithEqualValues`. Only the tester's script was seen to fail without the fix.
- **Cost.** Two spellings of one expression in different sets are refused too.
- **Open, not attempted.** An output that is no key, but equals one in this way, is NULL in the subtotals
  (`outputWithValueOfKeyIsNotNullInSubtotals`, an expected failure).
