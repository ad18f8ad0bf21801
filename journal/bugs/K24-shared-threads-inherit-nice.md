# K24: shared threads inherit the low priority of loads

**Found by** a model, as a tester. The effect on latency was not measured.

**Cause.** On Linux a new thread has its creator's nice value, and an unprivileged one cannot lower that value. Pools start threads from
whichever thread submits work. On a broker, `SplitSpool` submits to the RPC workers from the load's input thread. On a storage node,
`ReplicaWriter` starts virtual threads, and so their carriers, from a write thread. Queries then use those threads until they expire.

| Option | Verdict |
|---|---|
| Submit through a thread of normal priority | Built for the RPC workers (`SharedThreadPool`). It cannot cover carriers, which any unpark of a virtual thread can start, so a statement's catalog read now has a platform thread instead. |
| `SCHED_RESET_ON_FORK` | Resets only negative nice values. |
| Restore the priority when a shared thread starts | Needs `CAP_SYS_NICE` or a raised `RLIMIT_NICE`. |
| Run write tasks in `CpuScheduler` as the background group, without nice | Removes the cause. Not built: the encoders need preemption points, and journal/load-interference.md must be measured again. |
| A thread factory for the common pool that starts threads elsewhere | The pool starts them through its thread container, which bypasses `Thread.start` (by reading). |
| **Start all threads of the common pool and all carriers before the first thread lowers its priority, and keep them** | Chosen (`JdkThreadPools`). A pool ends threads only after 30 s without any task, so each gets one every 5 s. |

It costs two idle threads per core. A thread that a pool adds for a blocked one is started by that one, at normal priority.

**Test.** `ThreadPriorityTest` covers the RPC workers, the common pool, for which it was expected to fail, and virtual threads. No test waits for the 30 s.
