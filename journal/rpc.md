# Calls between nodes

## Unary calls only

Streaming replies make a retry hard: some of a chunk's rows may have reached the client. With unary calls a reply is accepted whole or not at all. Row scans stop at a chunk boundary after 8 MB and the rest becomes a new task. A reply merges all of a node's tasks, so when a hedge splits those tasks over other nodes, the first accepted reply invalidates every request that overlaps it. `DistributedScanTest` checks this against servers that fail at random.

## Always TLS

Options were plain TCP with a challenge on the secret, operator-supplied certificates, or a key derived from the secret. The last gives encryption and mutual authentication by default, one code path, and nothing that expires. In a CPU profile of one-core storage nodes under the reference mix, the cipher took 4% of the process. The first connection between two cold JVMs is the visible cost, so brokers connect to every node as soon as they learn of it.

## Telling a slow node from a dead one

A timeout cannot do it, because scans legitimately take from a millisecond to minutes. While calls are pending, a connection that has been silent for 50 ms sends a ping, which the peer's event loop answers. Routing acts on the age of an unanswered ping.

## The codec

Messages are records, encoded by one reflective codec that follows the declared types, so a message cannot name a class. Decoding was under 2% of a broker's CPU in the same profile, so no generated code was tried. Long vectors are narrowed to 0, 1, 2, 4 or 8 bytes per value.

**Failure: the JIT corrupted messages.** The first codec copied arrays with `MemorySegment.copy` between heap segments. After two large loads, two of four storage nodes decoded byte arrays of 24 to 63 bytes with bytes 8 to 15 set to zero. It happened only in C2-compiled code on JDK 25.0.3, with compact object headers on, and in exactly the size range for which that method uses a Java loop. It could not be reproduced in isolation; the load test reproduced it twice in two runs. Three things changed: the codec copies through `ByteBuffer`, the JVM options disable that loop everywhere, and compact headers are off.

The codec has since become tagged; see [wire-format.md](wire-format.md).
