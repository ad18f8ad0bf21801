# Grace period for removed rows

## Problem

Every removal tombstoned its files in the same commit. A mistyped `retention_days`, or a leader whose
wall clock was ahead, deleted rows for good within seconds. Measured on the previous release: a table
with `retention_days = 30` and one row of today, restarted for 15 s under `faketime +400d`, was empty
after the clock was corrected. `DROP TABLE`, `DROP LOAD` and a replacement were equally final.

## What is retained

| Option | Verdict |
|---|---|
| Delay the tombstones | The files stay, but nothing repairs them or records what they hold. |
| Keep old catalog states and roll a table back | Also undoes every load since. |
| Retain the removed parts as they are | A merged part holds other loads too. Hourly replacements in one merged day would retain 24 copies of it (calculated), and a purged load would live on in its neighbors' removals. |
| Retain exactly the removed rows (chosen) | Parts that hold only removed loads move as they are. From a merged base part, the removal also writes the removed rows as a new part, which reads that part twice. |

Each retained part has one owner, so the last reference is that owner's and no counts are needed. The
commit checks that the removed base rows equal the kept plus the retained rows. Index and rollup parts
are retained only when they hold nothing else; a restore derives the missing (projection, day, load)
triples from the base parts. That one rule covers merged rollups, indexes created meanwhile and
rollups rebuilt for new time zone rules, which get a new ID. Restoring expired days or a table
normally copies no data.

## What a restore means

- Restoring a replaced load beside its correction would count the rows twice. A removal therefore
  names its successors, updated along the chain x, B, C, and the restore removes them as a new removal.
- Retention removes day 1 of load x, and x is then dropped. Restoring the day must not bring back part
  of x. Its rows are split off and stay in the removal, which can be restored again after x.
- Restoring days that retention would remove within a second looked like a success that did nothing.
  It is refused if all days are still expired. Refusing on any expired day would block the restore
  once midnight has moved the boundary.
- `RESTORE ... AS name` was left out: a materialized view stores its query as text, which would then
  read the other table. Dropping the table that has the name is itself restorable.

## The clock

| Option | Verdict |
|---|---|
| Expiry time on the leader's wall clock | The clock that removes the rows also ends their grace period. |
| Median of the members' wall clocks | One time server sets them all. |
| The leader's monotonic clock, committed as intervals | Immune to steps, but not to one clock that runs fast. |
| The least of the leader's interval and the one that a majority of members measured (chosen) | Errs only toward longer. |

An interval ages only the removals that existed when it began; a single cluster-wide counter would
have charged a new removal for up to a minute before it. The timer writes one entry a minute while
removals exist. The first version also wrote one after every new removal, to start it at once; now a
removal may wait 1% of its period. Each removal keeps the period that it began with, so a mistyped
`ALTER SYSTEM` destroys nothing already removed, and a number without a unit is refused.

The same `faketime +400d` run now leaves the expired row and a table dropped before it with 86,400 s
remaining. Both came back after a storage node with their files had been drained.

## Losing every race

In a seeded test that drops and rebuilds an index every 300 ms, `DROP LOAD` once failed all 10 commit
attempts. Each attempt rebuilt every part, which the extra pass for retained rows had made slower, so
the schema always changed first. A write now reuses each part whose target, sources and loads are
unchanged; an attempt after a dropped or newly created index builds nothing.

## Row revisions

Load numbers already made a stale rewrite fail, because every removal so far takes whole (load, day)
pairs. Row-level deletion will not, so each (table, day) has a revision. A commit must name it for
every day in which it adds a part derived from stored rows. A forgotten one counts as 0, so the
mistake fails the commit instead of passing.

## Replay

An old `DROP LOAD` entry must still tombstone its files, or a member that replays it would diverge
from one that starts from a snapshot. Entries now carry a rules version, which is 0 in old ones.

## Fault harness

The first run timed out: its last check waits until the disks hold only live files, and retained ones
stayed. It now purges all removals first. Retained files must also regain three copies after each
fault. A new client replaces, resends and restores one load. It never drops by name, because a `DROP`
that a paused broker executes late cannot be told from a new one.
