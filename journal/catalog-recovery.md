# Catalog members with lost or old disks

## Problem

Raft trusts its disks. Take three members: A leads, B lags, and C acknowledged the latest load. If C returns
with yesterday's disk and A dies, B and C elect a leader without that load. C cannot detect the rollback.

## Options

| Option | Verdict |
|---|---|
| Rejoin under a new identity after every restart | Needs a leader to commit the change, so a whole-cluster restart never ends. Not built. |
| Copy a peer's Raft directory before starting Ratis | Needs a consistent copy of a running member's files. Not built. |
| Ask the others for their term and last entry, and refuse votes and leaders below those | Chosen. Recovering members can answer each other, so a full restart works. |

Ratis has no hook for refusing a vote, but its transport is pluggable. Running it over the cluster's own RPC
gave that hook. It also removed gRPC, a second port and a second TLS setup.

The price is availability: with one of three members down, a restart of another stops the catalog.
`CatalogGroupTest` runs the case above without storage nodes, so that commit markers cannot mask a failure.

With five members, a recovering one hears from three of four. The first version stopped there, but the fourth
may be a paused leader that has counted the forgotten acknowledgement and collects another after the recovery.
`Fences` closes that: the three attach a token to their replies, and a member that sees an unknown token abandons its term.

## What Ratis 3.3.1's source showed

| Assumption | Finding | Response |
|---|---|---|
| The log is fsynced before an acknowledgement | True: `BufferedWriteChannel.flush` forces it. | |
| Term and vote are durable | `AtomicFileOutputStream` forces the content and renames, but nothing syncs a directory, for log segments either. | `DirectorySync` does, before a reply is sent or an entry applied. |
| A received snapshot is durable | `SnapshotManager` never forces it. | Likewise. |
| Pre-vote is on | True. A pre-vote carries the old term. | The floor's term does not apply to pre-votes. |
| A leader resends what a follower lost | `getNextIndexForInconsistency` returns to the old match index. | The transport resets it. |
| A failed apply stops the server | A failed future is logged and skipped. | The state machine throws. |
| A failed log write stops the server | It keeps running and fails every later write. | The supervisor restarts it. |
| A paused server resumes | It closes itself after a 60 s pause. | The threshold is a day. |
| A deposed leader campaigns again | Not for 10 s. | 0.5 s. |
| A failed snapshot transfer backs off | It retries at once, also if the leader's file is damaged. | The transport waits, and writes a new snapshot. |
| Heartbeats continue during an append | Not with the default appender, so a slow fsync would depose the leader. | Answered pings count as responses. |
| A torn last append is forgiven | Only at the end of the file; in the preallocated tail it is a checksum error. | The log is cut there, which the floor treats as a rollback. |
| Any majority can elect | A candidate ignores voters with empty logs, so two wiped members block the third. | The transport omits the voter's last entry; the markers check the result. |
| Stepping down is quick | It waits up to 5 s for the appenders while holding the server's lock. | `DetachedAppender`; see [catalog scale](catalog-scale.md). |

## Commit markers

No protocol among the members can notice that all their disks are old. The first idea was a marker per load,
stored with its files. That cannot replay DDL, compaction or moves, and a restore would have to reach every node.
Instead, five storage nodes each keep a snapshot and the later log entries. A restore then works from a backup
of any age, or from none. Each acknowledgement costs one more round trip and two more fsyncs.

## Found by the fault harness

- A member with a damaged `raft-meta` exited, because only checksum errors counted as corruption. The code
  now lists the causes that are not corruption.
- A wiped storage node received an upload before it had an identity, and then refused its own directory.
  It now records that the directory was empty before it listens.
