# Queries during a load

## Problem

A large load may at most double the p99 of short queries. With [write threads at nice 10](load-speed.md#write-threads-at-nice-10)
it still rose from 15 to 151 ms, and from 14 to 62 ms. [Performance](measurements-one-machine.md#queries-during-a-load)
describes the setup: two storage nodes of two cores, and one core for the broker and the catalog, on a
shared machine at a load average of 20 to 80.

The first guess was the storage nodes' G1 pauses, of up to 44 ms. ZGC there changed nothing (136 ms).
A timeline by second then showed that the slow queries all fell in the upload, and none in the longer
build phase. There were three causes:

1. Six COPY sessions filled the broker's core at the priority of queries.
2. A query's lookup in the shared cache used the first of the connections that carry uploads.
3. The broker of `cluster start` runs G1, which paused it for up to 90 ms. A deployed broker runs ZGC.

## Options

p99 in ms without the load → during it. Each configuration needs a restart, so the runs did not
alternate, and the first after a restart still compiles.

| Configuration | Runs |
|---|---|
| Broker on G1 | 15 → 151, 14 → 62 |
| The same, COPY input read on a thread at nice 10 (bb3735b) | 45 → 241, 63 → 56, 42 → 105 |
| Broker on ZGC, without that change | 23 → 137, 21 → 134, 23 → 75, 30 → 123 |
| **Broker on ZGC, bb3735b, and transfers on their own connections and event loops (44bb96b)** | 37 → 70, 37 → 50, 39 → 35, 16 → 29 |
| The same, `G1ReservePercent=30` on storage nodes | 21 → 67, 15 → 35, 13 → 35 |
| That, and write threads under `SCHED_IDLE` | 25 → 36, 13 → 28 |
| Both changes, and ZGC on storage nodes too | 31 → 87, 17 → 41, 14 → 25 |

The noise hides what bb3735b gains by itself, and 44bb96b was not run without it.

- `G1ReservePercent` was meant to end evacuation failures, and did not.
- `SCHED_IDLE` lowered p90 from 13 to 10 or 11 ms. It was rejected because saturating queries would
  starve a load, and a starved thread delays every safepoint. Neither effect was measured.
- ZGC on storage nodes was no better, and the load took 20 s instead of 17, probably because this
  machine gives its heap no huge pages.

An unprivileged thread cannot raise its priority again, so each COPY gets a new thread. Threads inherit
the priority, so event loops now start with their client instead of on first use.

## What is left

G1 pauses a loading storage node for 5 to 25 ms about twice a second: large arrays keep starting
marking cycles, whose class unloading takes 10 ms. Reusing those arrays across tasks was not tried.
