package dev.skipline.broker.cache;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.TableQuery;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The estimated groups of a query that has a bucket of the time column as its key {@code keyIndex}.
 *
 * @param times the stored times in the query's window
 */
public record SeriesShape(
    int keyIndex, TimeBucket bucket, LongDomain times, double groupsPerBucket) {
  /**
   * Returns null unless the grouping {@code query} has such a key and stored rows.
   *
   * @param countGroups estimates the groups of the other keys
   */
  public static @Nullable SeriesShape matchQuery(
      TableQuery query, ToDoubleFunction<List<Expression>> countGroups) {
    List<Expression> keys = ((ScanOutput.Groups) query.output()).keys();
    for (Expression key : keys) {
      TimeBucket bucket =
          key.type().getRepresentation() == Representation.LONG ? TimeBucket.of(key) : null;
      if (bucket == null) {
        continue;
      }
      WindowedPredicate window = WindowedPredicate.of(query.table(), query.predicate());
      LongDomain times = window.findStoredTimes(query.table());
      if (bucket.column().equals(window.timeColumn()) && !times.isEmpty()) {
        List<Expression> otherKeys = keys.stream().filter(other -> !other.equals(key)).toList();
        return new SeriesShape(
            keys.indexOf(key), bucket, times, countGroups.applyAsDouble(otherKeys));
      }
    }
    return null;
  }

  public double countBuckets() {
    return 1 + times.measureLength() / measureBucket();
  }

  /** Returns the length of the first bucket, in the unit of the time column. */
  public double measureBucket() {
    return bucket.findBucketTimes(times.bounds()[0]).measureLength();
  }

  public double estimateGroupCount() {
    return groupsPerBucket * countBuckets();
  }
}
