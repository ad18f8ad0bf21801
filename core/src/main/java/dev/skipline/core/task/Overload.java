package dev.skipline.core.task;

import java.util.Map;

/**
 * A node's report that its {@link Backlog} for one resource exceeds the limit. A <i>cutoff</i> is
 * the size from which the node cannot serve a further statement in time.
 *
 * @param limitNanos the most work that should be waiting
 * @param nanosPerWeight the part of that limit that a group can have for each unit of its weight
 * @param groupCutoffNanos by name, the cutoffs of the groups whose own backlog lowers them
 */
public record Overload(long limitNanos, double nanosPerWeight, Map<String, Long> groupCutoffNanos) {
  /** Beyond the limit, a statement may take so many times as long as on an idle node. */
  private static final int MAX_SLOWDOWN = 5;

  /** Returns whether a statement of {@code group} and {@code sizeNanos} would be served late. */
  public boolean exceedsCutoff(WorkloadGroup group, long sizeNanos) {
    return sizeNanos >= groupCutoffNanos.getOrDefault(group.name(), Long.MAX_VALUE)
        || isLate(group, sizeNanos, 0);
  }

  /** {@code precedingNanos} is the work of its own group that the node serves first. */
  boolean isLate(WorkloadGroup group, long sizeNanos, double precedingNanos) {
    double share = nanosPerWeight * group.weight() / limitNanos;
    return (precedingNanos + sizeNanos) / share > limitNanos + (double) MAX_SLOWDOWN * sizeNanos;
  }
}
