package dev.skipline.broker.topgroups;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import dev.skipline.broker.cache.SeriesShape;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.RunBuckets;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.database.QueryStatistics;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first groups if a key is the table's integer cluster key. One scan builds no group, and
 * bounds the heaviest group of each value of that key. A second reads only the pages of the values
 * with the greatest bounds. That is the exact answer if its N-th group exceeds every other bound.
 *
 * @param series null unless a key is a time bucket
 * @param restrictedReader returns final batches that include the query's groups over the rows that
 *     pass one more predicate
 */
record RunBoundedGroupsReader(
    PartScanner scanner,
    TopGroupsHistory history,
    KeyCardinality cardinality,
    List<PartRead> reads,
    Expression predicate,
    TopGroupsQuery top,
    @Nullable SeriesShape series,
    Function<Expression, List<Batch>> restrictedReader) {
  /** With fewer values, the second scan would read most pages. */
  private static final int MIN_VALUES_PER_RESULT = 16;

  private static final int MIN_VALUE_COUNT = 4096;
  private static final int MAX_BUCKET_BITS = 20;

  /** A longer series folds its periods instead, since the second scan reads whole ranges. */
  private static final int MAX_RANGE_BITS = 6;

  /** The second scan reads at most one range in this many. */
  private static final int MIN_RANGES_PER_CANDIDATE = 8;

  private static final int MAX_CANDIDATE_COUNT = 4096;

  /** A filter that leaves lighter first groups is like a lookup, for which one scan is cheaper. */
  private static final int MIN_USEFUL_THRESHOLD = 8;

  /** Rows are in the order of the key within an hour, so a shorter period gains nothing. */
  private static final long MIN_PERIOD_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Returns final batches that include the query's groups, unless no values stand out. */
  Optional<List<Batch>> readGroups() {
    RunBuckets buckets = chooseBuckets();
    if (buckets == null) {
      return Optional.empty();
    }
    List<Object> shape = top.createShapeKey(scanner.table(), predicate);
    if (history.failedShapes.getIfPresent(shape) != null
        || scanner.pruner().estimateRows(reads) < KeyCardinality.MIN_BOUNDED_ROWS) {
      return Optional.empty();
    }
    int bucketCount =
        IntMath.ceilingPowerOfTwo(
            (int)
                Math.min(
                    1 << MAX_BUCKET_BITS,
                    buckets.countRanges()
                        * countPeriods(buckets.timeKeyIndex(), buckets.periodMicros())));
    try (MemoryReservation memory = new MemoryReservation(scanner.context().getMemory())) {
      memory.addBytes((long) Float.BYTES * bucketCount);
      BucketBounds bounds =
          BucketedGroupsReader.readBounds(
              scanner, top, scanner.pruner().planTasks(reads, _ -> 0), bucketCount, buckets);
      double threshold = bounds.estimateThreshold((int) top.query().selection().limit());
      Optional<List<Batch>> groups =
          threshold > 0 ? readBoundedGroups(buckets, bounds, threshold) : Optional.empty();
      if (groups.isEmpty() || threshold < MIN_USEFUL_THRESHOLD) {
        history.failedShapes.put(shape, true);
      }
      if (groups.isPresent()) {
        scanner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
      }
      return groups;
    }
  }

  /** Returns null if this plan does not apply. */
  private @Nullable RunBuckets chooseBuckets() {
    ColumnReference key = cardinality.findClusterKey(top.query().groups().keys());
    if (key == null
        || !key.type().kind().isInteger()
        || !scanner.storage().hasFeatureLevel(RunBuckets.FEATURE_LEVEL)) {
      return null;
    }
    ColumnStatistics values = cardinality.describeColumn().apply(key.column());
    double valueCount = values.maximum() - values.minimum() + 1;
    long minValueCount =
        Math.max(MIN_VALUE_COUNT, MIN_VALUES_PER_RESULT * top.query().selection().limit());
    if (!values.hasBounds()
        || valueCount < minValueCount
        || valueCount > 1 << MAX_BUCKET_BITS
        || Math.abs(values.minimum()) > 0x1p52) {
      return null;
    }
    Integer timeKeyIndex = null;
    long periodMicros = MIN_PERIOD_MICROS;
    if (series != null && isTimestamp(top.query().groups().keys().get(series.keyIndex()))) {
      timeKeyIndex = series.keyIndex();
      periodMicros = Math.max(periodMicros, (long) series.measureBucket());
    }
    int rangeBits = 0;
    while (rangeBits < MAX_RANGE_BITS
        && valueCount * countPeriods(timeKeyIndex, periodMicros)
            > 1L << (MAX_BUCKET_BITS + rangeBits)) {
      rangeBits++;
    }
    return new RunBuckets(
        top.query().groups().keys().indexOf(key),
        (long) values.minimum(),
        (long) values.maximum(),
        rangeBits,
        timeKeyIndex,
        periodMicros,
        top.query().selection().limit() / valueCount);
  }

  private static boolean isTimestamp(Expression key) {
    return key.type().kind() == TypeKind.TIMESTAMP || key.type().kind() == TypeKind.TIMESTAMPTZ;
  }

  private double countPeriods(@Nullable Integer timeKeyIndex, long periodMicros) {
    return timeKeyIndex == null
        ? 1
        : 2 + requireNonNull(series).times().measureLength() / periodMicros;
  }

  /** If the estimated threshold is too high, the groups that it finds give one that is not. */
  private Optional<List<Batch>> readBoundedGroups(
      RunBuckets buckets, BucketBounds bounds, double threshold) {
    LongDomain candidates = selectValues(buckets, bounds, threshold);
    if (candidates == null) {
      return Optional.empty();
    }
    LongDomain unbounded =
        LongDomain.ofRange(buckets.minValue(), buckets.maxValue()).complement().withNull(true);
    List<Batch> groups = new ArrayList<>(readValues(buckets, candidates.union(unbounded)));
    double lastWeight = top.findLastWeight(groups);
    if (lastWeight < threshold) {
      LongDomain widened = lastWeight > 0 ? selectValues(buckets, bounds, lastWeight) : null;
      if (widened == null) {
        return Optional.empty();
      }
      groups.addAll(readValues(buckets, widened.intersect(candidates.complement())));
    }
    return Optional.of(groups);
  }

  /** Returns the values with a bound of at least {@code threshold}; null if they are too many. */
  private static @Nullable LongDomain selectValues(
      RunBuckets buckets, BucketBounds bounds, double threshold) {
    BitSet ranges = new BitSet();
    LongVector gaps = bounds.selectAtLeast(threshold, 1);
    for (int index = 0, bucket = 0; gaps != null && index < gaps.size(); index++) {
      bucket += (int) gaps.values()[index];
      ranges.set(bucket % buckets.countRanges());
    }
    if (ranges.cardinality()
        > Math.min(MAX_CANDIDATE_COUNT, buckets.countRanges() / MIN_RANGES_PER_CANDIDATE)) {
      return null;
    }
    LongArrayList values = new LongArrayList();
    for (int from = ranges.nextSetBit(0), to; from >= 0; from = ranges.nextSetBit(to)) {
      to = ranges.nextClearBit(from);
      values.add(buckets.minValue() + ((long) from << buckets.rangeBits()));
      values.add(
          Math.min(
              buckets.maxValue(), buckets.minValue() + ((long) to << buckets.rangeBits()) - 1));
    }
    return new LongDomain(values.toLongArray(), false);
  }

  private List<Batch> readValues(RunBuckets buckets, LongDomain values) {
    Expression key = top.query().groups().keys().get(buckets.keyIndex());
    return values.isEmpty()
        ? List.of()
        : restrictedReader.apply(WindowedPredicate.createMembershipTest(key, values));
  }
}
