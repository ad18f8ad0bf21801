package dev.skipline.broker.topgroups;

import com.google.common.primitives.Ints;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.function.SearchPosition;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.ColumnStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how many groups the keys of a scan form in each of its segments. Synopses list few
 * strings, so the values of other text columns are counted in a chunk, once an hour.
 *
 * @param describeColumn returns what synopses tell of the column with an ID
 */
public record KeyCardinality(
    PartScanner scanner,
    TopGroupsHistory history,
    List<PartRead> reads,
    IntFunction<ColumnStatistics> describeColumn) {
  /** A synopsis lists at most this many values. */
  static final int MAX_LISTED_VALUES = 32;

  /** A smaller scan does not repay a sample. */
  static final long MIN_SAMPLED_ROWS = Long.getLong("skipline.minSampledRows", 1 << 25);

  /** A smaller one does not repay the further round trip of run bounds. */
  static final long MIN_BOUNDED_ROWS = MIN_SAMPLED_ROWS / 4;

  public double estimateGroups(List<Expression> keys) {
    double groupCount = 1;
    for (Expression key : keys) {
      SearchPosition search = SearchPosition.match(key);
      groupCount *= search == null ? 1 : search.countPositions();
    }
    for (ColumnReference column :
        Expressions.collectColumns(
            keys.stream().filter(key -> SearchPosition.match(key) == null).toList(), List.of())) {
      int chunkValueCount = countChunkValues(column);
      groupCount *=
          chunkValueCount > 0
              ? Math.max(MAX_LISTED_VALUES, chunkValueCount)
              : describeColumn.apply(column.column()).distinctCount();
    }
    return groupCount;
  }

  /**
   * Estimates from one chunk the values of a text column that synopses do not list; otherwise 0.
   */
  int countChunkValues(ColumnReference column) {
    if (column.type().kind() != TypeKind.TEXT
        || !hasLargeBaseReads(MIN_SAMPLED_ROWS)
        || describeColumn.apply(column.column()).distinctCount() <= MAX_LISTED_VALUES) {
      return 0;
    }
    List<Object> key = List.of(scanner.table().schema().id(), column.column());
    Integer valueCount = history.chunkValueCounts.getIfPresent(key);
    if (valueCount == null) {
      List<PartRead> unfiltered =
          reads.stream().map(read -> new PartRead(read.part(), Filter.ALL)).toList();
      try {
        valueCount =
            estimateValues(
                ChunkSampler.selectPart(scanner, unfiltered).countGroups(List.of(column), 1));
      } catch (SqlException _) {
        // The query may not need the chunk that is unreachable.
        scanner.context().checkCancellation();
        return 0;
      }
      history.chunkValueCounts.put(key, valueCount);
    }
    return valueCount;
  }

  /** Chao's estimator, which adds unseen values by those that occur once and twice. */
  private static int estimateValues(Batch groups) {
    long[] counts = Arrays.copyOf(((LongVector) groups.getColumn(1)).values(), groups.rowCount());
    long onceCount = Arrays.stream(counts).filter(count -> count == 1).count();
    long twiceCount = Arrays.stream(counts).filter(count -> count == 2).count();
    return Ints.saturatedCast(counts.length + onceCount * (onceCount - 1) / (2 * twiceCount + 2));
  }

  boolean hasLargeBaseReads(long minRowCount) {
    return PartRead.sumRows(reads) >= minRowCount
        && reads.stream()
            .allMatch(read -> read.part().projectionId() == Projection.BASE_ID && !read.isLookup());
  }

  /** Returns the column by which the base layout is sorted first, if it is one of {@code keys}. */
  @Nullable ColumnReference findClusterKey(List<Expression> keys) {
    TableSchema schema = scanner.table().schema();
    return schema.clusterColumnIds().stream()
        .limit(1)
        .map(id -> schema.getColumn(id).toReference())
        .filter(keys::contains)
        .findFirst()
        .orElse(null);
  }
}
