# When a node exits

## Problem

After an `OutOfMemoryError`, a node could lose its heartbeat task, an event loop or its HTTP dispatcher, or keep a class whose initializer had failed. It stayed up and reported itself ready. A scheduled executor cancels a periodic task at its first failure and tells no one.

## Options

| Option | Verdict |
|---|---|
| `-XX:+ExitOnOutOfMemoryError` | Misses nothing. But one oversized allocation that no budget covers would end every storage node that receives the query, and then their replicas through retries. On f259730 such a statement merely fails. Tests use the flag to prove that no such allocation happens. |
| A watchdog with a soft reference, which the JVM clears before it throws | ZGC also clears soft references at allocation stalls, when its usage includes garbage, so a busy broker could exit for nothing. Rejected by reasoning, not built. |
| Decide where the error is caught | Chosen. |

An `OutOfMemoryError` follows a full collection. If that left over 80% of the heap live, any thread may have failed a small allocation, and the node exits. Otherwise the request was for more than a fifth of the heap, other threads had room, and only its statement fails. `SqlException.from`, which nearly every handler calls, makes that check.

A node also exits on a `LinkageError`, on an `OutOfMemoryError` that no one catches, on any `Error` in a periodic task, and when an essential thread or an event loop ends. `ArchitectureTest` checks that every periodic task is wrapped. The exit is `Runtime.halt`, since shutdown hooks need memory and threads.

A library that swallows the error in the only thread that meets it escapes these checks. If the heap stays full, the node's periodic tasks meet it next: in `NodeHealthTest` a thread fills a catalog member's heap and swallows every error. The node exits with status 3; on f259730 it was still running after 90 s.

## Checks at start

The first version refused x86-64 without AVX2. A filtered grouping of 2.4 million rows on four nodes took 151 ms with `-XX:UseAVX=0`, 133 ms with 1 and 32 ms with 2 (mean of 60, one run each). Such a node is slow but right, so it gets a warning. For the same reason a limit of open files is refused only below 1,024.

The check of `vm.max_map_count` and that of `noexec` have no test, since changing either needs privileges.

## Classes without file descriptors

`FileIdentityTest` failed once in CI: the storage node whose descriptors the test had taken away was gone. A periodic call had loaded a class for the first time, the class path of test nodes consisted of directories, and the `NoClassDefFoundError` ended the node, as it must. A query with new functions during the fault reproduces it every time, and is now part of the test.

A release has jars, but the JVM opens each at its first use, so it had a smaller form of the same window. Nodes now open every jar at start, and test nodes run from jars. Loading all classes at start would also work, but costs every start about a second (an estimate) and still misses the libraries' classes.
