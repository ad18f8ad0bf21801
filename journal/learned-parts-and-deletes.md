# Learned parts through a DELETE

## Problem

On 30 nodes with 1.8 billion rows at 600 queries/s, an erasure of 1,000 subscribers failed 12% of the next 100 s of traffic, and the limits were missed until it ended seven minutes later.
Learned data fell from 30 GB to 5 GB. A thousand subscribers are in every day, and the catalog discarded the learned parts of each day that lost a row. The builds that were to bring
them back then competed with the purge, and with queries that cost three times as much. These are bugs V37 and L4.

The erasure threw away more: every learned rollup with any constant, such as `left(host, 4)` or `duration < 60`, in all tables and at each of its three changes of phase, and the templates with one.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Indexes | A deletion vector, found as for a declared index. The purge rewrites the part like any other. An index that omits NULL keys may lack such entries, so a missing one is no error there. | Deriving them again: 200 to 660 ns a row before the commit. It remains the fallback when a day's deleted rows exceed 8 MiB. |
| Rollups | The DELETE derives them again before its commit, which replaces them atomically. The total work is what the leader did afterwards, but queries keep the old parts meanwhile. | See below. |
| Conflicts with the advisor, builder and compactor | The commit does not name the learned parts that it replaces. The catalog discards each one that shares a day and load with a removed base part, and accepts a successor only if it still fits. | Naming them, as for declared ones: a dropped or merged part would fail a client's transaction. |
| Failures and timeouts | The correction has a context of its own, without the row limit, that ends after half of the statement's timeout. Whatever fails is discarded as before. The fourth attempt of a conflicting DELETE skips it. | No bound: a DELETE that met its timeout would fail because of learning. |
| Constants | From feature level 6 the leader drops only rollups with an [identifying constant](bugs/E1-learned-literals.md), which only 0.2.0 learned. | Deciding in the state machine, which would freeze `IdentifyingConstants` for all later releases. |
| The commit's size | A part that keeps its manifest is sent without segments, and shares the packed list of its predecessor. | Commit 4018f3a alone, which shared the list but still sent it. With indexes in the commit, it would have doubled. |

Other ways to correct a rollup were considered, and none was built:

- **Rebuilding first after the commit.** A month or quarter costs 4 to 30 CPU s from the base layout at that size, and such reports are 7% of the reference mix. The gap itself is the overload.
- **Subtracting the deleted rows.** It fails for minimums, maximums, sets and sums of floating-point numbers, and a cube of up to 48 aggregates nearly always has one. Rewriting a stored row costs 5 to 7 µs,
  so for a rollup with one row in 100 it is no cheaper than the scan.
- **Hiding the affected groups and adding a part with their new values.** 3,000 deleted rows a day hit every group of a coarse rollup. For a fine one, finding the groups' rows scans the same key columns.
  It also needs two parts for one day and load, which every planner and rewrite rules out.

The price is the DELETE's duration, which now includes those builds. Many small statements pay it many times.

A rollup may be derived from a finer one. `RollupSources` therefore gets the table as it will be after the commit, without the outdated parts.

## Tests

`LearningTest.deletesAndErasuresKeepLearnedPartsCurrent` runs each DELETE in a transaction. The leader cannot build on that state, so a learned part that serves a query there is a corrected one.
`DeletionEditorTest` has the concurrent changes and the accounting of files.
