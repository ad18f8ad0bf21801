# N82: A hung broker disk blocked all statements

**Found by** a model, as a tester, who froze a broker's file system and sent 6,000 queries of 2 kB.

**Cause.** A statement that found over 8 MiB of pending query log lines wrote them itself. On a hung disk,
every statement then blocked at its end, even `SELECT 1`.

**Fix.** A separate thread writes the backlog. Statements wait for it as long as it writes a line every 5 s, so a
slow disk or a burst loses no line. Otherwise they continue, and lines stay in memory up to a sixteenth of the heap.
Beyond that the broker drops new lines, warns, and logs their count when the disk returns.
Dropping at a fixed backlog alone was rejected: a burst of large statements would lose lines on a healthy disk.

**Tests.** `QueryLogTest.hungWriteBlocksNoAppendAndBoundsTheBacklog` and `burstAboveTheBacklogLimitLosesNoRecord`.
They use a new constructor, so they were not run without the fix. The tester's script passes.

**Cost.** Statements pause once for up to 5 s. A long hang loses log lines, as a full disk does.
By the code, a query that spills and a Parquet load still wait for the disk, since they need their temporary files.
