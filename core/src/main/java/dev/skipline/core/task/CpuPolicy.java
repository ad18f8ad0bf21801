package dev.skipline.core.task;

/** The tuning constants of {@link CpuScheduler}; see journal/scan-scheduling.md. */
final class CpuPolicy {
  /** A sliced task returns to the scheduler after about this time. */
  static final long SLICE_NANOS = 1_000_000;

  /** The interval at which threads are sampled, and the time after which one may be preempted. */
  static final long TICK_NANOS = 4_000_000;

  /** Level 0 holds the statements below this size per core. A node's data grows with its cores. */
  static final long FIRST_LEVEL_NANOS_PER_CORE = 1_250_000;

  /** A request's fixed costs do not shrink with the node, so smaller ones have the same levels. */
  static final int MIN_SCALED_CORE_COUNT = 4;

  /** Each further level holds statements that are larger by this factor. */
  static final int LEVEL_SIZE_RATIO = 4;

  /** The first level of long statements. */
  static final int LONG_LEVEL = 2;

  /**
   * The first level in which statements age: each such wait counts like halving the remaining time.
   * Without that, a statement whose estimate is too high would starve among its equals. Earlier
   * levels hold interactive statements, which must not queue behind a backlog of older ones.
   */
  static final int FIRST_AGING_LEVEL = LONG_LEVEL + 1;

  static final long AGING_HALF_LIFE_NANOS = 3_000_000_000L;

  /** Bounds the age that counts, or a statement of minutes would block far smaller ones. */
  static final long MAX_AGE_NANOS = 3 * AGING_HALF_LIFE_NANOS;

  /** A long statement that has waited this long is not interactive, and moves to an aging level. */
  static final long MAX_INTERACTIVE_WAIT_NANOS = 1_500_000_000;

  /** Waiting statements are checked for that once in so many ticks. */
  static final int AGING_TICK_COUNT = 64;

  /** Bounds the wait of a level after a turn that could not be preempted. */
  static final long MAX_LEVEL_DEBT_NANOS = 20_000_000;

  /** Long statements leave one core in this many to runnable background threads. */
  static final int BACKGROUND_CORE_DIVISOR = 4;

  /** Those of the aging levels leave one in this many to the builds of learned data. */
  static final int LEARNING_CORE_DIVISOR = 2;

  /** While one of their next statements has waited this long, learning has the smaller share. */
  static final long MAX_WAIT_FOR_LEARNING_NANOS = 2_500_000_000L;

  /** All levels but the first leave up to one core in this many to the JIT compiler. */
  static final int COMPILER_CORE_DIVISOR = 2;

  /** They do so only while this many short statements per core wait, as after a cold start. */
  static final int SHORT_BACKLOG_PER_CORE = 4;

  /** A fraction of a core is left to background threads in periods of this length. */
  static final long BACKGROUND_PERIOD_NANOS = 20_000_000;

  /** A thread that reaches no preemption point for this long is left to the operating system. */
  static final long UNPREEMPTIBLE_NANOS = 100_000_000;

  /** With this many running threads, preemptible or not, only one more runs at a time. */
  static final int MAX_THREADS_PER_CORE = 8;

  /** The time constant of the reported load. */
  static final double LOAD_AVERAGE_NANOS = 200e6;

  /** The time constant of the rate at which a backlog is served. */
  static final double SERVICE_RATE_AVERAGE_NANOS = 1.5e9;

  /** The sampling thread stops after this time without work. */
  static final long IDLE_NANOS = 2_000_000_000;

  private CpuPolicy() {}
}
