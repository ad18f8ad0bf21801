package dev.skipline.core.task;

import java.util.concurrent.atomic.AtomicLong;

/** The service that one request or statement has had on this node. Thread-safe. */
public final class ResourceAccount {
  private final WorkloadGroup group;
  private final AtomicLong coreNanos = new AtomicLong();
  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong diskNanos = new AtomicLong();
  private final long createdNanos = System.nanoTime();
  private final WaitTimer admissionWait = new WaitTimer();
  private final WaitTimer cpuWait = new WaitTimer();
  private final WaitTimer diskWait = new WaitTimer();

  // Guarded by this.
  private long chunksRead;
  private long rowsRead;
  private long bytesRead;
  private long diskBytes;
  private long diskReads;

  public ResourceAccount(WorkloadGroup group) {
    this.group = group;
  }

  public WorkloadGroup getGroup() {
    return group;
  }

  /**
   * Returns the time for which its threads held a core of the {@link CpuScheduler}, which orders
   * the run queue. It includes pauses, and the time in which the kernel ran other threads.
   */
  long getCoreNanos() {
    return coreNanos.get();
  }

  void addCoreNanos(long nanos) {
    coreNanos.addAndGet(nanos);
  }

  /** Returns the CPU time that the kernel has measured for its scheduled work. */
  public long getCpuNanos() {
    return cpuNanos.get();
  }

  void addCpuNanos(long nanos) {
    cpuNanos.addAndGet(nanos);
  }

  /** Returns the time that its reads would take on an otherwise idle, saturated disk. */
  public long getDiskNanos() {
    return diskNanos.get();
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
        admissionWait.getNanos());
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

  /** Returns the timer that runs while some of its work waits for a core. */
  public WaitTimer getCpuWait() {
    return cpuWait;
  }

  /** Returns the timer that runs while some of its work waits for the disk. */
  public WaitTimer getDiskWait() {
    return diskWait;
  }
}
