package dev.skipline.cluster.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.planner.access.ScanTask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Learns which share of their planned rows the scans with one shape of filter read. Membership
 * filters and page synopses are on the storage nodes, so a lookup plans as many rows as a full
 * scan; without this it would queue behind them. Thread-safe.
 */
final class ReadShares {
  /** Ruling out a row costs about this share of reading it. */
  private static final double MIN_SHARE = 1.0 / 1024;

  private static final double SMOOTHING = 0.1;

  record Condition(Expression.ColumnReference column, boolean isEquality) {}

  record Shape(int projectionId, Set<Condition> conditions) {}

  private final Cache<Shape, Double> shares =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  /** Returns the shape of the middle task, or null if its filter has no equality. */
  static @Nullable Shape findShape(List<ScanTask> tasks) {
    if (tasks.isEmpty()) {
      return null;
    }
    ScanTask task = tasks.get(tasks.size() / 2);
    Set<Condition> conditions = new HashSet<>();
    for (Filter conjunct :
        task.filter() instanceof Filter.And and ? and.operands() : List.of(task.filter())) {
      if (conjunct instanceof Filter.InDomain leaf) {
        conditions.add(new Condition(leaf.column(), leaf.domain().isSingleValue()));
      }
    }
    return conditions.stream().anyMatch(Condition::isEquality)
        ? new Shape(task.part().projectionId(), conditions)
        : null;
  }

  double estimateShare(@Nullable Shape shape) {
    Double share = shape == null ? null : shares.getIfPresent(shape);
    return share == null ? 1 : Math.clamp(share, MIN_SHARE, 1);
  }

  void recordShare(Shape shape, double share) {
    shares.asMap().merge(shape, share, (mean, latest) -> mean + SMOOTHING * (latest - mean));
  }
}
