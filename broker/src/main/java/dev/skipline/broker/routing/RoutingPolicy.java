package dev.skipline.broker.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * The tuning constants of failure detection, hedging and load balancing; see journal/routing.md.
 */
public final class RoutingPolicy {
  /** A node whose ping has gone unanswered this long gets no new requests if there is a choice. */
  static final long SUSPECT_SILENCE_NANOS = MILLISECONDS.toNanos(70);

  /** After this long, its running requests are hedged regardless of the hedge budget. */
  static final long UNRESPONSIVE_SILENCE_NANOS = MILLISECONDS.toNanos(200);

  /** An older request is hedged only once the silence reaches its age over this divisor. */
  public static final int TOLERATED_SILENCE_DIVISOR = 3;

  /** Until then, hedges avoid silent nodes too: the broker's own link may be at fault. */
  public static final long LASTING_SILENCE_NANOS = MILLISECONDS.toNanos(2000);

  static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** For this long, a failed probe of a node that the catalog considers down is conclusive. */
  static final long PROBE_VALIDITY_NANOS = MILLISECONDS.toNanos(2000);

  /** The interval at which a query examines its running requests. */
  public static final long HEDGE_CHECK_NANOS = MILLISECONDS.toNanos(15);

  /**
   * The interval grows to this fraction of a stage's age, up to the following time. In an overload,
   * the wake-ups of waiting statements would otherwise take the broker's cores from new ones.
   */
  public static final int CHECK_AGE_DIVISOR = 10;

  public static final long MAX_HEDGE_CHECK_NANOS = MILLISECONDS.toNanos(100);

  public static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(30);
  public static final long REHEDGE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** After this time and that of its rows, a request may be hung, and is hedged without budget. */
  public static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(10_000);

  public static final long STALL_NANOS_PER_ROW = 300;

  /** A request is not hung within {@link #MIN_STALL_NANOS} of using this much more CPU time. */
  public static final long PROGRESS_CPU_NANOS = MILLISECONDS.toNanos(1000);

  /** The share of requests, and of their CPU time, that hedges may add; and one burst of each. */
  static final double HEDGE_RATIO = 0.03;

  static final double MAX_HEDGE_BURST = 100;
  static final double MAX_HEDGE_BURST_CPU_NANOS = 10e9;

  /** Hedges of up to this CPU time are limited only by their number. */
  static final long MAX_SHORT_HEDGE_CPU_NANOS = MILLISECONDS.toNanos(10);

  /** A request that waits for a busy disk is not hedged, which would fill a second cache. */
  public static final double MAX_HEDGED_DISK_UTILIZATION = 0.5;

  /** Chunks are stolen only from a request of this size and age. */
  public static final long MIN_DIVISIBLE_ROWS = 200_000;

  public static final long MIN_STEAL_AGE_NANOS = MILLISECONDS.toNanos(30);
  public static final long STEAL_CHECK_NANOS = MILLISECONDS.toNanos(5);

  /** A steal must save this long, and a request's age over the divisor. Offers are as far apart. */
  public static final long MIN_STEAL_GAIN_NANOS = MILLISECONDS.toNanos(15);

  public static final long STEAL_GAIN_DIVISOR = 10;

  /** The CPU time of a request apart from its rows, plan and result, on both nodes. */
  public static final long REQUEST_NANOS = MILLISECONDS.toNanos(1);

  /** A scan may add this many requests by stealing, and more for this share of its CPU time. */
  public static final int MIN_STEAL_REQUESTS = 2;

  public static final double STEAL_CPU_RATIO = 0.03;

  /** A node is expected to take this multiple of a scan's CPU time, until a request has ended. */
  public static final double UNMEASURED_THIEF_FACTOR = 2;

  /** While data does not fit in memory, stolen chunks miss the page cache and evict others. */
  public static final double COLD_THIEF_FACTOR = 4;

  /** A node whose disk is this busy has more data than memory. */
  static final double COLD_DISK_UTILIZATION = 0.05;

  /** A generous cost of scanning one row; a request within it is not slow. */
  public static final long EXPECTED_NANOS_PER_ROW = 30;

  /** A request's disk wait up to this long does not count as slowness of its node. */
  public static final long MAX_NORMAL_DISK_WAIT_NANOS = MILLISECONDS.toNanos(1000);

  /** A shorter latency counts as this, since their logarithms are averaged. */
  static final long MIN_LATENCY_NANOS = 100_000;

  /** The weight of one reply in the typical latency of the cluster. */
  static final double CLUSTER_LATENCY_SMOOTHING = 0.002;

  /** A reply's delay is the time that it waited, per request and per this much CPU time. */
  static final double DELAY_UNIT_NANOS = 5e6;

  /** A node is penalized once its mean delay exceeds this multiple of the median plus this time. */
  static final double NORMAL_DELAY_FACTOR = 1.5;

  static final double NORMAL_DELAY_NANOS = 2e6;

  /** Limits the effect of one pause. */
  static final double MAX_DELAY_NANOS = 250e6;

  static final double MAX_DELAY_PENALTY = 100;

  /** From this penalty on, a node steals nothing and gets no exchange tasks. */
  static final double SLOW_NODE_PENALTY = 4;

  /** Reports fade at this time constant, so that a node that gets no requests is tried again. */
  static final double REPORT_DECAY_NANOS = 4e9;

  /** Added to a node's CPU use, so that nearly idle nodes cost about the same. */
  static final double IDLE_UTILIZATION = 0.02;

  static final long BALANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  static final double SUSTAINED_LOAD_NANOS = 10e9;

  /** Exceeds every preference of {@link ReplicaChooser}, but not the penalty of a slow node. */
  static final double MAX_EXCESS_PENALTY = 3;

  /** A node that has just started gets this share of the queries that would choose it. */
  static final double MIN_SLOW_START_SHARE = 0.1;

  /** Slow start applies only while the others are this warm on average. */
  static final double MIN_MEAN_WARMTH = 0.5;

  /** Exceeds every difference in load, but not the avoidance of a node that has failed. */
  static final double SLOW_START_PENALTY = 1000;

  private RoutingPolicy() {}
}
