package dev.skipline.planner.database;

import dev.skipline.core.task.TaskUsage;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a statement's elapsed time among the things that it waits for, so that the parts add up
 * to the whole. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals only index private arrays.
public final class ElapsedTime {
  /** What a statement waits for. While several apply, the time goes to the first. */
  public enum Wait {
    CLIENT,
    ADMISSION,
    CATALOG,
    SHARED_RESULT,
    /** Any request to a storage node. Its time is reported by {@link Phase}. */
    STORAGE,
    /** Applies whenever no other does. */
    BROKER
  }

  /** Where a request to a storage node spends its latency. */
  private enum Phase {
    NODE_QUEUE,
    NODE_DISK,
    NODE_RUN,
    NETWORK
  }

  private static final Wait[] WAITS = Wait.values();

  private final int[] waitCounts = new int[WAITS.length];
  private final long[] waitNanos = new long[WAITS.length];

  /** Each request's times, multiplied by its latency, since the slow ones delay the statement. */
  private final double[] phaseWeights = new double[Phase.values().length];

  private long chargedUntilNanos = System.nanoTime();
  private boolean isStopped;

  /** One request to a storage node. */
  public final class Request {
    private final long startNanos = System.nanoTime();
    private final double[] weights = new double[phaseWeights.length];
    private long queueNanos;
    private long diskNanos;
    private boolean hasEnded;

    public void recordUsage(TaskUsage usage) {
      synchronized (ElapsedTime.this) {
        queueNanos = usage.cpuWaitNanos() + usage.admissionWaitNanos();
        diskNanos = usage.diskWaitNanos();
        updateWeights(Long.MAX_VALUE);
      }
    }

    /** Ends it after {@code nodeNanos} on its node; {@link Long#MAX_VALUE} if that is unknown. */
    public void endRequest(long nodeNanos) {
      synchronized (ElapsedTime.this) {
        updateWeights(nodeNanos);
        hasEnded = true;
        endWait(Wait.STORAGE);
      }
    }

    private void updateWeights(long reportedNodeNanos) {
      if (hasEnded) {
        return;
      }
      long latencyNanos = System.nanoTime() - startNanos;
      long nodeNanos = Math.min(reportedNodeNanos, latencyNanos);
      long queuedNanos = Math.min(queueNanos, nodeNanos);
      long readingNanos = Math.min(diskNanos, nodeNanos - queuedNanos);
      setWeight(Phase.NODE_QUEUE, queuedNanos, latencyNanos);
      setWeight(Phase.NODE_DISK, readingNanos, latencyNanos);
      setWeight(Phase.NODE_RUN, nodeNanos - queuedNanos - readingNanos, latencyNanos);
      setWeight(Phase.NETWORK, latencyNanos - nodeNanos, latencyNanos);
    }

    private void setWeight(Phase phase, long nanos, long latencyNanos) {
      double weight = (double) nanos * latencyNanos;
      phaseWeights[phase.ordinal()] += weight - weights[phase.ordinal()];
      weights[phase.ordinal()] = weight;
    }
  }

  public Request beginRequest() {
    beginWait(Wait.STORAGE);
    return new Request();
  }

  /** A wait applies while it has begun more often than it has ended. */
  public synchronized void beginWait(Wait wait) {
    chargeTime();
    waitCounts[wait.ordinal()]++;
  }

  public synchronized void endWait(Wait wait) {
    chargeTime();
    waitCounts[wait.ordinal()]--;
  }

  public <T extends @Nullable Object> T measureWait(Wait wait, Supplier<T> work) {
    beginWait(wait);
    try {
      return work.get();
    } finally {
      endWait(wait);
    }
  }

  /** Adds time that passed before this clock started. */
  public synchronized void addWait(Wait wait, long nanos) {
    waitNanos[wait.ordinal()] += nanos;
  }

  /** Returns the time of {@code wait} up to the last beginning or end of any wait. */
  public synchronized long getWaitNanos(Wait wait) {
    return waitNanos[wait.ordinal()];
  }

  /** Ends the statement. */
  public synchronized void stopClock() {
    chargeTime();
    isStopped = true;
  }

  private void chargeTime() {
    if (!isStopped) {
      int index = 0;
      while (index < Wait.BROKER.ordinal() && waitCounts[index] <= 0) {
        index++;
      }
      long nowNanos = System.nanoTime();
      waitNanos[index] += nowNanos - chargedUntilNanos;
      chargedUntilNanos = nowNanos;
    }
  }

  /** Returns the parts in milliseconds, in the order of their columns in system.queries. */
  public synchronized Map<String, Double> listFigures() {
    chargeTime();
    Map<String, Double> figures = new LinkedHashMap<>();
    for (Wait wait : WAITS) {
      if (wait == Wait.STORAGE) {
        divideStorageTime().forEach((phase, nanos) -> putFigure(figures, phase, nanos));
      } else {
        putFigure(figures, wait, waitNanos[wait.ordinal()]);
      }
    }
    return figures;
  }

  private Map<Phase, Long> divideStorageTime() {
    long storageNanos = waitNanos[Wait.STORAGE.ordinal()];
    double totalWeight = Arrays.stream(phaseWeights).sum();
    Map<Phase, Long> times = new EnumMap<>(Phase.class);
    for (Phase phase : Phase.values()) {
      double defaultShare = phase == Phase.NODE_RUN ? 1 : 0;
      double share = totalWeight > 0 ? phaseWeights[phase.ordinal()] / totalWeight : defaultShare;
      times.put(phase, (long) (Math.max(0, share) * storageNanos));
    }
    return times;
  }

  private static void putFigure(Map<String, Double> figures, Enum<?> part, long nanos) {
    figures.put(
        "elapsed_" + part.name().toLowerCase(Locale.ROOT) + "_ms", QueryStatistics.toMillis(nanos));
  }
}
