# A load that loses a node

## Problem

One paused storage node held any load for 20 to 40 s: the 15 s after which a silent connection closes, then searches for a
relay, once per phase. A node with sorted runs was the only holder of those rows, so its loss failed the load.

## Options

| Option | Verdict |
|---|---|
| A shorter connection timeout | Not built. With three nodes and three replicas, waiting is the only way to succeed. |
| Two copies of each run | Not built. Every load would pay a transfer, and the network already limits it. |
| The client sends the piece again | Impossible in PostgreSQL's COPY. |
| **The broker spools the input, and sorts a lost node's pieces again** | Chosen. It costs an unsynced local write. |

While a call of the load has been pending for 250 ms, the broker pings all nodes each 250 ms. Five failed rounds exclude a
node, but only if as many others as the replica count answer. Rounds are counted instead of time, so that a paused broker
blames nobody. Every call names the nodes that it depends on, and is abandoned with the first of them.

The spool stops growing if the disk has under 1 GiB free or its writes take over 5 s plus a fifth of the load's time. The
later pieces then behave as before.

## Segments that were built from a lost node

Segments built from a lost node's runs must agree with the runs that replace them. Building everything again would be
safe but repeats the whole phase. Instead each builder reports the checksums of what it fetched, and the new runs must give
the same. If they do not, the phase is repeated.

## The meeting of streams

Streams and shards met on one node chosen by hash, and a change of membership failed them. Each now calls one more of the
first three nodes for every second without an answer. Only the catalog decides the outcome, so different answers are harmless.

## Result

`LoadFailoverTest`, six storage nodes and two brokers limited to the C1 compiler, on a shared machine at load average 30 to
60. Whole durations, not only the delay; one run each, and the old code was not timed in this test.

| Fault | 5,000 rows per piece | 300,000 rows per piece |
|---|---|---|
| COMMIT of two streams on two brokers, one node paused and one killed | 3.3 s | 4.4 s |
| The rest of a COPY whose node is paused | 2.4 s | 2.3 s |
| The rest of a COMMIT, paused while segments are built | | 2.5 s, with the built segments kept |

A silent link between two storage nodes is now relayed after about 2 s instead of 15. That was not timed.

## Idle COPY sessions

A COPY held one of the broker's permits for its whole duration, so 70 idle ones blocked all loads. It now holds none while it
waits for its client, and its idle buffers are charged to the statement.
