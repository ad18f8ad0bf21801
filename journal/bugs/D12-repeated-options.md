# D12: repeated options were ignored

**Found by** a model, as a tester. `--replace h1 --replace h2` removed only h2.

**Cause.** The last value of a repeated option won.

**Fix.** `--replace` is a list, removed in one commit. Any other repeated option of `load` is an error.

**Test.** `LoadCommandTest.replacesEveryNamedLoadAndRefusesOtherRepeatedOptions` passes. There is no case script.
