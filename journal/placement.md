# Placement and rebalancing

## Problem

Each new file needs three nodes. Four goals conflict: even total bytes, even recent bytes (80% of
queries read the last week), few distinct replica sets (three simultaneous failures lose data only if
they form one), and no rush of new files to a node that has just joined. Many workers place files at once
and cannot coordinate.

All figures are from a simulation: 300 nodes in three zones, 90 days of hourly loads, file sizes uniform
between 0.5 and 1.5. The program is `PlacementStudy` in commit 840d0ed. 150 files a load is production
size; 4 is a sparse test data set.

## Choosing a replica set

"New nodes" is the share of the next day's bytes that nine added nodes get, over the mean.

| Policy, 150 files a load | Fullest / mean | Recent | Replica sets | New nodes |
|---|---|---|---|---|
| A random node per zone | 1.051 | 1.204 | 276,961 | 0.90 |
| The least loaded node per zone | 1.001 | 1.003 | 100 | 14.7 |
| Copysets, 1 random candidate | 1.060 | 1.154 | 1,200 | 1.06 |
| Copysets, best of 2 | 1.003 | 1.018 | 1,200 | 1.94 |
| **Copysets, best of 3** | 1.002 | 1.012 | 1,200 | 2.79 |
| Copysets, best of 8 | 1.001 | 1.007 | 1,200 | 6.21 |

| Policy, 4 files a load | Fullest / mean | Recent |
|---|---|---|
| A random node per zone | 1.335 | 2.18 |
| The least loaded node per zone | 1.021 | 1.12 |
| Copysets, best of 2 | 1.113 | 1.76 |
| **Copysets, best of 3** | 1.084 | 1.57 |

There are a million ways to pick one node per zone. Random placement loses data in 28% of them after 90
days, copysets in 0.12%. Least-loaded was a surprise: three nodes that receive the same file stay equally
loaded, so they pair up for good. Each then has only two repair sources. Best of 3 is the smallest sample
that keeps sparse data within 10% without any move.

## Weighing recent against total bytes

The first score added a node's share of total bytes to its share of recent bytes. A new node has no history,
so by that score it stays attractive until it holds about twice the mean of recent bytes. The total's term is
now clamped to ±5%. Eight days after nine nodes join, with rebalancing off, no node's recent bytes are more
than 9.7% from the mean. Rebalancing moves recent files first, which ends the 2.8-fold share sooner.

## Rebalancing

| Case | Moves | Greatest deviation: total | Recent | Replica sets |
|---|---|---|---|---|
| 150 files a load, steady | 0 | 0.2% | 1.5% | 1,200 |
| Ten nodes added | 30,006 | 6.9% | 6.5% | 1,715 |
| 96 loads later | 112 | 5.9% | 5.8% | 2,885 |

An exact share for ten nodes is 31,355 replicas, so no move is wasted. A source gives up files in the order
of their replica sets; that is why 30,006 moves create only 515 sets.

With 4 files a load, a 7% tolerance on recent bytes is less than one file. The next 96 loads then caused 1,702
moves for their 1,152 replicas. The tolerance is now at least three files: 243 moves, with recent bytes within
36% instead of 13%. Routing among three replicas has to absorb that.

## Wrong guess

Copysets are strides on a ring of nodes, and inserting a node was expected to change only its neighbours'
sets. But it shifts its zone's ranks against the other zones', so adding ten nodes replaced nearly the whole
family (1,715 to 2,885 sets above). Each resize can thus add up to four sets per node until retention removes
the old files. Adding nodes in batches limits this. It was left as is: a dozen resizes still give a twentieth of
random placement's count.
