# P1 to P4 after leaderless reads, work stealing and keyed groupings

A model that had written none of 70493c4b..67429c3b read it for holes, and tested 67429c3b on processes that shared four cores.
It found one defect, [N310](bugs/N310-compressed-rerun-without-suffix.md). Each line is a single run.

| Subject | Run | Result |
|---|---|---|
| Leaderless reads | Five catalog members, two brokers, 200 s. 35 faults: a broker in a minority with the leader (12) or followers (2), one-way cuts (6), a broker cut from the leader (3), kills (4), pauses (3), and `set-members` during a cut (5). | None of 14,626 reads missed an acknowledged row or a version that either broker had shown. 60 more failed. All 696 acknowledged inserts were stored once. |
| The same check, with a planted error | `LeaderlessRead` accepts two of five confirmations; 90 s | 42 of 8,018 reads were reported as stale. |
| Stealing, hedges, retries and exchanges | 17 storage nodes, 5.5M rows, caches off, 12 shapes. 734 pauses of 50 ms to 2.5 s, and 4 kills. | All 2,106 answers equalled a full scan; none failed. They had 550 steals, 980 hedges and 52 retries. 91 had a steal and a hedge or retry, 207 read an index, 339 used an exchange and 26 the merge tree. |
| Keyed groupings, period results, rollups with steps and joined zones | Random groupings in five zones across two DST changes, on `timestamptz`, `timestamp` and `date`, with NULL keys and times and stray rows. 239 attempted changes: late loads, replacements, drops, overwrites, restores, renames, widenings and `cluster_by`. 67 queries followed a growth from 4 to 17 nodes. | All 2,573 equalled `skipline.pruning = off`; in 19 both were refused with 0A000. |
| Lookup-table joins | 1.2M keys; inner, left, semi and anti joins, with wider, narrower and `numeric` probes | 23 equalled the plain join, which timed out for one more. |

## Suspicions that the code refuted

| Suspicion | Why it holds |
|---|---|
| A resent request scans chunks that were stolen from its first copy | Only the dispatcher resends, with the reduced tasks and a new scan ID. |
| A segment is in two tasks of one request | The ledger is per segment and chunk, and `moveChunks` divides every task of the segment. |
| A lookup table's dictionary merges 0 and -0, or `1 day` and `24 hours` | Only integer-encoded and text columns qualify. |
| A rollup is derived from a part with only some rows of a load | One part of a projection holds all rows of a load and day. |
| `TimeSteps` takes a superset of keys for one step | The image of a single time is exact. |

## Not tested

- K1's last fix: no disk was rolled back. The member changes above used empty directories.
- Stealing ran with caches off, so cached partials of divided requests were only read.
- The 26 uses of the merge tree had random pauses; no fault was aimed at a combining node.
- The bucket counts after the growth were not inspected, so mixed counts may not have occurred.
- Few joins ran after a change of their dimension table.
