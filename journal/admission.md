# Admission and workload groups

## Problem

Each broker allowed 48, 16, 8, 8 and 6 running scans in five classes, by rows per node. On a 48-core slice it refused
queries while the storage nodes were under 60% busy. The counts knew nothing of the cluster's size, a scan that waited for
a dead node or a disk held its slot, and one user could fill every class.

## Options

| Option | Verdict |
|---|---|
| Counts in proportion to the cores | Not built. A lookup and a day's scan would still count alike. |
| No admission; nodes schedule by least attained service | Not built. Long queries would all start, hold memory and time out together. |
| A concurrency limit from latency, as in TCP Vegas | Not built. Latency varies a thousandfold with the query, so the signal is mostly noise. |
| **A window of estimated work per class, widened while nodes report idle capacity** | Chosen. |

Replies carry the CPU and disk time that the request took, and a broker keeps moving sums per shape (the plan without
constants). Ratios of sums, not means of ratios: a tiny scan's fixed cost would otherwise make the next large one look a
hundred times too expensive. Brokers do not coordinate. Each fills a whole window, and the nodes' load decides only
whether it may go beyond. Shrinking the short window on high load was rejected on paper: long scans raise the load without
delaying short ones.

A node that works on long requests sends no replies, so its last report could say "idle" for as long as it is saturated.
A broker with waiters therefore asks for reports.

## What the first version got wrong

The slice (12 nodes of 4 cores, 864M rows, no rollups, reference mix at 600/s, one run from a cold start) needed more CPU
than it had. 35%, 10% and 15% of the queries failed in three 30 s intervals, with dashboards among them:

- A class spans a factor of twenty in cost and was served in arrival order, so a day's panel waited behind month scans and
  was refused with them. Now a ticket is queued as if it arrived 20 s later per window of charge, and only the work ahead
  of it counts toward its refusal.
- The check before planning refused every statement while the short class was refusing. It now asks about the cheapest scan.
- Admitted long scans starved under least attained service, and 160 to 230 in each interval reached the client's 20 s timeout.
  Nodes now give three sizes fixed shares.

On the wide slice after a restart, 85% failed at 100/s. Shapes that had never run were taken for cached ones and filled
the CPU windows while they waited for disks. A new shape now gets the recent disk time per row of all shapes, and an overdue
scan leaves its window while disks are busy. That run also had a cold JIT; see cold-start.md.

With the first of those changes, the next restart of the wide slice had no failure at 100/s, but 18% at 200/s and 13% at
400/s, when 20 short scans ran and 164 waited on nodes that used 0.7 of 2 cores. The window had not grown, presumably because
threads in page faults count as load. The short and medium windows now also grow while the nodes use under 60% of their CPU.

## Groups

Groups are flat. A hierarchy of group, user and query would isolate the members of a named group, but doubles the state in
every queue; users are isolated by default, which is the common case.

Pure fairness among groups would be a bad default: a hundred analysts with one long scan each would leave the one login of
all dashboards a hundredth of the CPU. Hence the size classes come first, and groups share within each.

Connection limits ask the other brokers at login. Counts in the catalog's reports would be up to a second old, and a
pool that reconnects would be refused for its own closed sessions.

## On the slice

12 storage nodes of 4 cores, two brokers, 900M rows, learned rollups with more being built, a load in each run, 1,000
connections. Single runs of 25 s at 39972310, with a profiler running on one broker and one storage node.

| Traffic | Completed per second | Failed | Short p99 |
|---|---|---|---|
| Reference, 1,800/s | 1,747 | 2% | 523 ms of those that succeeded |
| Reference, 5,400/s | 2,743 | 38% | 4.4 s of those that succeeded |
| Incident, 3,000/s | 2,986 | None | 201 ms; the busiest node used 59% of its cores, 1.12 times the mean |
| Dashboards, 300/s, alone | 299 | None | 77 ms |
| The same beside another user's 50 large groupings | 298 | None | 259 ms |

Throughput holds at three times the capacity, partly because cheap queries are preferred, but latency does not: the driver's
connections filled with waiters, who could stay for 10 s. They now leave after three times the target wait. Beside the heavy user,
a scan never found an idle core and so ran on one thread instead of four; it now also takes cores from long requests of other
groups. Both explanations come from the code, not from a profile.
