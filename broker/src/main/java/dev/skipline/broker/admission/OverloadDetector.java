package dev.skipline.broker.admission;

import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the size from which the storage nodes cannot serve the statements of a workload group, for
 * one resource. A <i>size</i> is the time for which a statement needs all of that resource on the
 * nodes that it uses. The caller synchronizes all calls and passes the time.
 *
 * <p>Nodes serve the smallest statement first. If one is <i>overdue</i>, that is, has waited too
 * long for its size, any larger one would be too. That holds whoever causes the load, so brokers
 * need no coordination and no model of the nodes' queues.
 */
final class OverloadDetector {
  /** Overdue statements that arrived within this time are a burst, which may wait. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An overload ends after this time without an overdue statement. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The cutoff doubles in this time, until a statement below it is overdue. */
  private static final double CUTOFF_DOUBLING_NANOS = 1.5e9;

  /** It halves at most once in this time, so that one node's pause cannot make it collapse. */
  private static final long CUTOFF_HALVING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MIN_INITIAL_CUTOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** No statement is overdue sooner. */
  static final long MIN_WAIT_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A running statement may wait so many times the service that its refusal would waste. */
  private static final int WAIT_PER_SERVICE = 150;

  /**
   * A statement of a group.
   *
   * @param usedNanos the part of {@code sizeNanos} that it has had
   * @param arrivalNanos when its latest scan was admitted
   * @param isNarrow whether the nodes give it the discount of a narrow statement
   */
  record Statement(
      WorkloadGroup group, long sizeNanos, long usedNanos, long arrivalNanos, boolean isNarrow) {
    Statement(WorkloadGroup group, long sizeNanos, long usedNanos, long arrivalNanos) {
      this(group, sizeNanos, usedNanos, arrivalNanos, false);
    }

    /** Returns the size by which nodes order it, and to which a cutoff applies. */
    long getRankNanos() {
      return isNarrow ? sizeNanos / TaskContext.NARROW_SIZE_DIVISOR : sizeNanos;
    }
  }

  /** A run of overdue statements. */
  private static final class Overload {
    long firstArrivalNanos;
    long lastArrivalNanos;
    long lastOverdueNanos;
    double lastCutoffNanos;

    /** The cutoff stays above this size until the next step. */
    double minCutoffNanos;

    long stepNanos;

    Overload(Statement first, long nowNanos) {
      firstArrivalNanos = first.arrivalNanos;
      lastArrivalNanos = first.arrivalNanos;
      lastOverdueNanos = nowNanos;
      lastCutoffNanos = (double) Math.max(first.getRankNanos(), MIN_INITIAL_CUTOFF_NANOS);
      stepNanos = nowNanos - CUTOFF_HALVING_NANOS;
    }

    void addStatement(Statement statement, long nowNanos) {
      firstArrivalNanos += Math.min(0, statement.arrivalNanos - firstArrivalNanos);
      lastArrivalNanos += Math.max(0, statement.arrivalNanos - lastArrivalNanos);
      double cutoffNanos = growCutoff(nowNanos);
      if (nowNanos - stepNanos >= CUTOFF_HALVING_NANOS) {
        stepNanos = nowNanos;
        minCutoffNanos = cutoffNanos / 2;
      }
      lastCutoffNanos =
          Math.min(cutoffNanos, Math.max((double) statement.getRankNanos(), minCutoffNanos));
      lastOverdueNanos = nowNanos;
    }

    boolean hasExpired(long nowNanos) {
      return nowNanos - lastOverdueNanos > EXPIRY_NANOS;
    }

    double growCutoff(long nowNanos) {
      return lastCutoffNanos * Math.pow(2, (nowNanos - lastOverdueNanos) / CUTOFF_DOUBLING_NANOS);
    }

    double getCutoffNanos(long nowNanos) {
      return hasExpired(nowNanos) || lastArrivalNanos - firstArrivalNanos < BURST_NANOS
          ? Double.POSITIVE_INFINITY
          : growCutoff(nowNanos);
    }
  }

  private final Map<String, Overload> groupOverloads = new HashMap<>();

  /** By weight, the overloads that many groups cause together. They apply up to that weight. */
  private final Map<Integer, Overload> commonOverloads = new HashMap<>();

  /** The latest overdue statement that was its group's only one, and when it was overdue. */
  private @Nullable Statement soleStatement;

  private long soleStatementNanos;

  /** Returns the wait for the resource after which a statement of {@code sizeNanos} is overdue. */
  static double computeWaitLimit(double sizeNanos) {
    return Math.min(MIN_WAIT_LIMIT_NANOS + 30 * sizeNanos, 3e9 + 5 * sizeNanos);
  }

  /**
   * Records that a request of {@code statement} has waited {@code waitNanos} so far, and returns
   * whether the statement should be refused: it is above the cutoff and makes hardly any progress.
   *
   * @param isSole whether its group runs no other statement on this broker
   */
  boolean recordWait(Statement statement, boolean isSole, long waitNanos, long nowNanos) {
    if (waitNanos > computeWaitLimit((double) statement.sizeNanos)) {
      addOverdue(groupOverloads, statement.group.name(), statement, nowNanos);
      if (isSole) {
        recordSoleStatement(statement, nowNanos);
      }
    }
    double cutoffNanos = getCutoffNanos(statement.group, nowNanos);
    return statement.getRankNanos() >= cutoffNanos
        && waitNanos > 2 * computeWaitLimit(cutoffNanos) + WAIT_PER_SERVICE * statement.usedNanos;
  }

  private static <K> void addOverdue(
      Map<K, Overload> overloads, K key, Statement statement, long nowNanos) {
    overloads.values().removeIf(overload -> overload.hasExpired(nowNanos));
    overloads
        .computeIfAbsent(key, _ -> new Overload(statement, nowNanos))
        .addStatement(statement, nowNanos);
  }

  /** One group proves nothing about others, since it may overload the nodes from other brokers. */
  private void recordSoleStatement(Statement statement, long nowNanos) {
    Statement previous = soleStatement;
    if (previous != null
        && !previous.group.equals(statement.group)
        && nowNanos - soleStatementNanos < EXPIRY_NANOS) {
      addOverdue(
          commonOverloads,
          Math.min(previous.group.weight(), statement.group.weight()),
          previous.getRankNanos() > statement.getRankNanos() ? previous : statement,
          nowNanos);
    }
    soleStatement = statement;
    soleStatementNanos = nowNanos;
  }

  /** Returns the size from which statements of {@code group} are refused; infinity if none is. */
  double getCutoffNanos(WorkloadGroup group, long nowNanos) {
    Overload own = groupOverloads.get(group.name());
    double cutoffNanos = own == null ? Double.POSITIVE_INFINITY : own.getCutoffNanos(nowNanos);
    for (Map.Entry<Integer, Overload> common : commonOverloads.entrySet()) {
      if (group.weight() <= common.getKey()) {
        cutoffNanos = Math.min(cutoffNanos, common.getValue().getCutoffNanos(nowNanos));
      }
    }
    return cutoffNanos;
  }
}
