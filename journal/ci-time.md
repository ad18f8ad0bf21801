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

A profile of the main thread then showed a quarter of all samples in Netty's `SslContextBuilder.forServer`. Its first use probes the JDK
by loading a sample key through Bouncy Castle into a PKCS #12 store. The RPC server now builds its `SSLContext` directly, which also
shortens the start of real nodes.

Next, each storage node of one cluster got other flags. All had the archive and the TLS change. CPU seconds (user and system) in two runs:

| Flags | Ready | After 12 loads and queries | Verdict |
|---|---|---|---|
| None (two nodes) | 3.3 to 4.2 | 5.6 to 6.9 | |
| The archive at a fixed address | 4.0; 3.4 | 6.5; 6.4 | No gain. |
| C2's thresholds times 8 | 3.3; 2.9 | 4.9; 5.1 | Less of the product would reach C2. |
| All thresholds times 4, except the product's | 3.2; 2.8 | 5.8; 4.5 | |
| **Times 8, except the product's** | 3.0; 2.7 | 4.7; 4.5 | Chosen. |
| Times 16, except the product's | 2.8; 2.5 | 4.6; 4.7 | No further gain. |
| C1 only | 2.6; 2.0 | 4.4; 3.5 | The lower bound. |

With `-Xbatch -XX:+PrintCompilation`, a method in `dev.skipline` reached tiers 3 and 4 at the same counts with and without the chosen
flags. Unit tests and the exclusive tests run without them. Together with the TLS change, they took `CatalogLossTest` from 244 to 154 CPU s,
`StorageNodeIdentityTest` from 531 to 315, and `MemoryLimitTest` from 341 to 201.

Excluding the JDK's start-up packages from C2 with a compiler directive gained nothing measurable (5.5 against 5.4 s).

## Lint

Error Prone took 498 CPU s under C1, with the format check, and 738 with C2 enabled, both on a saturated machine. It stays on C1.
CPU seconds depend on the load: the same job took 251 beside fewer others.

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

`FaultInjectionTest`'s two runs take 150 s each and keep six cores busy on average. Running both at once on 12 exclusive cores would
use those better. It passed once in 199 s. In another trial, on cores that other processes also used, both runs failed: a distributed
join of 11 and 14 s found a file on none of its three replicas. The cause has not been found. The runs stay serial, on 8 cores, where they took 281 s.

## Result

The first full run with the scheduler, the archive and the shared differential cluster took 777 s and 18,658 CPU s, while other builds used
about a sixth of the machine. Nine classes ended early because of an unrelated defect. The cores were over 90% busy for most of the run, so
the bound is total CPU time: 583 s on 32 cores. That led to the TLS change and the compiler thresholds.

Each of the 256 earlier classes reported as many test cases as under Surefire (1,908 in all), except one that had gained a test.
A planted failed assertion, a failing `@AfterAll`, and a JVM that halted with status 0 beside a running cluster each failed the run, and no process
remained.

With those changes, a run of 2,125 tests passed in 635 s and 14,760 CPU s. One of 2,231 took 656 s, and found a race in the product
([N282](bugs/N282-new-disks-accepted-by-a-stale-witness.md)). A full run on 2 cores has not been made.

## The second round

With 2,664 tests, a run took 747 s and 17,366 CPU s beside other builds. All figures below are single runs on a busy machine, with the variants running at the same time.

A profile of an idle cluster (three members, three storage nodes, a broker) showed 0.37 busy cores, and 45% of the samples were in the interpreter.
The thresholds chosen above had been measured on starts of storage nodes only. They also applied to catalog members, which have no C2 in tests.
Classes wait for about 11,000 s in total, so idle cost matters as much as starts.

CPU seconds of that cluster for its start; for 10 loads and 100 queries; and for 20 idle seconds:

