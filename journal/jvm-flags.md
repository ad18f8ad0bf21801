# JVM flags

The flags are in `server/src/main/resources/jvm.options`. Nodes, tests and microbenchmarks all read
that file. Figures are from Temurin 25.0.3 on a 32-core AMD EPYC machine.

## The compiler competes with queries

On one-core nodes, C2 still took 40% of the core after 90 s of traffic. Every node compiles the same
code, and the more nodes share the traffic, the longer each takes to get there. `-XX:+CITime` on a
storage node showed no single phase to remove: of 38 s, 12 were loop optimization, 11 register
allocation and 4.5 parsing, for 864,000 bytecodes in 2,134 compilations. That is 400 bytecodes per
compilation, so inlining was the first suspect.

Method: one broker and one storage node, each with `-XX:ActiveProcessorCount=1` (not pinned), 7.7
million rows of 40 columns in the page cache, one replica, the reference mix with the result cache
off. The variants ran at the same time on copies of the data, with the same queries. The machine was
busy (load average 110, then 42), so compare rows only within a table. CPU seconds come from
`/proc/PID/task`; "queries" is all but the compiler and collector threads, in the second half of the
run. Each table is one run.

90 s at 40 queries/s:

| Flags | C2, storage | C2, broker | Queries, storage | Queries, broker |
|---|---|---|---|---|
| Defaults | 21.6 | 21.6 | 11.8 | 9.5 |
| `-UseOnStackReplacement` | 17.2 | 19.3 | 14.0 | 11.5 |
| `LoopOptsCount=5 -UseLoopPredicate LoopMaxUnroll=4` | 18.6 | 18.5 | 12.9 | 9.6 |
| Tier 4 thresholds 10 to 20 times higher | 11.3 | 6.7 | 14.7 | 14.7 |
| `FreqInlineSize=100 InlineSmallCode=1000 MaxInlineLevel=9` | 10.4 | 10.2 | 12.3 | 9.8 |

120 s at 80 queries/s:

| Flags | C2, storage | C2, broker | Queries, storage | Queries, broker |
|---|---|---|---|---|
| Defaults | 24.8 | 27.2 | 24.5 | 17.5 |
| **`FreqInlineSize=100`** | 13.6 | 14.8 | 24.7 | 17.6 |
| The three inlining limits above | 12.0 | 12.0 | 24.7 | 17.6 |
| Those and `LoopOptsCount=10` | 11.8 | 12.1 | 24.0 | 17.0 |
| `FreqInlineSize=50 InlineSmallCode=500 MaxInlineLevel=6` | 9.8 | 9.1 | 27.3 | 18.4 |

`FreqInlineSize=100` alone gives most of the gain. `InlineSmallCode` was left alone because it makes
inlining depend on compilation order, and a Vector API helper that is not inlined allocates every
vector. Higher thresholds only postpone compilation, and profiled C1 code runs meanwhile.

## Collector and heap

Commit 5ad4410 on an otherwise idle machine. Four clusters ran at once, each pinned with its driver to
8 cores: three storage nodes and a broker with `-Xms256m -Xmx3g`, 11.5 million rows of 40 columns in
the page cache, three replicas, result cache on, loads committing. The command was
`bench --rate 400 --connections 2200 --warmup 45 --duration 60`. Variants rotated over the core sets
in three rounds. CPU includes loads and remaining compilation, and the host drifted by 20% between
rounds, so each group has its own baseline.

