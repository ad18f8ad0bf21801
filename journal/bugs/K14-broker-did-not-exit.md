# K14: a broker with a hung disk did not exit on SIGTERM

**Found by** CI, once, in a test of a change that was never merged. That code is lost, so its failure cannot be repeated.

**Reproduced** on b457c9a, in a cluster whose `fsync` blocked. The catalog members and storage nodes, which were idle, exited in 0.5 s.
The broker still ran after 35 s. A thread dump showed why:

```
"shutdown"         BLOCKED   SessionManager.syncLog (waiting to lock the SessionManager) <- SessionManager.close
"session-timer-0"  RUNNABLE  FileDescriptor.sync <- QueryLog.syncLines <- SessionManager.syncLog (holds that lock)
```

The shutdown thread was not in a disk call: it waited for the monitor of a periodic sync. The lost change had bounded the final
write. A wait for this monitor would escape such a bound, and only if the timer was inside its sync, which fits a single failure. That part is a guess.

**Other unbounded waits,** by the code: the `warm-up` file, the deletion of a write's temporary files, Ratis's close, the log itself,
class loading, the JVM's exit hooks, and a safepoint that waits for a thread in a page fault on a mapped file. The exit after a fatal
error logged first, so it could hang as well.

**Options.**

| Option | Verdict |
|---|---|
| A timeout on each disk call of the shutdown | Rejected: that was the lost change, and the list above has no end. |
| A Java thread that calls `Runtime.halt` | Not enough alone: `halt` needs a safepoint, and so may the thread. |
| `alarm(2)` at the start of the shutdown | Chosen, with `_exit` as the handler, because the default action of SIGALRM does not end PID 1 of a container. |

The hook closes the services on another thread. After 22 s it logs that thread's stack and lets the JVM exit. The alarm follows at
25 s, or 10 s after a fatal error. The native calls are linked at the start.

**Test.** `HungDiskShutdownTest.nodesWithHungDisksStop` blocks `fsync` in every role, and in one broker also the log. That broker must
exit by the alarm, and the other must log where it waited. A script with the same steps failed on b457c9a.
Without the alarm and the timeout of the close, the test failed: a broker still ran after a minute.
No test blocks a safepoint, or the log after a fatal error.

**Independent check,** by a model. `fsync` blocked in all five processes of a cluster during four concurrent streams of loads. After SIGTERM, all exited in
22.4 to 22.6 s, or by the alarm in 25.0 to 25.2 s if the log blocked too. After each restart, every acknowledged load was present, and no load was partial.

**Limits.** A JVM that already waits for a safepoint never runs its SIGTERM handler. A thread in an uninterruptible disk wait keeps even a
killed process until the kernel returns. A broker that abandons its close loses the query log lines that its disk did not take.
