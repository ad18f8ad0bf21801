package dev.skipline.storage.disk;

import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The tuning constants of disk reads; see journal/disk-scheduling.md. */
public final class DiskPolicy {
  /** A cloud disk's ratio of bandwidth to reads per second: a smaller read costs as much. */
  public static final int MIN_READ_COST_BYTES = 64 << 10;

  /** Longer ranges are split, so that other requests' reads can go between the pieces. */
  public static final int MAX_READ_BYTES = 512 << 10;

  /** Two needed ranges with a gap of up to this size are read as one. */
  public static final int MAX_GAP_BYTES = 16 << 10;

  /**
   * A fetch of some rows from this many columns is bound by reads rather than bytes. It reads gaps
   * of up to one read's cost, and column chunks of up to {@link #MAX_WIDE_CHUNK_BYTES} whole.
   */
  public static final int MIN_WIDE_COLUMN_COUNT = 32;

  public static final int MAX_WIDE_CHUNK_BYTES = 256 << 10;

  /** The bounds of the cost that may be in the device's queue. */
  static final long MIN_WINDOW_BYTES = 512 << 10;

  static final long MAX_WINDOW_BYTES = 32 << 20;

  /** The window shrinks when a read takes longer than this. */
  static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A request that has read less is at level 0, and each further level holds four times more. */
  static final long FIRST_LEVEL_BYTES = 128 << 10;

  /** What a probe of a membership filter reads. No read this small is put on probation. */
  public static final int PROBE_BYTES = 32 << 10;

  /** Reads of the least cost are those of lookups, whose level rises more slowly by this factor. */
  static final int LOOKUP_DISCOUNT = 16;

  /** How far reads may run ahead of a configured rate; twice as far at level 0. */
  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How much unused time at a configured rate may be used later. */
  static final long MAX_PACING_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The shares of a busy disk, beside the 100 of a default workload group. */
  static final WorkloadGroup MAINTENANCE_GROUP = new WorkloadGroup("system:maintenance", 20, 100);

  static final WorkloadGroup SCRUB_GROUP = new WorkloadGroup("system:scrub", 1, 100);

  /** Files are written in turns for this long after a query's read. */
  static final long RECENT_READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The cost per second that is assumed until the disk has been saturated. */
  static final double INITIAL_BYTES_PER_SECOND = 500 << 20;

  /** What a request reads beyond this is on probation in the page cache. */
  static final long PROBATION_THRESHOLD_BYTES = 4 << 20;

  /** The ranges on probation may fill one part in this many of the page cache. */
  static final int PROBATION_CACHE_DIVISOR = 8;

  static final Duration MIN_PROBATION_TIME = Duration.ofSeconds(1);

  /** Memory is short when less than one part in this many is free. */
  static final int FREE_MEMORY_DIVISOR = 16;

  private DiskPolicy() {}

  /** Returns the cost, in bytes, of {@code readCount} reads of {@code byteCount} bytes in all. */
  public static long computeCost(long byteCount, int readCount) {
    return Math.max(byteCount, (long) readCount * MIN_READ_COST_BYTES);
  }
}
