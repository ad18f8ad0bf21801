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

## The second design: no broker queue for cores or disks

The seven classes above were replaced. With the blend on `bin/rehearsal` at 300 queries/s they refused 117 to 265 of 7,500 queries while 7 to 8
of the 16 storage cores were busy. On 300 nodes, slow machines held the short window's slots, and short queries were refused while queries that later
timed out kept 84% of the CPU.

### Why half of the cores idled

The guesses were the cost estimates, the limit of six statements with large state, and waits for shared results. All were wrong: the refused
statements had waited in the medium class, and the slow ones had spent two thirds of their time on one node. A first build without the classes refused
nothing, but still used only 8 cores, and its slow statements waited 1.3 to 3.5 s for a core. Sampling each node's cores every second showed why:

| Busy cores of the four nodes, sorted in each second, mean of 25 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 70493c4 | 0.4, 1.4, 3.3, 3.8 | 0.4, 1.3, 3.1, 3.7 | 0.5, 1.6, 3.5, 3.7 |
| This design, with the routing and stealing of work-stealing.md | 2.5, 2.7, 2.8, 3.0 | 3.3, 3.4, 3.4, 3.5 | 2.6, 2.7, 2.8, 3.0 |

Routing kept two nodes nearly idle, and admission, which weighed each node's load by its requests, took the other two for the cluster. The likely cause,
by reading, is the old penalty for slow replies: it had no bound, and a node that it excluded answered only its remaining long requests, which raised it
further. With three replicas on four nodes, any two nodes hold all the data. The penalty was not tested alone, and neither was why b457c9a suffered less.

### Options

| Option | Verdict |
|---|---|
| One broker queue by cost, with a window | Not built. Every broker fills its own window, and a slow node holds slots while others idle. |
| Nodes refuse requests | Not built. A refusal would cost a request to each of 300 nodes, and the busiest node would decide. |
| Nodes report their backlog, and brokers predict waits | Not built. It needs a model of the scheduler per group and resource, and estimates that are right. |
| **Nodes serve the smallest statement first; brokers refuse from the smallest size that has waited too long** | Chosen. A measured wait includes all other brokers, groups and background work. |

docs/workloads.md has the rules. Only memory still has queues on the broker, now charged by bytes.

### What went wrong on the way

- The cutoff collapsed, and 13 to 59% of the short queries were refused in every 10 s. The last usage report of a refused statement arrived after its estimate was reset, so
  it looked tiny and overdue. The estimate now stays with the listener, and the cutoff halves at most every 200 ms.
- Sizes counted the time for which a thread held a core, so a pause could demote a lookup behind the backlog. They now count CPU time. Found by reading.
- Some short queries cost as much as the long ones at the cutoff: a day's aggregate of per-subscriber aggregates takes about as long as a month's scan. No rule by
  cost alone can serve 99.9% of them, hence the discount for statements over at most two days.
- A short aggregate waited for cached partials that a month's scan owned, and so inherited its rank. It now scans them itself. Found by reading.
- On 30 nodes, statements were refused after 8.6 core-seconds each, a quarter of all CPU, and the statements that waited for their results began the same work again.
  A running statement may now wait 150 times its service, not 20, and later stages precede new scans. Another run refused 16 lookups in one second at
  44% mean CPU use, so saturation must now last for seconds. Neither change was measured on the rehearsal or on 30 nodes. On one node of two cores of a busy machine, one run each, refused statements took 9% of the CPU
  before and 17% after, so the longer wait may not have reduced the waste.
- Demoting a scan by the size that its progress predicts (8bdeef3f) was meant to cut that waste. In one run on the same node it was 19%, and most refusals came after 3 s
  instead of at once, though 15% more queries were answered. It was removed, and deserves a run on the rehearsal.

### Measurements

`bin/rehearsal`, tuning templates, learning off, one broker, a 15 s client timeout, three runs on an otherwise idle virtual machine of 32 cores; its host delayed the
second and third. The new build has all changes but the last item above, and also the new routing and operators, so its gain is not admission's alone. "Short" is every class with the 1 s limit.

| Traffic | Figure | 70493c4 | New |
|---|---|---|---|
| Blend, 300/s, 25 s | Refused of 7,530 | 34, 200, 658 | 0, 0, 0 |
| | Short p99 of the answered, ms | 240, 1,192, 1,572 | 93, 161, 100 |
| Blend, 600/s, 20 s | Short refused; long refused | | 0, 4, 3 of 8,694; 54, 149, 103 of 3,427 |
| | Short p99, ms; busy cores | | 259, 397, 334; 15.0, 13.4, 13.7 |
| Blend, 150/s, plus 150 uncached month scans a second for 20 s, same user | Short refused or over 1 s, of about 3,000 in 28 s | 17, 38, 26 | 18, 20, 31 |
| | Short p99 in the 7 s after those, ms | 163, 56, 132 | 142, 144, 177 |
| | Month scans answered, of 2,958; their p99, s | 1,009, 1,000, 771; 8.0, 12.5, 9.1 | 868, 909, 666; 4.9, 4.6, 6.1 |
| Blend, 150/s, beside another user's 40 clients of the costliest template | The blend's refusals, of 2,228 | 148, 117, 121 | 0, 0, 0 |
| | Its short p99, ms; alone | 1,070, 125, 63; 74, 57, 123 | 132, 142, 145; 131, 142, 143 |
| Blend, 600/s, in the first 30 s of learning | Cores of builds and loads | | 1.7, 1.9, 1.8 |
| | Short p99 in the worst 10 s, ms | | 400, 527, 507 |

