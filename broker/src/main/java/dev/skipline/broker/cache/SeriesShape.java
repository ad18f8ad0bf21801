package dev.skipline.broker.cache;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.TableQuery;
import java.util.List;
import java.util.function.IntToDoubleFunction;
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
   * @param countValues estimates the distinct values of the column with an ID
   */
  public static @Nullable SeriesShape matchQuery(
      TableQuery query, IntToDoubleFunction countValues) {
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
        double groupCount = 1;
        for (ColumnReference column :
            Expressions.collectColumns(
                keys.stream().filter(other -> !other.equals(key)).toList(), List.of())) {
          groupCount *= countValues.applyAsDouble(column.column());
        }
        return new SeriesShape(keys.indexOf(key), bucket, times, groupCount);
      }
    }
    return null;
  }

  public double estimateGroupCount() {
    return groupsPerBucket
        * (1 + times.measureLength() / bucket.findBucketTimes(times.bounds()[0]).measureLength());
  }
}
