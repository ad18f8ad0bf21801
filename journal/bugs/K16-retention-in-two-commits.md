# K16: retention removed a day in several commits

**Found by** a model, as a tester.

**Cause.** Retention removed the parts of the expired days first, and then rewrote each stray day in a commit of its own. In between,
a query counted only the stray rows of an expired day. If the rewrite failed, as on full disks, that remnant stayed.

**Fix.** One write copies the kept and the expired rows of all stray days, and one commit publishes them with the removal of the
days' base, index and rollup parts. All parts come from one leased state, and the clock is read once. The catalog accepted such a
commit already, so no command changed. An expiry is now one removal, which one `RESTORE REMOVAL` undoes.

**Options.**

| Option | Verdict |
|---|---|
| One commit | Chosen. The days stay while the stray parts cannot be rewritten. |
| Remove the days anyway if the rewrite fails | Rejected: that is the bug, for as long as the failure lasts. Retention frees no space before the grace period ends. |
| Store the first kept day, and filter stray parts by it in every query | Not built. It needs no rewrite before the commit, but is new stored state that every access path, cache key and restore must respect. |

A load that commits during the rewrite keeps its expired rows until the next pass, like one that commits just after it.

**Test.** `LateRowsTest.retentionRemovesDaysAndTheirStrayRowsInOneCommit`, with an index, two rollups and two stray days. Without the
fix it found removals of 3,000 and 46 rows instead of one of 3,046.

**Starvation, found by a model that tested the fix.** The commit names every stray part that it divides, and compaction merges eight
small ones as soon as they exist. With a stray part of 4.3 million rows, and three clients that kept loading 202 rows with one of 1972,
all 9 attempts in 40 s failed with "part is no longer live", and the expired days stayed with them. Compaction now skips the parts
that the next expiry removes or divides, unless an unreadable stray part blocks that expiry. The same run then removed the day after
5.5 s, with no failed attempt (one run each; 3 storage nodes on 4 shared cores). A lock that retention holds during an attempt was
rejected, since a merge that began just before it would still fail the attempt. `RetentionPendingPartsTest` covers the selection
of parts. No automated test covers the race itself.

The tester also lowered the limit five times under three loading and two querying clients. None of 3,818 queries saw a part of a day,
and restoring all removals gave back every row.
