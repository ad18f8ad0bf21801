# Erasure

## Problem

`DELETE` hides rows by deletion vectors, and keeps a copy for the grace period. An operator who must erase a
subscriber needs the opposite, and a statement of when it is done that is never early. A first version was
removed before its release. It called an erasure complete while a broker that was down still had the value in its
query log.

## Where a value can be

| Location | How it goes |
|---|---|
| Segments of the base layout and of indexes; their dictionaries, membership filters and manifests | The purge rewrites each part that has a vector, and keeps none of its files. |
| Declared and learned rollups, learned indexes | `DELETE` derives rollups again. A learned index [gets a vector](learned-parts-and-deletes.md), and is purged. |
| Removals | Those before the erasure are purged with its commit. A later one that took an unpurged part is waited for. |
| Tombstoned files, orphans of failed rewrites, deferred deletions of a read-only drive, copies in flight | Each node lists its directories. What the catalog does not name must disappear. |
| Spill files | They are unlinked when they are opened. Held results, which own them, are waited for. |
| Result, shared, join table and manifest caches, histories of top-N plans | Cleared. There is no cache of plans, and cost models are keyed by hashes. |
| Warm-up samples, and partial copies of them after a crash | Deleted |
| Query log, statement history, `pg_stat_activity` | Redacted |
| The advisor's row samples, templates, learned definitions | Discarded; the last two if they have an identifying constant |
| Backups | Reported |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who purges | The compactor, which has parallel jobs, batches and retries | A loop of its own, as in the first version: one job at a time, and it races with compaction. |
| Unit of the purge | The part, with those of its day and projection | The segment, as in the first version. It saves bytes only if a subscriber misses most segments of a day, and needs parts that share files and a manifest cut from the old one. |
| Proof on a storage node | Its directory listing, minus the files of live and retained parts and of open writes, taken once per phase and then watched until empty | Confirmed tombstones, which miss orphans. A fresh comparison in each poll, which never ends while compaction runs. |
| One pass or two | Two. After the first, no node has a source of the rows. | One: a repair, a backup's held part or a paused broker can write to a node that has already confirmed. |
| Brokers that are down | Each records its data directory in the catalog, and an erasure waits for all records. The price is `admin remove-broker` for a disk that is gone. | Waiting only for live brokers, which is early. Keying by address: two brokers can have the same one. |
| Which log lines | All literals of all earlier statements | Only those with an erased value. The catalog would have to keep the values for brokers that are down, and the hash of a phone number is as good as the number. A predicate need not name the value either. |
| Which removals | All of the table's, since a subquery sees only live rows. The statement therefore needs `ADMIN`. | Refusing while one exists: retention always has some. |
| Backups | The end of the purge takes a load version of its own, and each backup stores the latest such version. | Recording locations in the catalog: the cluster has no credentials, and does not see `expire` or copies. |

A restore of a removal between the statement and its commit would bring back rows that the predicate never saw,
so the catalog records the version of the latest restore. Comparing the table's removals instead failed whenever one
expired, and missed one that was made and restored meanwhile.

## What remains

The definition of a learned rollup is a catalog entry, so its literals are in the Raft log, snapshots and commit
markers. Templates never keep a constant that a query compares for equality, which leaves patterns, bounds and
function arguments. Members and current holders compact their history after some thousand entries, and padding
could force that. Former holders keep their markers, though, and recovery counts on them, so the erasure
does not delete them. Such constants [no longer enter a definition](bugs/E1-learned-literals.md).
