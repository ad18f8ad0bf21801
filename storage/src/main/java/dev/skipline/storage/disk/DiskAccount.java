package dev.skipline.storage.disk;

import dev.skipline.core.task.ResourceAccount;
import dev.skipline.storage.disk.DiskScheduler.Purpose;
import java.util.function.Supplier;

/** The disk reads of one request, or of one kind of background work. Thread-safe. */
public final class DiskAccount {
  private static final ScopedValue<DiskAccount> CURRENT = ScopedValue.newInstance();

  final Purpose purpose;
  final ResourceAccount resources;

  /** Orders the requests of one level. */
  final long createdNanos = System.nanoTime();

  private final DiskScheduler scheduler;
  private volatile DiskUsage usage = DiskUsage.ZERO;
  private int waitingCount;
  private long waitStartNanos;

  DiskAccount(DiskScheduler scheduler, Purpose purpose, ResourceAccount resources) {
    this.scheduler = scheduler;
    this.purpose = purpose;
    this.resources = resources;
  }

  /** Returns the account bound to this thread. Any other thread does maintenance. */
  public static DiskAccount getCurrent() {
    return CURRENT.orElse(DiskScheduler.SHARED.getMaintenanceAccount());
  }

  /** Runs {@code work} with its disk reads charged to this account. */
  public <T> T callBound(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  public DiskScheduler getScheduler() {
    return scheduler;
  }

  public DiskUsage getUsage() {
    return usage;
  }

  /** Waits until the reads may start. Fails if the thread's task is canceled meanwhile. */
  public DiskScheduler.Permit acquirePermit(long byteCount, int readCount) {
    return scheduler.acquirePermit(this, byteCount, readCount);
  }

  /** Waits until a write may start. It takes the disk's time, but is not counted as a read. */
  public DiskScheduler.Permit acquireWritePermit(long byteCount) {
    return scheduler.acquirePermit(this, byteCount, 0);
  }

  /** Returns whether further reads are probably of data that nobody will need again soon. */
  public boolean isOnProbation() {
    return purpose != Purpose.QUERY || usage.byteCount() > DiskPolicy.PROBATION_THRESHOLD_BYTES;
  }

  public synchronized void beginWait() {
    if (waitingCount++ == 0) {
      waitStartNanos = System.nanoTime();
      resources.getDiskWait().beginWait();
    }
  }

  public synchronized void endWait() {
    if (--waitingCount == 0) {
      resources.getDiskWait().endWait();
      addUsage(new DiskUsage(0, 0, System.nanoTime() - waitStartNanos));
    }
  }

  synchronized void addUsage(DiskUsage added) {
    usage = usage.plus(added);
    resources.addDiskReads(added.readCount(), added.byteCount());
    scheduler.addUsage(purpose, added);
  }

  /** Returns the priority of the next reads; level 0 is the highest. */
  int computeLevel(long byteCount, int readCount) {
    if (purpose != Purpose.QUERY) {
      return Integer.MAX_VALUE;
    }
    boolean isLookup = byteCount <= (long) readCount * DiskPolicy.MIN_READ_COST_BYTES;
    long service = (usage.byteCount() + byteCount) / (isLookup ? DiskPolicy.LOOKUP_DISCOUNT : 1);
    return (Long.SIZE + 1 - Long.numberOfLeadingZeros(service / DiskPolicy.FIRST_LEVEL_BYTES)) / 2;
  }
}