The old build's figures at 150/s come from an earlier comparison on the same kind of machine. In it, the new admission alone, with the old routing, was worse
than the classes under the month scans: it refused 88 to 124 short queries.

### What stands in the way

- **99.9% of short queries under overload is missed:** about 99% succeeded within 1 s. The rest are a day's large groupings and a week's dashboards that
  cost as much as a cheap month scan.
- A quarter to a third of the CPU under those month scans went to statements that were refused later. Their size was unknown until they had used it.
- Overload of disks uses the same detector, but was not measured. Neither were more than four brokers. Brokers do not share their memory queues, so with many
  of them only the nodes' spilling and revocation bound the memory.
- Cores, task slots, disks and memory still have separate queues on a node. Cores and slots share the statement's size; RPC threads are outside all of them.

## The third design: nodes report their backlog

The detector of waits refused too much, and too late. On the half slice at 300 queries/s it refused 1% with the nodes 23% idle, after 4.9 CPU s each. One request
that waited on one slow node made a statement overdue, so the cutoff fell as far as 5 ms. On 300 nodes it refused 24% of the short queries.

The failed statements of the next half-slice run showed a second cause that no refusal could cure. Short groupings that needed 80 to 160 CPU ms in all waited 2.4 to 5.8 s
for an exchange slot. Slots went by arrival, and long tasks held them while the CPU scheduler served them last.

| Option | Verdict |
|---|---|
| Refuse behind a statement that has waited too long | Not built. At three times the capacity it admits 12 s of work before a wait reaches 4 s, and then none until that is done. |
| Brokers add up their own statements | Not built. They would have to guess each other's demand. |
| **Each node sorts its backlog and reports cutoffs; brokers follow the majority** | Chosen. It sees all brokers, counts no network time, and a slow node has one vote. |

The objection above was the need for right estimates. A scan's progress supplies them. Unlike 8bdeef3f, the prediction leaves out the first 4 ms, reaches 16 times
the used time instead of 4, and orders by remaining time. The detector, the saturation averages and the guess for a canceled scan's cost are gone.

### What went wrong on the way

- **Least remaining time starves equals.** Of 40 clients that repeated one template, those with estimates from cold code never ran: 35 of 428 timed out, and the rest took 0.3 s. With aging, none of 352
  failed and all took about 3 s. The detector had refused 2,725 of 3,038 attempts. Levels with interactive statements do not age.
- **A limit of 5 s of all cores was too high** when later stages and RPC took two thirds of them: scans waited 10 s without a refusal. The limit now follows the measured rate.
- **Cutoffs by size ignored aging,** under which a slightly smaller arrival still goes last. They now use the aged order. Age also needed a bound, or a statement of
  minutes would block its group's far smaller ones. Both were found by reading, after a run in which most long statements timed out.
- **Each stage queued anew.** On the half slice, a keyed grouping waited 5.9 s for a scan of 2 ms and then again for its tasks. Requests now carry the statement's age.
- **Exchange threads bypassed the queue** if they blocked in every tick, and keyed groupings had no estimate and could count as narrow. Found by reading.

### Measurements

One storage node of 3 cores and 40M rows, with the broker and both drivers on the same 4 cores, learning off, a 15 s client timeout, load average about 100 to 170. The blend ran at 30 queries/s for 48 or 55 s. For 20 s the same user
added 200 uncached long-range aggregates a second, about three times the capacity. Each column is one run, and the new ones are successive builds.

| | Detector | Detector | Backlog | With aging | With the measured rate | Final |
|---|---|---|---|---|---|---|
| Short queries refused | 8 of 1,258 | 16 of 1,116 | 0 of 1,258 | 1 of 1,258 | 1 of 1,116 | 0 of 1,116 |
| Short queries over 1 s | 5 | 4 | 0 | 3 | 5 | 18 |
| The blend's long queries that failed | 47 | 33 | 12 | 30 | 26 | 28 |
| Added queries answered within 10 s, of 3,998 | 793 | 661 | 1,399 | 1,233 | 1,212 | 1,091 |
| Added queries that timed out | 0 | 0 | 61 | 18 | 74 | 80 |
| CPU time of failed queries, of all queries' | 37% | 41% | 20% | 19% | 22% | 28% |

In the last column, 14 of the 18 slow queries had mostly waited for the broker, the catalog or the network. Beside another user's 40 clients, the blend's short p99 was 61 to 88 ms in the three later 10 s windows, against 58 to 207 ms with the detector;
both had over 500 ms in the window that the start of the second driver fell into. After a restart, neither design refused any of 783 queries at 40 queries/s.

On the half slice, 4cc5233b had this design up to the reserved slots, along with other work. At 600 queries/s no short query failed, the short p99 was 500 ms, and 32 of 54,000 queries timed out. Before, 2% failed and the short p99 was 6 s.

### What stands in the way

- **A first start is a real overload.** Without compiled code or samples for a warm-up, the node above refused 14% of the short queries in 30 s (detector: 32 to 38%), and more were slow. On the half slice, 4cc5233b failed 28% of them in the first 30 s, and 3,870 queries timed out in two minutes.
- **99.9% of short queries within 1 s is missed.** A week's dashboard can cost as much as the scans that cause the overload.
- **Work that no request is charged for is invisible.** With `skipline.distribution = always` on three nodes of one core, 500 tiny tasks a statement overloaded the RPC threads and the broker. Under both designs most long statements timed out, and short ones took up to 15 s.
- A statement that times out still leaves nothing for its retry: a node replies once for all days of a scan.
- Overload of disks, and the last three changes at scale, were not measured.
