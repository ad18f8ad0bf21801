# D18: a signal to a pipeline committed partial input

**Found by** a model, as a tester. Ctrl-C or SIGTERM on `producer | skipline sql -c COPY` stored the rows so far, and
removed the load that they replaced.

**Cause.** The signal ends the producer, which ends the input. The JVM handles its own signal on another thread, so the
main thread had time to send CopyDone. SIGQUIT does not end a JVM at all.

**Fix.** If standard input is not a terminal, `bin/skipline` runs `sql` with `-Xrs`. The JVM then installs no handlers,
and the kernel ends the process with its producer. A flag set by a shutdown hook was not tried, since it has the same
race. `CopyInput` also waits 200 ms after the end of the input, for supervisors that signal processes one by one.

**Test.** `CommandInputTest.signalToPipelineCommitsNoRows`, with four signals. The case
`interrupted_copy_commits_partial_input` failed before, and passes.

**Cost.** 200 ms per COPY of `skipline sql`. SIGQUIT no longer prints its threads.

**Remaining.** If only the producer dies, after a whole row, its reader sees a normal end of input. No client can tell
the two apart.

This is a limit of the input, which docs/loading.md describes. So is a file that is cut inside its last text field.
