package dev.skipline.engine.spill;

/** The tuning constants of operators that spill. See journal/spilling-operators.md. */
public final class SpillPolicy {
  /** An operator never holds more, since its arrays have 31-bit indexes. Tests set it lower. */
  public static final long MAX_OPERATOR_BYTES = Long.getLong("skipline.maxOperatorBytes", 1L << 30);

  /** The default quota is this fraction of the file system. */
  public static final int DEFAULT_QUOTA_DIVISOR = 5;

  /** Spilling less would free nothing worth the disk I/O. */
  static final long MIN_SPILLED_BYTES = 1 << 20;

  /**
   * To finish, an operator needs this many times its input bytes: a copy, and a table or a sort.
   */
  static final int WORKING_MEMORY_FACTOR = 3;

  /** The hash partitions of one pass, and the sorted runs of one merge. */
  public static final int FAN_OUT = 32;

  /** The rows that are collected before they are partitioned and written. */
  static final long PARTITION_BUFFER_BYTES = 8 << 20;

  /** After this many passes, hashing is not expected to split a partition any further. */
  public static final int MAX_PARTITION_DEPTH = 4;

  private SpillPolicy() {}
}
