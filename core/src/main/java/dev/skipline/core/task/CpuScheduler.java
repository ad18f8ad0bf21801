package dev.skipline.core.task;

import com.google.common.math.DoubleMath;
import dev.skipline.core.error.FatalErrors;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node's cores in the order of a {@link RunQueue}. Thread-safe.
 *
 * <p>Work is either a {@link Task}, which returns after each slice and needs no thread while it
 * waits, or blocking code on its caller's thread. A sampling thread takes the core from any thread
 * that is blocked, and asks those that have run for a tick to queue again at their next {@link
 * Cancellation#checkCurrent}. A thread can thus be preempted while it holds a lock: those that wait
 * for the lock lose their cores, so it runs again.
 */
public final class CpuScheduler {
  private static final ScopedValue<Runner> CURRENT = ScopedValue.newInstance();
  private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();
  private static final CpuScheduler SHARED =
      new CpuScheduler(
          Runtime.getRuntime().availableProcessors(), CompilerMeter.createForProcess());

  /** One sequential share of a request's work. */
  public interface Task {
    /** Works until about {@code deadlineNanos} and returns whether work remains. Never throws. */
    boolean runSlice(long deadlineNanos);

    ResourceAccount getAccount();
  }

  private enum State {
    /** Holds a core. */
    RUNNING,
    /** Holds a core, but has ignored a preemption for so long that it counts as spare. */
    UNPREEMPTIBLE,
    /** Is parked in the run queue. */
    QUEUED,
    /** Holds no core: it is blocked, or has not reached a preemption point since it was. */
    DETACHED
  }

  /** What waits in the run queue: a task that needs a thread, or a parked thread. */
  private sealed interface Waiter {}

  private record WaitingTask(Task task) implements Waiter {}

  /** One thread's state in the scheduler. The scheduler's monitor guards its fields. */
  private final class Runner implements Waiter {
    ResourceAccount account;

    /** Whether it runs tasks, which queue again after each slice. */
    final boolean isSliced;

    @Nullable Thread thread;
    volatile State state = State.DETACHED;
    volatile boolean isPreempted;
    int level;
    long grantNanos;
    long chargedUntilNanos;

    /** The thread's CPU clock when it was last charged. Guarded by the runner. */
    private long chargedCpuNanos;

    Runner(ResourceAccount account, boolean isSliced) {
      this.isSliced = isSliced;
      this.account = account;
    }

    synchronized void attachCurrentThread() {
      thread = Thread.currentThread();
      chargedCpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
    }

    /** Takes a system call, so a thread charges itself outside the scheduler's monitor. */
    synchronized void chargeCpuTime() {
      // The clock of a virtual thread reads -1.
      long nanos = thread == null ? -1 : THREAD_CLOCKS.getThreadCpuTime(thread.threadId());
      if (nanos > chargedCpuNanos) {
        account.addCpuNanos(nanos - chargedCpuNanos);
        if (account.estimateRemainingNanos() > 0 && isLongRequest(account)) {
          servedBacklogNanos.addAndGet(nanos - chargedCpuNanos);
        }
        chargedCpuNanos = nanos;
      }
    }

    CpuScheduler getScheduler() {
      return CpuScheduler.this;
    }

    boolean isRunnable() {
      return thread == null || thread.getState() == Thread.State.RUNNABLE;
    }
  }

  private final int coreCount;

  /** Its threads are bounded by the cores and by the admitted tasks that are blocked. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("scan-", 0).factory());

  private final RunQueue<Waiter> queue;
  private final Set<Runner> runners = new HashSet<>();

  /** The values tell whether a thread builds learned data. */
  private final Map<Thread, Boolean> backgroundThreads = new ConcurrentHashMap<>();

  private final CompilerMeter compiler;
  private ReservedCores reserved = ReservedCores.NONE;
  private int runningCount;
  private int unpreemptibleCount;
  private boolean isSampling;
  private long lastActivityNanos;
  private volatile double load;

  /** The CPU time since the last tick for the work that long statements were known to need. */
  private final AtomicLong servedBacklogNanos = new AtomicLong();

  private volatile double backlogServiceShare = 1;

  /** Creates a scheduler that leaves no cores to the JIT compiler. */
  public CpuScheduler(int coreCount) {
    this(coreCount, new CompilerMeter(() -> 0));
  }

  private CpuScheduler(int coreCount, CompilerMeter compiler) {
    this.compiler = compiler;
    this.coreCount = coreCount;
    queue = new RunQueue<>(coreCount);
  }

  /** Returns the scheduler of this process's cores. */
  public static CpuScheduler getShared() {
    return SHARED;
  }

  /** Returns a rank by which small work goes first, and large work after a bounded wait. */
  public static long computeAgingRank(long arrivalNanos, long sizeNanos) {
    return arrivalNanos
        + (long) (CpuPolicy.AGING_HALF_LIFE_NANOS * DoubleMath.log2((double) sizeNanos));
  }

  public int getCoreCount() {
    return coreCount;
  }

  /** Returns the recent mean of running and waiting work per core. At 1, no core is idle. */
  public double getLoad() {
    return load;
  }

  /**
   * Returns the share of the cores that has recently served the known work of long statements, or
   * up to 1 if nothing waited. Short statements, unforeseen stages and other threads take the rest.
   */
  double getBacklogServiceShare() {
    return backlogServiceShare;
  }

  long computeAgedSize(ResourceAccount account) {
    return queue.computeAgedSize(
        account.getSizeNanos(), System.nanoTime() - account.getAgeStartNanos());
  }

  /** Returns the number of waiting requests that have had little CPU time. */
  public synchronized int countNewRequests() {
    return queue.countEntries(CpuPolicy.LONG_LEVEL);
  }

  public synchronized int countNewRequests(WorkloadGroup group) {
    return queue.countEntries(CpuPolicy.LONG_LEVEL, group);
  }

  /** Returns whether the statement of {@code account} is known to need much CPU time. */
  public boolean isLongRequest(ResourceAccount account) {
    return queue.computeLevel(account) >= CpuPolicy.LONG_LEVEL;
  }

  /** Returns whether the statement of {@code account} is small enough to be expected at once. */
  public boolean isInteractive(ResourceAccount account) {
    return queue.computeLevel(account) < CpuPolicy.FIRST_AGING_LEVEL;
  }

  /**
   * Runs {@code work} on the calling thread, which has a low priority in the kernel. While it is
   * runnable, long statements leave it a bounded share of the cores. Short ones still use them all.
   */
  public void runInBackground(Runnable work) {
    backgroundThreads.put(Thread.currentThread(), false);
    try {
      work.run();
    } finally {
      backgroundThreads.remove(Thread.currentThread());
    }
  }

  /** Gives the rest of this thread's {@link #runInBackground} the larger share of learning. */
  public void markLearningThread() {
    backgroundThreads.replace(Thread.currentThread(), true);
  }

  public void submitTask(Task task) {
    Runnable dispatch;
    synchronized (this) {
      queue.add(task.getAccount(), new WaitingTask(task));
      dispatch = grantCore();
    }
    runIfPresent(dispatch);
  }

  /**
   * Runs {@code work} on the calling thread. It starts at once, and needs a core only from the
   * first tick that finds it running. Within other scheduled work, it is a part of that work.
   */
  public <T extends @Nullable Object> T callScheduled(ResourceAccount account, Supplier<T> work) {
    if (CURRENT.isBound()) {
      return work.get();
    }
    Runner runner = new Runner(account, false);
    runner.attachCurrentThread();
    synchronized (this) {
      addRunner(runner);
    }
    try {
      return ScopedValue.where(CURRENT, runner).call(work::get);
    } finally {
      runner.chargeCpuTime();
      Runnable dispatch;
      synchronized (this) {
        runners.remove(runner);
        dispatch = releaseCore(runner, System.nanoTime()) ? grantCore() : null;
      }
      runIfPresent(dispatch);
    }
  }

  /** Drops waiting tasks, whose memory would otherwise stay in use until their turn. */
  public synchronized void removeTasks(Predicate<Task> isAbandoned) {
    queue.removeIf(waiter -> waiter instanceof WaitingTask(Task task) && isAbandoned.test(task));
  }

  /**
   * Returns whether a request with {@code taskCount} tasks could use a core for another: one that
   * is idle, or that it would take from a later level.
   */
  public synchronized boolean canAddTask(ResourceAccount account, int taskCount) {
    if (taskCount >= coreCount) {
      return false;
    }
    if (runningCount + queue.size() < coreCount) {
      return true;
    }
    int level = queue.computeLevel(account);
    int competitorCount = queue.countEntries(level + 1);
    for (Runner runner : runners) {
      if (runner.state == State.RUNNING && runner.level <= level) {
        competitorCount++;
      }
    }
    return competitorCount < coreCount;
  }

  /** Brings the CPU time of the calling thread's account up to date, which lags by a slice. */
  public static void chargeCurrentSlice() {
    if (CURRENT.isBound()) {
      CURRENT.get().chargeCpuTime();
    }
  }

  /** Gives up the calling thread's core, if it has one, without waiting for the next tick. */
  public static void beginWait() {
    if (CURRENT.isBound()) {
      Runner runner = CURRENT.get();
      CpuScheduler scheduler = runner.getScheduler();
      Runnable dispatch;
      synchronized (scheduler) {
        dispatch = scheduler.releaseCore(runner, System.nanoTime()) ? scheduler.grantCore() : null;
      }
      runIfPresent(dispatch);
    }
  }

  /** Resumes after {@link #beginWait} at once, so the cores may be oversubscribed for a slice. */
  public static void endWait() {
    if (CURRENT.isBound()) {
      Runner runner = CURRENT.get();
      synchronized (runner.getScheduler()) {
        if (runner.state == State.DETACHED) {
          runner.getScheduler().resumeRunner(runner);
        }
      }
    }
  }

  /** Waits for the calling thread's next turn if it was preempted, or until a cancellation. */
  static void checkPreemption(Cancellation cancellation) {
    if (CURRENT.isBound()) {
      Runner runner = CURRENT.get();
      if (runner.isPreempted) {
        runner.getScheduler().awaitTurn(runner, cancellation);
      }
    }
  }

  private void awaitTurn(Runner runner, Cancellation cancellation) {
    runner.chargeCpuTime();
    Runnable dispatch;
    synchronized (this) {
      releaseCore(runner, System.nanoTime());
      runner.isPreempted = false;
      runner.state = State.QUEUED;
      queue.add(runner.account, runner);
      dispatch = grantCore();
    }
    runIfPresent(dispatch);
    while (runner.state == State.QUEUED) {
      if (cancellation.isCanceled() || Thread.currentThread().isInterrupted()) {
        leaveQueue(runner);
      } else {
        LockSupport.parkNanos(this, CpuPolicy.UNPREEMPTIBLE_NANOS);
      }
    }
  }

  private synchronized void leaveQueue(Runner runner) {
    if (runner.state == State.QUEUED) {
      queue.removeIf(runner::equals);
      runner.state = State.DETACHED;
    }
  }

  private static void runIfPresent(@Nullable Runnable action) {
    if (action != null) {
      action.run();
    }
  }

  private RunQueue.@Nullable Entry<Waiter> pollQueue() {
    return runningCount > 0
            && runningCount + unpreemptibleCount >= CpuPolicy.MAX_THREADS_PER_CORE * coreCount + 2
        ? null
        : queue.poll(runningCount, reserved);
  }

  /** Gives a core to the next waiter, if it may start. The result runs outside the monitor. */
  private @Nullable Runnable grantCore() {
    RunQueue.Entry<Waiter> entry = pollQueue();
    return entry == null ? null : grantCore(entry);
  }

  private Runnable grantCore(RunQueue.Entry<Waiter> entry) {
    return switch (entry.work()) {
      case Runner runner -> {
        assignCore(runner, entry.level());
        yield () -> LockSupport.unpark(runner.thread);
      }
      case WaitingTask(Task task) -> {
        Runner runner = new Runner(task.getAccount(), true);
        addRunner(runner);
        assignCore(runner, entry.level());
        yield () -> startWorker(runner, task);
      }
    };
  }

  private void startWorker(Runner runner, Task task) {
    try {
      threads.execute(() -> ScopedValue.where(CURRENT, runner).run(() -> runTasks(runner, task)));
    } catch (OutOfMemoryError failure) {
      // The task would be lost, and its core would count as busy for good.
      FatalErrors.exitProcess(failure);
      throw failure;
    }
  }

  /** Runs tasks on one thread until the next waiter has its own thread or may not start. */
  private void runTasks(Runner runner, Task firstTask) {
    runner.attachCurrentThread();
    Task task = firstTask;
    while (true) {
      boolean hasWork = task.runSlice(System.nanoTime() + CpuPolicy.SLICE_NANOS);
      runner.chargeCpuTime();
      Runnable dispatch;
      synchronized (this) {
        releaseCore(runner, System.nanoTime());
        if (hasWork) {
          queue.add(task.getAccount(), new WaitingTask(task));
        }
        RunQueue.Entry<Waiter> entry = pollQueue();
        if (entry != null && entry.work() instanceof WaitingTask(Task next)) {
          task = next;
          runner.account = next.getAccount();
          assignCore(runner, entry.level());
          continue;
        }
        runners.remove(runner);
        dispatch = entry == null ? null : grantCore(entry);
      }
      runIfPresent(dispatch);
      return;
    }
  }

  private void addRunner(Runner runner) {
    runners.add(runner);
    if (!isSampling) {
      isSampling = true;
      Thread.ofPlatform().daemon().name("cpu-sampler").start(this::sampleUntilIdle);
    }
  }

  /**
   * Gives a core to a thread that runs without a turn. That of a long statement must queue at its
   * next check, or it would never do so if it blocks in every tick, as for the pages of an
   * exchange.
   */
  private void resumeRunner(Runner runner) {
    assignCore(runner, queue.computeLevel(runner.account));
    runner.isPreempted =
        !runner.isSliced && runner.level >= CpuPolicy.LONG_LEVEL && runningCount > coreCount;
  }

  private void assignCore(Runner runner, int level) {
    runningCount++;
    runner.account.addCpuDemand(0, 1);
    runner.level = level;
    runner.isPreempted = false;
    runner.grantNanos = System.nanoTime();
    runner.chargedUntilNanos = runner.grantNanos;
    runner.state = State.RUNNING;
  }

  /** Returns whether {@code runner} had a core. */
  private boolean releaseCore(Runner runner, long nowNanos) {
    switch (runner.state) {
      case RUNNING -> runningCount--;
      case UNPREEMPTIBLE -> unpreemptibleCount--;
      case QUEUED, DETACHED -> {
        return false;
      }
    }
    chargeRunner(runner, nowNanos);
    runner.account.addCpuDemand(0, -1);
    runner.state = State.DETACHED;
    return true;
  }

  private void chargeRunner(Runner runner, long nowNanos) {
    long nanos = Math.max(0, nowNanos - runner.chargedUntilNanos);
    runner.chargedUntilNanos = nowNanos;
    queue.chargeService(runner.account.getGroup(), runner.level, nanos);
  }

  private void sampleUntilIdle() {
    long sampleNanos = System.nanoTime();
    lastActivityNanos = sampleNanos;
    List<Runnable> dispatches = new ArrayList<>();
    for (long tick = 0; ; tick++) {
      LockSupport.parkNanos(CpuPolicy.TICK_NANOS);
      synchronized (this) {
        long nowNanos = System.nanoTime();
        if (runners.isEmpty()
            && queue.size() == 0
            && nowNanos - lastActivityNanos > CpuPolicy.IDLE_NANOS) {
          isSampling = false;
          load = 0;
          backlogServiceShare = 1;
          reserved = ReservedCores.NONE;
          return;
        }
        sampleRunners(nowNanos, nowNanos - sampleNanos);
        sampleNanos = nowNanos;
        reserved = countReservedCores(nowNanos);
        if (tick % CpuPolicy.AGING_TICK_COUNT == 0) {
          queue.moveOverdueEntries();
        }
        for (Runnable dispatch = grantCore(); dispatch != null; dispatch = grantCore()) {
          dispatches.add(dispatch);
        }
      }
      dispatches.forEach(Runnable::run);
      dispatches.clear();
    }
  }

  private ReservedCores countReservedCores(long nowNanos) {
    int backgroundCount = 0;
    int learningCount = 0;
    for (Map.Entry<Thread, Boolean> entry : backgroundThreads.entrySet()) {
      if (entry.getKey().getState() == Thread.State.RUNNABLE) {
        backgroundCount++;
        learningCount += entry.getValue() ? 1 : 0;
      }
    }
    if (learningCount > 0 && queue.hasAgingEntryWaited(CpuPolicy.MAX_WAIT_FOR_LEARNING_NANOS)) {
      learningCount = 0;
    }
    return new ReservedCores(
        Math.min(compiler.countBusyThreads(nowNanos), coreCount / CpuPolicy.COMPILER_CORE_DIVISOR),
        Math.min(backgroundCount, divideCores(CpuPolicy.BACKGROUND_CORE_DIVISOR, nowNanos)),
        Math.min(learningCount, divideCores(CpuPolicy.LEARNING_CORE_DIVISOR, nowNanos)));
  }

  /** Rounds up or down in turns, so that the mean is exact. */
  private int divideCores(int divisor, long nowNanos) {
    int phase = Math.floorMod(nowNanos / CpuPolicy.BACKGROUND_PERIOD_NANOS, divisor);
    return (coreCount + phase) / divisor;
  }

  private void sampleRunners(long nowNanos, long elapsedNanos) {
    int demand = queue.size();
    for (Runner runner : runners) {
      lastActivityNanos = nowNanos;
      if (runner.state != State.QUEUED) {
        demand += sampleRunner(runner, nowNanos) ? 1 : 0;
      }
    }
    double current = (double) demand / coreCount;
    load = current + (load - current) * Math.exp(-elapsedNanos / CpuPolicy.LOAD_AVERAGE_NANOS);
    double servedShare = (double) servedBacklogNanos.getAndSet(0) / elapsedNanos / coreCount;
    double share = queue.size() == 0 ? 1 : servedShare;
    backlogServiceShare =
        share
            + (backlogServiceShare - share)
                * Math.exp(-elapsedNanos / CpuPolicy.SERVICE_RATE_AVERAGE_NANOS);
  }

  /** Returns whether the thread uses the CPU. */
  private boolean sampleRunner(Runner runner, long nowNanos) {
    // A thread that was just granted a core, or that waits for this monitor, looks blocked.
    boolean isRecent =
        runner.state == State.RUNNING && nowNanos - runner.grantNanos < CpuPolicy.TICK_NANOS;
    if (isRecent) {
      return true;
    }
    if (!runner.isRunnable()) {
      if (releaseCore(runner, nowNanos)) {
        runner.chargeCpuTime();
      }
      return false;
    }
    if (runner.state == State.DETACHED) {
      resumeRunner(runner);
      return true;
    }
    chargeRunner(runner, nowNanos);
    runner.isPreempted = true;
    if (runner.state == State.RUNNING
        && nowNanos - runner.grantNanos > CpuPolicy.UNPREEMPTIBLE_NANOS) {
      runner.state = State.UNPREEMPTIBLE;
      runningCount--;
      unpreemptibleCount++;
    }
    if (runner.state == State.UNPREEMPTIBLE) {
      runner.chargeCpuTime();
    }
    return true;
  }
}
