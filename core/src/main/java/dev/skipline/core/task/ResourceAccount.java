package dev.skipline.core.task;

import java.util.concurrent.atomic.AtomicLong;

/** The service that one request or statement has had on this node. Thread-safe. */
public final class ResourceAccount {
  private static final AtomicLong NEXT_SEQUENCE = new AtomicLong();

  private final WorkloadGroup group;
  private final long priorNanos;
  private final long expectedNanos;
  private final int sizeDivisor;
  private final long priorAgeNanos;
  private final long sequence = NEXT_SEQUENCE.getAndIncrement();
  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong diskNanos = new AtomicLong();
  private final long createdNanos = System.nanoTime();
  private final WaitTimer admissionWait = new WaitTimer();
  private final WaitTimer cpuWait = new WaitTimer();
  private final WaitTimer diskWait = new WaitTimer();
  private final Progress progress = new Progress();

  // Guarded by this.
  private long chunksRead;
  private long rowsRead;
  private long bytesRead;
  private long diskBytes;
  private long diskReads;
  private int queuedThreadCount;
  private int runningThreadCount;

  public ResourceAccount(WorkloadGroup group) {
    this(new TaskContext(0, group, TaskContext.NO_DEADLINE, 0));
  }

  public ResourceAccount(TaskContext context) {
    group = context.workloadGroup();
    priorNanos = context.usedNanos();
    priorAgeNanos = context.ageNanos();
    expectedNanos = context.expectedNanos();
    sizeDivisor = context.isNarrow() ? TaskContext.NARROW_SIZE_DIVISOR : 1;
  }

  public WorkloadGroup getGroup() {
    return group;
  }

  public Progress getProgress() {
    return progress;
  }

  /**
   * Returns the CPU time per node that its statement has had or is expected to need, if more, with
   * the discount of a narrow statement. A pause of this node demotes nothing.
   */
  public long getSizeNanos() {
    return applyDiscount(getUsedNanos() + estimateRemainingNanos());
  }

  long applyDiscount(long nanos) {
    return nanos / sizeDivisor;
  }

  /** Returns the CPU time per node that its statement has had. */
  long getUsedNanos() {
    return priorNanos + getCpuNanos();
  }

  /** Returns the further CPU time that its statement is known to need on this node. */
  public long estimateRemainingNanos() {
    return Math.max(expectedNanos - getUsedNanos(), progress.getRemainingCpuNanos());
  }

  /** Returns a number that is larger for a later account. */
  long getSequence() {
    return sequence;
  }

  /** Changes the numbers of its threads that wait for a core and that hold one. */
  synchronized void addCpuDemand(int queuedCount, int runningCount) {
    boolean wasWaiting = isWaitingForCpu();
    queuedThreadCount += queuedCount;
    runningThreadCount += runningCount;
    if (wasWaiting && !isWaitingForCpu()) {
      cpuWait.endWait();
    } else if (!wasWaiting && isWaitingForCpu()) {
      cpuWait.beginWait();
    }
  }

  private boolean isWaitingForCpu() {
    return queuedThreadCount > 0 && runningThreadCount == 0;
  }

  /** Returns the CPU time that the kernel has measured for its scheduled work. */
  public long getCpuNanos() {
    return cpuNanos.get();
  }

  void addCpuNanos(long nanos) {
    progress.recordCpuNanos(cpuNanos.addAndGet(nanos));
  }

  /** Returns the time that its reads would take on an otherwise idle, saturated disk. */
  public long getDiskNanos() {
    return diskNanos.get();
  }

  /** Returns {@link #getDiskNanos} plus the rest that its progress predicts. */
  public long estimateDiskSizeNanos() {
    long usedNanos = getDiskNanos();
    return usedNanos + progress.estimateRemainingDiskNanos(usedNanos);
  }

  public void addDiskNanos(long nanos) {
    diskNanos.addAndGet(nanos);
  }

  public synchronized void addScanReads(long chunkCount, long rowCount, long byteCount) {
    chunksRead += chunkCount;
    rowsRead += rowCount;
    bytesRead += byteCount;
  }

  public synchronized void addDiskReads(long readCount, long byteCount) {
    diskReads += readCount;
    diskBytes += byteCount;
  }

  public synchronized TaskUsage getUsage() {
    return new TaskUsage(
        getCpuNanos(),
        chunksRead,
        rowsRead,
        bytesRead,
        diskBytes,
        diskReads,
        diskWait.getNanos(),
        admissionWait.getNanos(),
        cpuWait.getNanos(),
        getDiskNanos(),
        progress.getRemainingCpuNanos(),
        progress.estimateRemainingDiskNanos(getDiskNanos()));
  }

  /**
   * Returns the time from which its statement's age counts, so that a later stage does not queue
   * anew. It is never earlier than the bound of the age.
   */
  public long getAgeStartNanos() {
    return Math.max(createdNanos - priorAgeNanos, System.nanoTime() - CpuPolicy.MAX_AGE_NANOS);
  }

  public long getElapsedNanos() {
    return System.nanoTime() - createdNanos;
  }

  /**
   * Returns the timer that runs while it waits for the memory or the slot that it needs to start.
   */
  public WaitTimer getAdmissionWait() {
    return admissionWait;
  }

  /** Returns the timer that runs while it waits for a core and holds none. */
  public WaitTimer getCpuWait() {
    return cpuWait;
  }

  /** Returns the timer that runs while some of its work waits for the disk. */
  public WaitTimer getDiskWait() {
    return diskWait;
  }
}
