# C5: a case-insensitive regular expression never compiled

**Found by** a model, as a tester: `'abc' ~* '[\x{80}-\x{ffff}]'` spun for ever and ignored cancellation.

**Cause and fix.** RE2/J's case folding did not end, in code that cannot be canceled. It was
[replaced](../regular-expressions.md).

**Test.** `RegexDifferentialTest.chosenPatternsAgree` has the statement.
