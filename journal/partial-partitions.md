# Loads when a node is up but partly unreachable

## Problem

On 310 machines, two storage nodes kept their heartbeats, but a third to a half of their peers and some
brokers could not connect to them. A load of 80 million rows in 30 shards failed at COMMIT after 50 to
95 s, in every attempt for five minutes, and committed once the nodes were removed.

A broker that reaches such a node gives it pieces. Its runs have no second copy, and nearly every
builder needs them, so one broken link fails the load. The node on which the shards meet is a hash of
the load ID, so a retry cannot avoid it either.

## Options

Only the third was built.

1. **Brokers remember failed nodes.** The failure shows on the coordinating broker, but all others must
   avoid the node, so the list would belong in the catalog. It costs a failed attempt. A failed link
   also does not say which end is at fault: the bad node, as a builder, accuses its healthy peers.
2. **Replicate runs.** Every load would pay one more transfer, and the network already limits it.
3. **Relay.** After a failed call, the caller pings the target directly and, a second later, through up
   to 32 other storage nodes. Its calls take the first route that answers, for two minutes or until one
   fails. This needs no agreement and no blame, and the attempt survives.

Fetches, verification and replica uploads are repeatable and are retried over the new route. The
meeting of shards is not, since the others may already have been answered, so its route is tested
first. A broker that cannot reach a node still just gives it no work.

## Result

In `PartialPartitionTest`, two of three other storage nodes and one of two brokers cannot resolve one
node's name. Sixteen loads of two shards commit at their first attempt; with no relays the test fails
with `cannot fetch sorted rows`. `RpcTest` covers a silent connection and cancellation through a relay.
The change was not run on separate machines. By the timeouts, a silent link costs 5 to 15 s before the
search, and a replica that is really paused is replaced up to 6 s later than before.

## Losing a zone

On 300 nodes, a load in flight when a zone was cut off for 45 s took 61 s. Placement does not need all
zones. The code showed another cause: a write kept its list of nodes and found each dead one by a
timeout of its own, in series on the thread that reads the input. At its first failure it now drops
every node that the catalog has marked down. The effect was not timed. A load with runs in the lost
zone still fails, and its client repeats it.

## Sources that only the broker reaches

`ReadFailureTest.replacesSourcesThatOnlyBrokerReaches` failed once on a busy machine, and once in twelve repeats with a
log of each attempt. The first guess, that false reports of isolation left no source blamed, was wrong: every attempt
blamed one. The log showed two other causes.

- An attempt replaced only the blamed result, so a node with four results took four attempts.
- A healthy node that had failed one request was avoided exactly as much as the two unreachable nodes. A task with
  these three replicas then moved between the unreachable ones until the twelfth attempt.

Now a blamed node loses all its results, and avoidance counts failures. Twenty repeats passed.