| Variant | Variant's figures | Baseline's | Verdict |
|---|---|---|---|
| **Members at the usual thresholds** (members only) | 11.6; 4.2; 2.7 | 11.8; 5.0; 4.5 | Chosen, also for commands and other JVMs without C2. |
| Brokers and storage nodes at the usual thresholds (those only) | 17.2; 17.6; 2.3 | 13.2; 15.5; 2.9 | They keep the delay. |
| C1 only on all nodes | 21.6; 16.7; 4.3 | 25.3; 22.6; 4.6 (later C2) | Rejected: the tests must see C2's code. |
| C1 only, thresholds times 2.5 | 24.5; 17.7; 4.9 | 23.9; 15.8; 4.3 (C1 only) | Worse. |
| C1 only, Serial collector | 23.6; 17.4; 3.9 | The same | No gain. |
| C1 only, without huge pages, bytecode verification or archive relocation | 23.8; 16.3; 4.4 | The same | No gain. |
| An AOT cache with linked classes and profiles, on members without the Vector API module (members only) | 10.9; 3.3; 2.7 | 11.7; 3.8; 3.0 | Too little for a second archive and other modules than in production. |

The wrong guess was that the AOT cache would halve a start. A start's profile is flat: C1 27%, picocli 10%, the derivation of the cluster's key 5%.

Three more changes went in. They were not measured apart from the thresholds:

- `Main` registers only the subcommand that the first argument names, which also shortens the start of real commands and nodes.
- Client commands run with C1 only, and the archive includes the classes of `load`, `sql` and the JDBC driver. Picocli's class files are too old to be archived once linked.
- The differential and client clusters, and 14 classes that inject no faults, run one catalog member. Members used 27% of `RewriteDifferentialTest`'s CPU time.
  These classes no longer cover reads from a quorum of three; the classes that inject faults do.

| Class | Members | CPU s before | After |
|---|---|---|---|
| `LoadIdTest` | 3 | 73.7 | 66.0 |
| `RewriteDifferentialTest` | 1 | 127.8 | 100.9 |
| `ArrayCastTest` | 1 | 21.2 | 12.4 |

The next full run, with 100 more tests and other product changes, took 758 s and **18,367 CPU s**, more than before. Other processes used 3 to 4 cores.
Jobs that these changes do not affect rose most: lint by 15%, unit tests by 14% and `FaultInjectionTest` by 17%. The 72 other classes with three members rose by 4%,
the 15 with one fell by 6%, and the shared clusters' batches by 3%. If the unaffected jobs show the machine's state, the changes save about 1,800 CPU s. That is an inference, not a measurement.

That run's CPU seconds: storage nodes 6,400 (C2 1,150), catalog members 3,200, brokers 3,100 (C2 470), the exclusive tests' nodes 2,100, unit tests 1,500, the JVMs of integration tests 700,
Maven 550, commands 350. The first 38 s wait for the build, with 5 busy cores. On 4 cores it took 33 s, 35 s with a larger heap, and 45 s with C2.

The shortest differential batch ended last, since its classes had been measured on warm clusters. The starting order now adds 100 s to every batch with a shared cluster.

Lint spent 62 of its 296 CPU s in collections, and a larger heap changed nothing (59 s): 42 of its 44 full collections were caused by the code cache, which is small
without C2. `.mvn/jvm.config` now raises the thresholds of the code cache and the metaspace. The first 75 s of a run then had no collection for the code cache.
A whole run was not timed. The build's time did not change.

## A cost of C1 on catalog members

`BrokerMemoryTest` once failed with `40003` while it created 160 tables of 1,600 columns in one transaction: the catalog elected six times in 20 s. On a busy machine, that transaction caused
three elections in each of two runs with the tests' C1-only members, and none in one run with the default compilers. With C1, GHASH and AES were 23 to 32% of a member's samples, since only C2 has their intrinsics.
`SmallHeapCluster`'s members now have both compilers. The test's statements and assertions are unchanged. Large entries still share a connection with the heartbeats, which a slow network might show.
