# D29: a script with inline COPY data committed an empty load

**Found by** a model, as a tester. `skipline sql -f` on a script in pg_dump's format read the empty standard input,
committed, and only then reported the data lines as a syntax error.

**Cause.** Every COPY FROM STDIN read standard input, whatever followed it. A second COPY in one run likewise got the
exhausted input.

**Fix.** Before it runs any statement, `CopyInput.checkScript` parses everything after the first COPY FROM STDIN, and
refuses the run if that is not SQL or has another such COPY. Looking for `\.` alone would miss a truncated dump. Inline
data was never documented, so it is refused and not read.

**Test.** `CommandInputTest.refusesCopyThatWouldMissItsRows`. The case is `script_with_inline_copy_commits_empty_load`.
Without the fix, only the case was seen to fail. It passes now.

**Cost.** A syntax error after a COPY now stops the statements before it too.
