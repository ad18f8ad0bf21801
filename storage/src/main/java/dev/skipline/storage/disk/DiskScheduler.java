package dev.skipline.storage.disk;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.FairQueue;
import dev.skipline.core.task.ResourceAccount;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders a node's disk reads. A device serves its queue in arrival order, so that queue is kept
 * short and the reads wait here. Thread-safe.
 *
 * <p>The <i>window</i> bounds the cost in flight, and adapts so that a read takes at most {@link
 * DiskPolicy#TARGET_LATENCY_NANOS}. Reads at level 0 go first and may use twice the window. The
 * others share the disk by the weights of their groups. Within a group, the request that has read
 * least goes first, and the oldest among those of one level, so that equal scans end one by one.
 */
public final class DiskScheduler {
  /** What a read is for. */
  public enum Purpose {
    QUERY,
    MAINTENANCE,
    SCRUB
  }

  private static final Comparator<Permit> ORDER =
      Comparator.<Permit>comparingInt(permit -> permit.level)
          .thenComparing(
              (left, right) -> Long.signum(left.account.createdNanos - right.account.createdNanos))
          .thenComparingLong(permit -> permit.sequence);

  /** The scheduler of this process's data directory. */
  public static final DiskScheduler SHARED = new DiskScheduler();

  private final FairQueue<Permit> firstLevelWaiters = new FairQueue<>(ORDER);
  private final FairQueue<Permit> otherWaiters = new FairQueue<>(ORDER);
  private final Map<Purpose, DiskUsage> usageByPurpose = new ConcurrentHashMap<>();
  private final DiskAccount maintenanceAccount =
      new DiskAccount(this, Purpose.MAINTENANCE, new ResourceAccount(DiskPolicy.MAINTENANCE_GROUP));
  private final DiskAccount scrubAccount =
      new DiskAccount(this, Purpose.SCRUB, new ResourceAccount(DiskPolicy.SCRUB_GROUP));
  private volatile ProbationQueue probation = ProbationQueue.createForMachine();
  private DiskLimits limits = DiskLimits.NONE;
  private volatile long windowBytes = 4 * DiskPolicy.MIN_WINDOW_BYTES;
  private long runningCost;
  private long queryCost;
  private long nextSequence;
  private double nanosPerCost = 1e9 / DiskPolicy.INITIAL_BYTES_PER_SECOND;
  private long lastShrinkNanos = System.nanoTime();

  // The two limits are independent: small reads use up one while large reads use up the other.
  private Pacer readPacer = new Pacer(0);
  private Pacer bytePacer = new Pacer(0);

  private boolean isTimerSet;

  // The time for which a query's read was waiting or running.
  private long busySinceNanos;
  private long busyNanos;
  private long idleSinceNanos = System.nanoTime() - DiskPolicy.RECENT_READ_NANOS;

  /** The right to have some reads in flight. */
  public final class Permit implements AutoCloseable {
    private final DiskAccount account;
    private final int level;
    private final long sequence = nextSequence++;
    private final long cost;
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private long byteCount;
    private int readCount;
    private long grantNanos;

    /** The cost in flight, with this permit's, when it was granted. */
    private long queuedCost;

    private Permit(DiskAccount account, long byteCount, int readCount) {
      this.account = account;
      this.byteCount = byteCount;
      this.readCount = readCount;
      level = account.computeLevel(byteCount, readCount);
      cost = DiskPolicy.computeCost(byteCount, readCount);
    }

    /** Corrects the reads' size, which falls if another request has read some of the blocks. */
    public void setActualReads(long actualByteCount, int actualReadCount) {
      synchronized (DiskScheduler.this) {
        paceReads(actualByteCount - byteCount, actualReadCount - readCount);
        byteCount = actualByteCount;
        readCount = actualReadCount;
      }
    }

    @Override
    public void close() {
      releasePermit(this);
      if (readCount > 0) {
        account.addUsage(new DiskUsage(byteCount, readCount, 0));
      }
    }
  }

  public synchronized void setLimits(DiskLimits limits) {
    this.limits = limits;
    readPacer = new Pacer(limits.readsPerSecond());
    bytePacer = new Pacer(limits.bytesPerSecond());
  }

  /** Returns an account for one request, whose device time is charged to {@code resources}. */
  public DiskAccount openAccount(ResourceAccount resources) {
    return new DiskAccount(this, Purpose.QUERY, resources);
  }

  /** Returns the account of compaction, other rewrites and repair. */
  public DiskAccount getMaintenanceAccount() {
    return maintenanceAccount;
  }

  public DiskAccount getScrubAccount() {
    return scrubAccount;
  }

  public ProbationQueue getProbationQueue() {
    return probation;
  }

  public void setProbationQueue(ProbationQueue queue) {
    probation = queue;
  }

  /** Returns the cost up to which one permit should combine reads. */
  public long getBatchCost() {
    return Math.max(DiskPolicy.MAX_READ_BYTES, windowBytes / 4);
  }

  /** Returns the totals since the start of the process. */
  public DiskUsage getUsage(Purpose purpose) {
    return usageByPurpose.getOrDefault(purpose, DiskUsage.ZERO);
  }

  public synchronized int getWaitingCount() {
    return firstLevelWaiters.size() + otherWaiters.size();
  }

  /** Returns the cost of the queries' running and waiting reads, over the window. */
  public synchronized double getLoad() {
    return (double) queryCost / windowBytes;
  }

  /** Returns the total time during which a query's read was waiting or running. */
  public synchronized long getBusyNanos() {
    return busyNanos + (queryCost > 0 ? System.nanoTime() - busySinceNanos : 0);
  }

  /** Returns whether a query has needed the disk within the last moments. */
  public synchronized boolean hasRecentQueryReads() {
    return queryCost > 0 || System.nanoTime() - idleSinceNanos < DiskPolicy.RECENT_READ_NANOS;
  }

  void addUsage(Purpose purpose, DiskUsage added) {
    usageByPurpose.merge(purpose, added, DiskUsage::plus);
  }

  Permit acquirePermit(DiskAccount account, long byteCount, int readCount) {
    Permit permit = enqueuePermit(account, byteCount, readCount);
    try {
      Cancellation.awaitCurrent(permit.grant);
      return permit;
    } catch (RuntimeException | Error failure) {
      permit.readCount = 0;
      releasePermit(permit);
      throw failure;
    }
  }

  private synchronized Permit enqueuePermit(DiskAccount account, long byteCount, int readCount) {
    Permit permit = new Permit(account, byteCount, readCount);
    getQueue(permit).add(account.resources.getGroup(), permit);
    if (account.purpose == Purpose.QUERY) {
      busySinceNanos = queryCost == 0 ? System.nanoTime() : busySinceNanos;
      queryCost += permit.cost;
    }
    grantPermits();
    return permit;
  }

  private synchronized void releasePermit(Permit permit) {
    long nowNanos = System.nanoTime();
    if (permit.grant.isDone()) {
      runningCost -= permit.cost;
      adaptWindow(permit, nowNanos);
    } else {
      getQueue(permit).removeIf(permit::equals);
    }
    if (permit.account.purpose == Purpose.QUERY && (queryCost -= permit.cost) == 0) {
      busyNanos += nowNanos - busySinceNanos;
      idleSinceNanos = nowNanos;
    }
    grantPermits();
  }

  /** Shrinks the window at most once per round trip, and grows it only while it is the limit. */
  private void adaptWindow(Permit finished, long nowNanos) {
    if (finished.readCount == 0) {
      return;
    }
    if (finished.queuedCost >= windowBytes) {
      // By Little's law, the latency under a full window gives the device's rate.
      nanosPerCost +=
          ((double) (nowNanos - finished.grantNanos) / finished.queuedCost - nanosPerCost) / 64;
    }
    finished.account.resources.addDiskNanos(
        Math.max(
            (long) (nanosPerCost * DiskPolicy.computeCost(finished.byteCount, finished.readCount)),
            limits.computeNanos(finished.byteCount, finished.readCount)));
    if (nowNanos - finished.grantNanos <= DiskPolicy.TARGET_LATENCY_NANOS) {
      if (getWaitingCount() > 0 && runningCost + finished.cost >= windowBytes) {
        windowBytes = Math.min(DiskPolicy.MAX_WINDOW_BYTES, windowBytes + finished.cost / 32);
      }
    } else if (finished.grantNanos - lastShrinkNanos > 0) {
      windowBytes = Math.max(DiskPolicy.MIN_WINDOW_BYTES, windowBytes / 2);
      lastShrinkNanos = nowNanos;
    }
  }

  private void grantPermits() {
    for (Permit next = findNextPermit(); next != null; next = findNextPermit()) {
      int factor = next.level == 0 ? 2 : 1;
      // One permit can exceed the window, and must not delay level 0 by that.
      if (runningCost >= (next.level == 0 ? 2 * windowBytes + getBatchCost() : windowBytes)) {
        return;
      }
      long nowNanos = System.nanoTime();
      long delayNanos =
          Math.max(readPacer.getLeadNanos(nowNanos), bytePacer.getLeadNanos(nowNanos))
              - factor * DiskPolicy.BURST_NANOS;
      if (delayNanos > 0) {
        setTimer(Math.min(delayNanos, DiskPolicy.BURST_NANOS));
        return;
      }
      paceReads(next.byteCount, next.readCount);
      getQueue(next).poll();
      getQueue(next).chargeService(next.account.resources.getGroup(), (double) next.cost);
      runningCost += next.cost;
      next.queuedCost = runningCost;
      next.grantNanos = nowNanos;
      next.grant.complete(true);
    }
  }

  private void paceReads(long byteCount, int readCount) {
    long nowNanos = System.nanoTime();
    readPacer.addUnits(readCount, nowNanos);
    bytePacer.addUnits(byteCount, nowNanos);
  }

  private @Nullable Permit findNextPermit() {
    return (firstLevelWaiters.isEmpty() ? otherWaiters : firstLevelWaiters).peek();
  }

  private FairQueue<Permit> getQueue(Permit permit) {
    return permit.level == 0 ? firstLevelWaiters : otherWaiters;
  }

  private void setTimer(long delayNanos) {
    if (!isTimerSet) {
      isTimerSet = true;
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> {
            synchronized (this) {
              isTimerSet = false;
              grantPermits();
            }
          });
    }
  }
}