| Variant | CPU, ms per query | p99 of short queries, ms | Broker's longest safepoint, ms |
|---|---|---|---|
| G1 | 10.90, 10.28, 8.92 | 216, 102, 76 | 186, 141, 160 |
| Parallel | 10.67, 9.84, 8.91 | 279, 103, 88 | 314, 194, 178 |
| ZGC | 10.43, 10.03, 8.56 | 102, 81, 78 | 16, 34, 17 |
| **G1, `-Xms3g`, transparent huge pages** | 9.82, 9.72, 7.54 | 105, 62, 49 | 143, 190, 200 |
| | | | |
| G1 | 10.31, 10.00, 8.97 | 166, 94, 64 | 144, 141, 101 |
| `FreqInlineSize=325` (the JDK's default) | 10.62, 10.09, 8.68 | 109, 122, 83 | 159, 143, 156 |
| Compact object headers | 10.60, 9.78, 8.84 | 263, 91, 67 | 333, 124, 79 |

The guess that Parallel's cheaper write barrier would save CPU was wrong: the hot loops write
primitive arrays, which have no barrier. A larger initial heap with huge pages won every round, by 5
to 15% of CPU; the two flags were not measured apart. Local clusters now start heaps at up to 3 GB.
`server` starts at 10% of memory, since it cannot know whether it shares the machine.

ZGC has by far the shortest pauses at the same CPU. It has no compressed references, so caches hold
fewer entries, and it was not measured on one core, where the JVM selects Serial and collection took
under 2% of the CPU in the first two tables.

Brokers have used ZGC since 0d335cd. In a later run, G1 paused a broker for 70 to 110 ms at a time and
once for 551 ms, which alone exceeds the p99 target of 100 ms. The other roles keep the JVM's default.

`G1HeapRegionSize=8m` came earlier: with the 1 MB regions of a 1.6 GB heap, a chunk's 512 KB column
array is humongous, and concurrent marking took about 28% of a storage node's CPU during loads.

## Collectors on 32 idle cores

On 8 vCPUs of a busy machine, at 300 to 400 queries/s, G1 paused the broker for up to 207 ms and the
storage node for up to 243 ms, and short queries had a p99 of 63 to 84 ms. The guess was that the
collector also sets the tail of the one-machine benchmark. It does not.

Commit 9b4b97c on an idle 32-vCPU machine: 100.8 million rows, one storage node, heaps of 8 GB, 2,200
connections, a load every 5 s. The variants alternated three times, each with a 20 s warm-up and 15 s
per rate.

| Broker; storage node | p99 of short queries at 600/s, ms | At 1,500/s | CPU ms per query at 1,500/s | Longest safepoints, ms |
|---|---|---|---|---|
| **G1; G1** | 40, 48, 51 | 66, 66, 112 | 10.5, 11.1, 13.0 | 60; 36 |
| ZGC; G1 | 43, 43, 45 | 60, 95, 97 | 11.2, 12.9, 12.5 | 16; 44 |
| Both G1 with `MaxGCPauseMillis=20` | 44, 44, 63 | 63, 79, 66 | 10.8, 11.6, 11.9 | 38; 123 |
| ZGC; ZGC | 133, 36, 36 | 65, 158, 65 | 11.0, 12.7, 11.2 | 35; 98 |

No variant wins every run, so local clusters keep G1. The long pauses were put down to having few cores.

That was at best half right. On all 32 idle vCPUs of the first machine, at dc06606, three 60 s runs at
600 queries/s gave a p99 of 147, 184 and 45 ms, with the stalls just after commits. With `-Xms8g
-XX:+AlwaysPreTouch` on broker and storage node, the next three gave 29, 24 and 31 ms, and no
safepoint took 50 ms. The two series did not alternate. At 2,600 queries/s the p99 was 622 ms in the
one run with growing heaps, and at most 53 ms for any short class in three with fixed ones. The machine
of the table above keeps its memory, which would explain why a growing heap costs nothing there. Local
clusters still start small, because touching 16 GB is wrong for a demo or a laptop.

## A miscompilation

After two large loads, two of four storage nodes began to decode RPC messages wrongly: byte arrays of
24 to 63 bytes came back with bytes 8 to 15 zero. The decoder copied with the segment-to-segment
`MemorySegment.copy` into a new array. Below 64 bytes, the JDK's `SegmentBulkOperations.copy` uses a
Java loop of 8-byte stores, and the fault appeared only once C2 had compiled the caller. `LoadTest`
reproduced it in two runs of two.

Two changes went in together, and the test has passed since:
`-Djava.lang.foreign.native.threshold.power.copy=0`, which disables that loop, and the removal of
compact object headers, which move an array's first element to offset 12. Later runs showed that the
property cures it ([J2](bugs/J2-miscompiled-copy.md)). A standalone program with the same code, 20 million copies for each of four length
distributions, did not reproduce it with either header size. Compact headers gain nothing measurable
above, so they stay off.

## Start-up

Seven nodes took 8.0 to 9.9 s to start, and 6 to 9 CPU-seconds each, at load average 60 to 105. A
profile of a storage node: C2 30%, C1 23%, TLS and key derivation 18%, picocli 7%. A dynamic class
data archive per role cut the total from 50 CPU-seconds to 38 and 42 in two runs. It needs a training
run after each build and about 37 MB per role, and was not adopted.

## Heaps that grow and shrink

On a slice (12 storage machines of 4 cores and 16 GB, two brokers of 8 cores and 32 GB, reference mix at 600/s), every class
stalled for 1.5 to 3 s a few times in five minutes. The guesses were the profiler, commits of learned parts and a one-core catalog
leader. All were wrong. With GC logs and a once-a-second record of free memory, four of the last five stalls of a run began when a broker's
free memory started to fall at 200 MB/s, in system time, and ended when it stopped. ZGC lets garbage fill the maximum heap, a little further in each
cycle, and commits that memory in the allocating thread, which also keeps a safepoint waiting. These virtual machines get their pages
from the host at the first touch. Storage nodes had the same cost inside G1 pauses of up to 470 ms, again and again, because G1 shrank the heap
at most remarks, and large arrays start a cycle about every second.

Each row is one run, in this order, and more rollups existed in each.

| Flags | Storage nodes' safepoints | Result |
|---|---|---|
| Initial 10%, maximum 40% | 21 s in 380 s | 10 s windows with a short p99 of 2 to 6 s, also once warm |
| Initial and maximum 25%, `AlwaysPreTouch` | 21 to 31 s in 230 s; up to **2.4 s** | Worse. `InitialRAMPercentage` is no floor: G1 shrank to 1.1 GB and touched all new pages inside a pause. Brokers paused at most 11 ms. |
| Initial 25%, no shrinking, ZGC's soft maximum at the initial size (d1c008e8) | 2 to 3 s in 220 s | 600/s from the moment of readiness: no failure, short p99 69 to 911 ms. At 1,200/s the brokers passed the soft maximum and stalled for 30 s, since waiting queries hold memory and so cause more growth. |
| **The same, but a broker's heap is fixed at 35%** | | Chosen |

Touching the whole heap of a storage node at start would remove its few remaining pauses, but four nodes on one host would then exhaust its
memory before any query. The launcher takes a loopback address as the sign of a shared machine.
