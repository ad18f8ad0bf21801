# C12: large commits and parallel replacements failed

**Found by** a model, as a tester. A load of 15,111 days exceeded the commit limit, and 9 of 24 parallel replacements
in one day got 40001.

**Cause.** A commit was one Raft entry with a part per day, and replacements rewrote the same merged parts.

**Fix.** Stray rows share a part, large commits are staged in several entries, and replacements of a day take turns.

**Test.** `StagedCommitTest` and `LateRowsTest` pass. The latter loads 20,000 days, replaces all hours of a merged day
in parallel, and removes a load of many merged days.

**Cost.** New catalog commands.
