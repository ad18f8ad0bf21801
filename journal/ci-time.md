# The time of a full test run

## Problem

`bin/test` took 24 minutes on 32 cores. It ran these steps one after another:

1. Two Maven builds for the archive, and a third for the integration tests.
2. The 112 integration classes, in arbitrary order on eight Surefire forks: 5,300 s of class time. Unit tests, on three forks
   and one module at a time, and lint ran beside them, but their failures were printed only afterwards.
3. The two `exclusive` classes, one test at a time.

## A node's start

CPU seconds (user) of a storage node from its start until it is ready, with the flags of `TestCluster`, in a cluster of seven
nodes. One run each, on a shared machine.

| Variant | CPU s | Verdict |
|---|---|---|
| As before | 7.2 to 7.3 | With a first load and query: C2 3.2, C1 1.9, the main thread 2.9. |
| Without transparent huge pages | 7.6 to 7.7 | No gain. |
| AOT cache, trained on a broker | 6.6 to 6.8 | The incubator module disables AOT class linking, so 1,060 lambda classes were still generated. Bouncy Castle's jars are signed, so their classes were not cached. |
| **Static class data archive of all roles, with unsigned copies of those jars** | 5.4 to 5.5 | Chosen. 64 lambda classes are generated. It holds no code or profiles, so C2 compiles the product as before. |

The wrong guess was that class loading dominates. Two thirds of a start is the JIT compilers' work on the JDK itself
(the class file API, elliptic curves, method handles), spread over many packages. Stopping nodes at C1 would save more, but
C2 has miscompiled the product before (jvm-flags.md), and the tests must be able to see that.

## Scheduling

| Option | Verdict |
|---|---|
| More Surefire forks | A fork count cannot tell a class that keeps five cores busy from one that waits, and Maven runs dependent modules' tests one after another. |
| A Surefire pool per tag | Needs a tag on every class and a fixed division of the cores. |
| Admission by the machine's current load | Other processes would change the schedule, and with it which classes share the machine. |
| **One queue with measured costs** | Chosen. A job starts when the average loads of the running jobs leave room for its own. Tests that mostly wait have a small load, so more of them run at once. |

Each job starts its own session. With autogroup scheduling, Linux divides CPU time among sessions, and every node has one, so
all test JVMs together would otherwise get the share of one node.

The tests that extend `SqlTestBase` keep a cluster per class: several pause or kill nodes, and they create users of the same names.

## The exclusive tests

`FaultInjectionTest`'s two runs take 150 s each and keep six cores busy on average. Running both at once on the 12 exclusive cores would
use those better. In the one trial, on cores that other processes also used, both runs failed: a distributed join of 11 and 14 s
found a file on none of its three replicas. The runs therefore stay serial, as before.
