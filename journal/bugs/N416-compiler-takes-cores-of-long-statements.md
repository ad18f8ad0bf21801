# N416: the compiler took the cores of long statements in a warm node

**Found by** a model, in a comparison with 0.2.0 on the held-back blend: 57, 57 and 30 long queries failed, against none.

**Cause.** [A fix for cold starts](../degrading-by-size.md#cores) left up to half of the cores to the JIT compiler whenever it was busy. New query shapes keep it busy in a warm node too.
Its cores were added to those of loads and builds, so a long statement started only while at most one core of four was in use, which short ones alone exceed.

**Fix.** The compiler gets cores only while four short statements per core wait.

**Test.** `RunQueueTest.compilerTakesCoresOnlyDuringABacklogOfShortStatements` failed without the fix.

## The search

Unless stated, runs had the tuning templates, 77M rows × 40 columns in the page cache, a 15 s client timeout and one machine of 32 cores.

**A cluster that has learned shows nothing.** On four storage nodes, each build learned for 130 s at 300 queries/s, restarted, and got 600 for 60 s. The nodes were 37 to 42% busy, and no query failed.

| One run each | Learned index days; rollup days | Storage CPU ms | Long p99 per 20 s, ms |
|---|---|---|---|
| 906d618a | 56; 308 | 7.0 | 185, 128, 94 |
| d999f382 | 42; 336 | 6.9 | 198, 119, 90 |
| d999f382 on what 906d618a had learned | 56; 294 | 6.9 | 243, 124, 87 |

No template's CPU time grew by more than 2 s in all, of about 250. So on these templates neither the rule on identifying constants, nor the new distinct counts, nor the missing index explains it.

**A cluster that is still learning shows it.** One storage node of four cores and one replica had learned the reference mix under 906d618a. Each build restarted on a copy, and got the blend at 200, 300 and 400 queries/s
for 30 s each, with a load every 40 s and 1,000 connections. Three builds ran at once on separate cores, with the same queries. Temporary switches turned off each rule.

| Long queries failed, of about 7,600 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 906d618a | 260 | | 283 |
| Before the fix | 443 | | 292 |
| No cores for learning | | 215 | |
| No cores for the compiler | | 89 | |
| Neither | 340 | | 226 |
| Neither, and no size for new shapes | | 84 | |

## Result

The same layout, learned anew, with the builds rotating through the cores:

| | 906d618a | Before the fix | After it |
|---|---|---|---|
| Long queries failed, of about 7,600 | 268, 53, 242 | 827, 423, 518 | 351, 125, 262 |
| Long queries failed or over 10 s, % of the first 15 s | 5.0, 2.5, 3.5 | 30.1, 31.1, 32.7 | 6.2, 2.8, 5.1 |
| Short queries failed, of about 19,400 | 1, 0, 0 | 10, 2, 2 | 1, 0, 1 |

The held-back templates were used once, after the fix. Four storage nodes had learned the tuning templates under 906d618a for 130 s. Each build restarted on a copy and got 600 queries/s for 55 s, with a load every 30 s.
The order was 906d618a, before, after, and then the reverse with other literals. The record of the first comparison is lost, so this may not be its procedure: 906d618a failed no query there.

| | 906d618a | Before the fix | After it |
|---|---|---|---|
| Long queries failed | 537, 131 | 584, 435 | 408, 51 |
| Short queries failed | 3, 0 | 0, 0 | 0, 0 |
| Long p99 of the worst 20 s, in seconds | 15.0, 15.0 | 14.4, 13.1 | 14.7, 8.4 |

**Remaining.** On one node, 20 to 83 more long queries failed than on 906d618a in each run. The cause was not isolated; the refusal of starved statements is new since then.

**Cost.** None was seen in a [cold start](V37-long-statements-fill-limits.md#cold-starts-on-one-node), but those runs vary too much to show a small one.
