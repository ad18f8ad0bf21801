package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.Timestamps;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.ingest.worker.SegmentSampler;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of expressions in random rows of one day, which predict the groups of any set of them.
 * The rows of a shorter period are assumed to have the day's distribution.
 */
final class RowSample {
  static final int MAX_ROW_COUNT = 1 << 16;

  private static final int MAX_CACHED_SETS = 20_000;

  /** Larger groups are counted with those of this size. */
  private static final int MAX_GROUP_SIZE = 64;

  /** Numbers the groups of the rows from 0. */
  private record Groups(char[] ids, int count) {
    /** Returns the rows in the order of their groups. */
    char[] sortRows() {
      int[] offsets = new int[count];
      for (char id : ids) {
        offsets[id]++;
      }
      Vectors.convertCountsToOffsets(offsets);
      char[] rows = new char[ids.length];
      for (int row = 0; row < ids.length; row++) {
        rows[offsets[ids[row]]++] = (char) row;
      }
      return rows;
    }
  }

  /** The groups of a list of keys that ends with {@code key}. */
  private record Prefix(Expression key, Groups groups, Supplier<char[]> sortedRows) {}

  private final long dayRowCount;
  private final Map<Expression, Optional<Groups>> groupsByExpression = new HashMap<>();

  /** For a set of expressions, how many groups have each number of sampled rows. */
  private final Cache<Set<Expression>, int[]> sizeCounts =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_SETS).executor(Runnable::run).build();

  /** The same for each single expression. */
  private final Map<Expression, int[]> keySizeCounts = new HashMap<>();

  /** A search tries many extensions of one list of keys, so the groups of its prefixes are kept. */
  private final List<Prefix> prefixes = new ArrayList<>();

  private final Map<Expression, Double> rowNanosByExpression = new HashMap<>();
  private final Map<Expression, Integer> nullCounts = new HashMap<>();
  private final Map<Expression, Long> textBytesByExpression = new HashMap<>();
  private int rowCount;

  RowSample(long dayRowCount) {
    this.dayRowCount = dayRowCount;
  }

  int getExpressionCount() {
    return groupsByExpression.size();
  }

  boolean hasExpression(Expression expression) {
    return groupsByExpression.containsKey(expression);
  }

  /** Whether {@code expression} was sampled and raised no error. */
  boolean hasValues(Expression expression) {
    return groupsByExpression.getOrDefault(expression, Optional.empty()).isPresent();
  }

  /** All expressions must have the same rows in the same order. Null stands for an error. */
  void addValues(Expression expression, int @Nullable [] hashes) {
    if (hashes != null) {
      rowCount = Math.min(hashes.length, MAX_ROW_COUNT);
    }
    groupsByExpression.put(expression, Optional.ofNullable(hashes).map(this::numberGroups));
    if (hashes != null) {
      keySizeCounts.put(expression, countSizes(List.of(expression)));
      nullCounts.put(
          expression,
          (int)
              Arrays.stream(hashes, 0, rowCount)
                  .filter(hash -> hash == SegmentSampler.NULL_HASH)
                  .count());
    }
  }

  void setTextBytes(Expression expression, long byteCount) {
    textBytesByExpression.put(expression, byteCount);
  }

  /** Returns the mean length of the strings of {@code expression}, where NULL counts as 0. */
  double getRowTextBytes(Expression expression) {
    return (double) textBytesByExpression.getOrDefault(expression, 0L) / Math.max(1, rowCount);
  }

  /** Returns the share of the rows in which {@code expression} is not NULL. */
  double getValueShare(Expression expression) {
    return 1 - (double) nullCounts.getOrDefault(expression, 0) / Math.max(1, rowCount);
  }

  void setRowNanos(Expression expression, double nanos) {
    rowNanosByExpression.put(expression, nanos);
  }

  /** Returns the measured time per row of evaluating {@code expression}; 0 if it is unknown. */
  double getRowNanos(Expression expression) {
    return rowNanosByExpression.getOrDefault(expression, 0.0);
  }

  private Groups numberGroups(int[] hashes) {
    Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();
    char[] ids = new char[rowCount];
    for (int row = 0; row < rowCount; row++) {
      ids[row] = (char) numbers.computeIfAbsent(hashes[row], _ -> numbers.size());
    }
    return new Groups(ids, numbers.size());
  }

  /** Within one group of {@code first}, an array by the groups of {@code second} finds repeats. */
  private Groups combineGroups(Prefix first, Groups second) {
    int[] lastNumbers = new int[second.count];
    char[] ids = new char[rowCount];
    int count = 0;
    int firstId = -1;
    int earlierCount = 0;
    for (char row : first.sortedRows.get()) {
      if (first.groups.ids[row] != firstId) {
        firstId = first.groups.ids[row];
        earlierCount = count;
      }
      if (lastNumbers[second.ids[row]] <= earlierCount) {
        lastNumbers[second.ids[row]] = ++count;
      }
      ids[row] = (char) (lastNumbers[second.ids[row]] - 1);
    }
    return new Groups(ids, count);
  }

  private int[] countSizes(List<Expression> keys) {
    for (int index = 0; index < keys.size(); index++) {
      Expression key = keys.get(index);
      if (index >= prefixes.size() || !prefixes.get(index).key.equals(key)) {
        prefixes.subList(index, prefixes.size()).clear();
        Groups values = requireNonNull(groupsByExpression.get(key)).orElseThrow();
        Groups combined = index == 0 ? values : combineGroups(prefixes.getLast(), values);
        prefixes.add(new Prefix(key, combined, Suppliers.memoize(combined::sortRows)));
      }
    }
    Groups groups =
        keys.isEmpty() ? new Groups(new char[rowCount], 1) : prefixes.get(keys.size() - 1).groups;
    int[] sizes = new int[groups.count];
    for (char id : groups.ids) {
      sizes[id]++;
    }
    int[] counts = new int[MAX_GROUP_SIZE + 1];
    for (int size : sizes) {
      counts[Math.min(size, MAX_GROUP_SIZE)]++;
    }
    return counts;
  }

  /** Returns the expected number of groups per row, with time buckets of {@code bucketMicros}. */
  double estimateGroupShare(List<Expression> keys, long bucketMicros) {
    double bucketRowCount = (double) dayRowCount * bucketMicros / Timestamps.MICROS_PER_DAY;
    int[] counts = sizeCounts.get(Set.copyOf(keys), _ -> countSizes(keys));
    if (rowCount == 0) {
      return 1;
    }
    double growth = bucketRowCount / rowCount;
    double groupCount = estimateGroupCount(counts, growth);
    // Beside other keys, the estimate overlooks one that is unique in only some of the rows.
    for (Expression key : keys) {
      groupCount =
          Math.max(groupCount, estimateGroupCount(requireNonNull(keySizeCounts.get(key)), growth));
    }
    return Math.min(1, groupCount / bucketRowCount);
  }

  /**
   * Returns the share of the rows that have the same value as the median row, by that share. NULL
   * is no value, so a sparse identifier is rare.
   */
  double estimateMedianFrequency(Expression key) {
    int[] counts = requireNonNull(keySizeCounts.get(key));
    int nullCount = nullCounts.getOrDefault(key, 0);
    int rareRowCount = 0;
    for (int size = 1; size < MAX_GROUP_SIZE; size++) {
      rareRowCount += size * (size == nullCount ? counts[size] - 1 : counts[size]);
      if (2 * rareRowCount >= rowCount - nullCount) {
        return (size - 1.0) / Math.max(1, rowCount);
      }
    }
    return 1;
  }

  /** Whether nearly all rows with one value of {@code first} have one of {@code second}. */
  boolean determinesValue(Expression first, Expression second) {
    return hasValues(first)
        && estimateGroupCount(List.of(first, second)) < 1.05 * estimateGroupCount(List.of(first));
  }

  /** Returns the expected number of groups in a whole day. */
  double estimateGroupCount(List<Expression> keys) {
    return dayRowCount * estimateGroupShare(keys, Timestamps.MICROS_PER_DAY);
  }

  /** Returns the groups in {@code growth} times as many rows as were sampled. */
  private static double estimateGroupCount(int[] sizeCounts, double growth) {
    double seenCount = 0;
    for (int size = 1; size < sizeCounts.length; size++) {
      seenCount += sizeCounts[size] * (growth >= 1 ? 1 : 1 - Math.pow(1 - growth, size));
    }
    double singletonCount = sizeCounts[1];
    if (singletonCount == 0 || growth <= 1) {
      return seenCount;
    }
    // Chao's estimate of the unseen groups is exact for equal frequencies and too low for skewed
    // ones. Growth by a power law with today's slope is too high for both.
    double unseenCount = singletonCount * singletonCount / (2.0 * (sizeCounts[2] + 1));
    double low = seenCount - unseenCount * Math.expm1(-(growth - 1) * singletonCount / unseenCount);
    double high = seenCount * Math.pow(growth, singletonCount / seenCount);
    return Math.sqrt(low * high);
  }
}
