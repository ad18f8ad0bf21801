package dev.skipline.core.task;

/** The tuning constants of {@link CpuScheduler}; see journal/scan-scheduling.md. */
final class CpuPolicy {
  /** A sliced task returns to the scheduler after about this time. */
  static final long SLICE_NANOS = 1_000_000;

  /** The interval at which threads are sampled, and the time after which one may be preempted. */
  static final long TICK_NANOS = 4_000_000;

  /** The CPU times from which a request is medium and long. */
  static final long MEDIUM_REQUEST_NANOS = 5_000_000;

  static final long LONG_REQUEST_NANOS = 100_000_000;

  /** The shares of the three sizes while all wait. */
  static final int SHORT_WEIGHT = 12;

  static final int MEDIUM_WEIGHT = 4;
  static final int LONG_WEIGHT = 1;

  /** Bounds the wait of a class after a turn that could not be preempted. */
  static final long MAX_CLASS_DEBT_NANOS = 20_000_000;

  /** A thread that reaches no preemption point for this long is left to the operating system. */
  static final long UNPREEMPTIBLE_NANOS = 100_000_000;

  /** With this many running threads, preemptible or not, only one more runs at a time. */
  static final int MAX_THREADS_PER_CORE = 8;

  /** The time constant of the reported load. */
  static final double LOAD_AVERAGE_NANOS = 200e6;

  /** The sampling thread stops after this time without work. */
  static final long IDLE_NANOS = 2_000_000_000;

  private CpuPolicy() {}
}
