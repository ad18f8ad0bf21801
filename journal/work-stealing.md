# Work stealing and slow nodes

## Problem

On 300 virtual machines a tenth lost 27 to 55% of their CPU to their hosts, in bursts, and the slowest node of a slow query was nearly always one
of them. A scan ended with its slowest request. Hedges repeated whole requests, so their budget allowed few of the long ones.

All figures below are from a busy shared machine. *Three nodes* are storage nodes pinned to one core each, with 24M rows on three replicas. They got 25 to 30
dashboards and 4 to 7 scans of the whole table a second, with caches off, and a load every 20 or 30 s. A long scan took about 240 CPU ms, and one in six fed an exchange.
*Half speed* is a process that takes 2 ms of every 4 from one node's core. Each figure rests on one interval of 15 or 20 s.

Before any change, at about 60% of the cores for the first two faults and 40% for the others:

| Fault | Short p99, ms | Long mean, ms |
|---|---|---|
| None | 65, 79 | 273, 297 |
| Half speed | 111 | 401 |
| The catalog leader is killed | **1,327** | 274 |
| A storage node is paused; killed | 43; 44 | 210; 263 |
| A rolling restart | 97, but one query took **11.8 s**, and 12 long ones were refused | 881 |

## Stealing

| Option | Verdict |
|---|---|
| Send a scan in many small requests, each to the replica that is free | Not built. Every query would pay the fixed costs and the repeated groups, for a tail that few have. |
| A late request stops and returns what it has | Not built. Its node sends a second partial, and idles for a round trip. |
| The broker asks for progress, and then takes chunks | Not built. It needs two round trips, and the first answer is stale by the second. |
| **One call offers ranges with the thieves' completion times, and the node decides** | Chosen. |

The unit is a range of chunks, since a segment can take most of a second and a day's query has about one on each node. Thieves differ by
segment, so their number is limited by the scan's CPU time. A request that was hedged between an offer and its answer is canceled, which keeps a task from
being divided in one request and whole in another.

One cluster, with stealing switched on and off in alternating intervals, at 55 to 80% of the cores. The first column had a cold JIT compiler.

| Long mean, ms | First | Second | Third | Short p99, ms |
|---|---|---|---|---|
| No fault, off | 1,450 | 319 | 1,266 | 104, 46, 74 |
| No fault, on | **697** | **246** | **294** | 127, 161, 86 |
| Half speed, off | 1,652 | 1,443 | 637 | 232, 202, 64 |
| Half speed, on | **945** | **623** | **403** | 318, 185, 99 |

The short p99 was worse in five of six pairs. A stolen request then started with no attained service, and so competed with short ones. Nodes now rank requests by
their statement, and this was not measured again. A long scan added 2 requests to its 3, and 3 beside the slow node; its CPU time was between 6% lower and 14% higher, and 4% higher in all.
At 82% of the cores without a fault, half speed was an overload, and 15 long scans were refused. On the half slice the blend added 0.8 requests and 0.4 hedges a query.

## Nodes that are slow now

The old penalty used the geometric mean of latencies, which hides a node that answers most requests at once and stalls for the rest. The new one uses arithmetic means over 1 s and 8 s of the time
that a reply waited, against the median node's. `NodeLoad` could have carried the host's steal time, but that misses collector pauses, slow links and other processes.

The real dispatcher against 90 scripted nodes, nine of which were paused about 40% of the time in bursts of about 80 ms; 40 queries/s of 25 requests. One run each.
The proxies add a delay of about 40 ms to a tenth of the queries.

| Version | Share of the requests on the slow tenth | p99, ms | Busiest node / mean |
|---|---|---|---|
| Before | 3.0% | 112 | 1.22 |
| Penalty from twice the median plus 4 ms, probes from a penalty of 4 | 2.6% | 79 | 1.21 |
| **From 1.5 times plus 2 ms, probes from any penalty** | 0.0% | 53 | 1.26 |

In the second row a penalized node got few samples, so its mean returned to the median and it got requests again. Its low CPU use also offset the penalty until that counted as at least the mean.
On the half slice, with the second row's thresholds and without that rule, one machine with 37% steal was still the slowest node of 24% of the slowest tenth.

These changes were not measured by themselves:

- On 300 machines, many slow queries hedged most of their requests after a slow catalog read, so their broker had stalled. Silence no longer includes the lateness of the broker's own timer, and hedges skip nodes that have just fallen silent.
- Hedging took 11% of those brokers. Each reply scanned all running requests, each exchange task all sources, and each connection copied its calls 40 times a second. A task now lists its requests, and the other checks run once per interval.
- A restarted node got queries while it warmed up if the others were not warm either, as in a rolling restart. It now gets none.
  Through the restart of one node and the start of a second one's, without loads, none of 2,400 statements failed. Nine of the driver's took 0.3 to 1.4 s, all with 23 CPU ms or more.
  Directly after a restart of all nodes, none of 142 long scans was refused.
- A disk use of 1% made a home replica ten times cheaper, which no CPU load could outweigh. Care traffic on the half slice had a node at 1.6 times the mean, and this is a guess at the cause. A home that is short of CPU now loses that factor.

## Elections

Ratis checks for a silent leader once per timeout, so detection alone takes up to 640 ms, and a busy member backs off further. Shorter timeouts would cause needless elections.
A broker instead asks a majority whether its state is still the last one. The first version required that followers had applied their whole log, and reads still waited 0.7 and 1.1 s after a kill.
A follower learns of a commit only at the next heartbeat, so it now also confirms an unapplied last entry.

| Three nodes, measured on the broker | Longest catalog read, ms | Short p99 in the worst 5 s, ms |
|---|---|---|
| The leader is paused | 303 | 248 |
| The leader is killed | 317 | 277 |

A read still waits if a change was in flight. The simulation of the catalog does not model these reads.

In the same run, with 5.5 long scans a second, no statement failed, and the short p99 in the worst 5 s was 91 ms with a node that stalled in bursts, 149 at half speed, 113 with a paused node and 55 with a killed one.

## Fewer nodes

A query for a few towers contacted 100 of 300 nodes for 0.7M rows, because each day has its segment elsewhere. The set cover would save about 40% of these requests, but while data exceeds memory,
a task away from home misses the page cache, which by estimate costs as much as the request. Homes in one zone for each filter column would save two thirds for lookups, but triple the filters
that each of those nodes caches. Neither was built. The cure is to place a range of the cluster key on the same nodes in all days, as index buckets are.
