package dev.skipline.planner.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.storage.part.Part;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the N groups with the greatest sum or count among millions without building them all. One
 * scan bounds the aggregate for each hash bucket of a key, and a second aggregates only the buckets
 * with the greatest bounds. That is the exact answer if its N-th group exceeds every other bound.
 */
record TopGroupsReader(PartPruner pruner, List<PartRead> reads, GroupQuery query) {
  private static final long MIN_ROWS = 1 << 17;
  private static final int MAX_LIMIT = 1000;
  private static final int ROWS_PER_BUCKET = 16;
  private static final int MIN_BUCKET_COUNT = 1 << 16;
  private static final int MAX_BUCKET_COUNT = 1 << 20;

  /** Bounds what the broker receives when many nodes each send an array of buckets. */
  private static final int MAX_RECEIVED_BUCKETS = 1 << 25;

  private static final int BUCKETS_PER_CANDIDATE = 512;
  private static final int SAMPLE_ROWS = 8192;

  /** Whether most values of a column differ, by table ID and column. It only selects the plan. */
  private static final Cache<List<Object>, Boolean> HIGH_CARDINALITY =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofHours(1)).build();

  /** Returns final batches that include the query's groups, or null if this plan does not apply. */
  @Nullable List<Batch> readGroups() {
    Expression weight = findWeight();
    if (weight == null) {
      return null;
    }
    for (Expression key : query.groups().keys()) {
      if (key instanceof Expression.ColumnReference column && hasHighCardinality(column)) {
        return readGroups(column, weight);
      }
    }
    return null;
  }

  private @Nullable List<Batch> readGroups(Expression.ColumnReference key, Expression weight) {
    List<ScanTask> tasks = pruner.pruneParts(reads, _ -> 0, new QueryStatistics());
    if (ScanTask.sumRows(tasks) < MIN_ROWS) {
      return null;
    }
    BucketBounds.Selection selection = selectBuckets(tasks, key, weight);
    // With few used buckets the groups are few too, or the N-th has no weight.
    if (selection.usedCount() < 16 * query.limit()
        || Float.isInfinite(selection.maxExcludedBound())) {
      return null;
    }
    try (PartialMerger merger = new PartialMerger(query.groups(), pruner.context().getMemory())) {
      scanTasks(
          pruner.planTasks(reads, _ -> 0),
          new ScanOutput.CandidateGroups(query.groups(), key, selection.bitmap()),
          merger::addPartial);
      List<Batch> candidates = query.buildFinalBatches(merger, pruner.context());
      BigDecimal bound =
          new BigDecimal(selection.maxExcludedBound()).movePointLeft(weight.type().scale());
      return countGroupsAbove(candidates, bound) >= query.limit() ? candidates : null;
    }
  }

  /** Returns a LONG expression whose sum bounds the first sort key, if the plan can apply. */
  private @Nullable Expression findWeight() {
    int index = query.order().isEmpty() ? -1 : getSortKey().column() - query.groups().keys().size();
    if (index < 0
        || !getSortKey().descending()
        || query.limit() > MAX_LIMIT
        || !pruner.context().isPruningEnabled()
        || PartRead.sumRows(reads) < MIN_ROWS) {
      return null;
    }
    AggregateCall call = query.groups().aggregates().get(index);
    boolean isCount = call.function() == AggregateFunction.COUNT;
    Expression value =
        isCount ? new Expression.Constant(1L, DataType.BIGINT) : call.arguments().getFirst();
    if (!isCount
        && (call.function() != AggregateFunction.SUM
            || value.type().getRepresentation() != Representation.LONG)) {
      return null;
    }
    // A sum is NULL in a group whose rows all fail its filter.
    Expression otherwise = new Expression.Constant(isCount ? 0L : null, value.type());
    return call.filter().equals(Expression.TRUE)
        ? value
        : new Expression.Call("case", List.of(call.filter(), value, otherwise), value.type());
  }

  private SortKey getSortKey() {
    return query.order().getFirst();
  }

  private BucketBounds.Selection selectBuckets(
      List<ScanTask> tasks, Expression.ColumnReference key, Expression weight) {
    long nodeCount =
        tasks.stream()
            .flatMap(task -> task.part().segments().get(task.segmentIndex()).replicas().stream())
            .distinct()
            .count();
    long preferredCount =
        Math.min(
            ScanTask.sumRows(tasks) / ROWS_PER_BUCKET,
            MAX_RECEIVED_BUCKETS / Math.clamp(nodeCount, 1, tasks.size()));
    int bucketCount =
        Integer.highestOneBit(Math.clamp(preferredCount, MIN_BUCKET_COUNT, MAX_BUCKET_COUNT));
    try (MemoryReservation memory = new MemoryReservation(pruner.context().getMemory())) {
      memory.addBytes((long) Float.BYTES * bucketCount);
      BucketBounds bounds = new BucketBounds(bucketCount);
      scanTasks(
          tasks,
          new ScanOutput.GroupBounds(key, weight, getSortKey().nullsFirst(), bucketCount),
          bounds::addSerialized);
      return bounds.selectGreatest(bucketCount / BUCKETS_PER_CANDIDATE + 12 * (int) query.limit());
    }
  }

  private int countGroupsAbove(List<Batch> groups, BigDecimal bound) {
    int count = 0;
    for (Batch batch : groups) {
      for (Object value : Vectors.boxValues(batch.getColumn(getSortKey().column()))) {
        BigDecimal number =
            value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
        count += (number == null ? getSortKey().nullsFirst() : number.compareTo(bound) > 0) ? 1 : 0;
      }
    }
    return count;
  }

  private List<Object> createCacheKey(Expression.ColumnReference column) {
    return List.of(pruner.table().schema().id(), column);
  }

  private boolean hasHighCardinality(Expression.ColumnReference column) {
    Boolean isHigh = HIGH_CARDINALITY.getIfPresent(createCacheKey(column));
    if (isHigh == null) {
      isHigh = countSampleValues(column) > SAMPLE_ROWS / 2;
      HIGH_CARDINALITY.put(createCacheKey(column), isHigh);
    }
    return isHigh;
  }

  private int countSampleValues(Expression.ColumnReference column) {
    Part part =
        reads.stream()
            .map(PartRead::part)
            .max(Comparator.comparingLong(Part::rowCount))
            .orElseThrow();
    List<ScanTask> tasks =
        pruner.pruneParts(List.of(new PartRead(part, Filter.ALL)), _ -> 0, new QueryStatistics());
    try (GroupTable values = new GroupTable(List.of(column.type()), pruner.context().getMemory())) {
      scanTasks(
          tasks.subList(0, 1),
          new ScanOutput.Rows(List.of(column), List.of(), SAMPLE_ROWS),
          batch -> values.addKeys(batch, new int[batch.rowCount()]));
      return values.getGroupCount();
    }
  }

  private void scanTasks(List<ScanTask> tasks, ScanOutput output, Consumer<Batch> consumer) {
    try (ScanStream stream = pruner.storage().startScan(tasks, output, pruner.context())) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        consumer.accept(partial.batch());
      }
    }
  }
}
