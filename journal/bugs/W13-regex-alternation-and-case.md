# W13: an alternation confused letter case

**Found by** a model, as a tester: `'yes' ~ '^(Y|[Yy]es)$'` was false.

**Cause.** RE2/J factored common prefixes out of an alternation without regard to case folding.

**Fix.** The [regular expression engine](../regular-expressions.md) that replaced RE2/J builds its automaton from sets of
code points and factors nothing. No further change was needed.

**Test.** `RegexDifferentialTest.chosenPatternsAgree` now has the three patterns. The case
`regex_alternation_confuses_letter_case` passes.
