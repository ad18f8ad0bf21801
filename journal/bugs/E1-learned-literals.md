# E1: literals of learned rollups outlived an erasure

**Found by** a model, while it tested [erasure](../erasure.md).

**How it showed.** A frequent query had a subscriber's number as a pattern, bound or function argument, and the advisor made the expression part of a rollup. After `DELETE … WITH PURGE` was
`complete`, the number was still in the Raft log, snapshots and commit markers.

**Cause.** A learned definition is a catalog entry. The erasure drops the rollup, but cannot rewrite the history, and former holders keep their markers.

## The fix

No constant that could identify anyone enters a learned definition. `IdentifyingConstants` permits texts of two characters, numbers with three significant digits, powers of two, units and zones.

| Where | Rule |
|---|---|
| The broker's template | An expression with such a constant is divided into its operands, so `CASE WHEN d < 60 THEN 'short' ELSE 'long' END` needs the key `d < 60`. A test of a prefix stays, since only the prefix is stored. |
| The advisor | It never chooses such a key, and rejects any candidate with such a constant. That covers templates of old brokers, and keys taken from an old rollup. |
| After an upgrade | Automatic rollups with such a constant are dropped, so that new snapshots lack it. Pinned and banned ones stay until an erasure. |

## Not chosen

- **No constant at all.** It would end rollups by prefix, by numeric range and of `sum(bytes / 1024)`, whose constants say nothing about a person.
- **Compacting the history after an erasure.** Former holders and members that are down keep their copies, and recovery counts on them.
- **Definitions in files, or encrypted with a key that an erasure deletes.** Every broker needs them to plan, so the key would need its own replicated, erasable store.

**Test.** `ErasureTest.leavesNoLiteralOfALearnedQueryInTheCatalogHistory` replaces the expected failure, and now searches every file. Its set-up waited for a rollup with the literal,
and now waits until a learned rollup serves the query. `SelectorTest.frequentPredicateWithAnIdentifyingConstantIsNoKey` failed without the fix. `IdentifyingConstantsTest` has the boundary.
`LearningTest.onlyAdministratorsSeeLiteralsOfOtherQueries` uses a literal of two characters.

**Cost.** These are no longer learned unless their columns have few values: patterns that are no prefix, regular expressions, text bounds, bounds such as 1234 or a date on another column than the time column,
and functions with a text argument. A `CASE` with text labels takes one key for each condition, and is not learned with more than eight. The benchmark's `tableau_case_bins` now needs four boolean keys instead of one; the effect on its speed was not measured.

**Remaining.** What an earlier release has written stays in the history; `ErasureTest.leavesNoLiteralOfARollupOfAnEarlierReleaseInTheCatalogHistory` is an expected failure. A permitted constant stays too, even if an erased row had that value.
