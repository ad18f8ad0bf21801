package dev.skipline.broker.topgroups;

import com.google.common.math.IntMath;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.cache.SeriesShape;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.function.SearchPosition;
import dev.skipline.core.join.ArrayElements;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.QueryStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first groups of text keys with many values in one scan of few groups. A sample chooses
 * some values of each such key, which is replaced by its {@link SearchPosition} among them. The
 * weight of a gap between two values bounds that of every group in it, so the answer is exact if
 * its N-th group exceeds all gaps.
 *
 * @param predicate the query's predicate without its time range
 * @param series null unless a key is a time bucket
 * @param reader returns the final batches of another aggregation of the query's rows
 */
record RangedGroupsReader(
    PartScanner scanner,
    ResultCache cache,
    TopGroupsHistory history,
    KeyCardinality cardinality,
    List<PartRead> reads,
    Expression predicate,
    TopGroupsQuery top,
    @Nullable SeriesShape series,
    Function<GroupQuery, List<Batch>> reader) {
  /** Fewer groups in a segment are cheap to build. */
  private static final int MIN_GROUP_COUNT = 4096;

  private static final int MIN_SET_COUNT = 2048;

  /** Beyond these, for one replaced key and for all others, a sample has a group in most rows. */
  private static final int MAX_KEY_VALUE_COUNT = 1 << 16;

  private static final int MAX_KEPT_GROUP_COUNT = 1 << 12;

  private static final int MAX_BUCKETS_PER_SEGMENT = 24;
  private static final int MIN_SAMPLE_CHUNKS = 4;
  private static final int MAX_FIRST_SAMPLE_CHUNKS = 16;
  private static final int ROWS_PER_FIRST_SAMPLE_CHUNK = 1 << 23;
  private static final int ROWS_PER_SECOND_SAMPLE_CHUNK = 1 << 20;

  /** A second sample would return too many groups if it had more than this many in the first. */
  private static final int MAX_SAMPLE_GROUPS = 1 << 17;

  /** The rows that the N-th group needs in the sample, for estimates within the safety factor. */
  private static final int MIN_SAMPLE_THRESHOLD = 32;

  /** The search of a dictionary for more values decodes most of it. */
  private static final int MAX_VALUE_COUNT = 2048;

  /** A key is replaced only if that divides its values by at least this number. */
  private static final int MIN_REDUCTION = 2;

  /** Returns final batches that include the query's groups, unless a gap may hold one of them. */
  Optional<List<Batch>> readGroups() {
    if (4 * top.query().selection().limit() > 3 * TopGroupsQuery.MAX_LIMIT
        || !scanner.storage().hasFeatureLevel(SearchPosition.FEATURE_LEVEL)
        || cardinality.findClusterKey(top.query().groups().keys()) != null
        || !top.query().groups().aggregates().stream().allMatch(RangedGroupsReader::suitsGaps)
        || !hasManyGroups()
        || scanner.pruner().estimateRows(reads) < KeyCardinality.MIN_SAMPLED_ROWS
        || !hasAdditiveWeight()) {
      return Optional.empty();
    }
    ResultCache.Key key = createCacheKey();
    List<Object> failureKey = List.of(key.hashCode(), top.query().selection().hashCode());
    if (history.failedShapes.getIfPresent(failureKey) != null
        || history.failedShapes.getIfPresent(top.createShapeKey(scanner.table(), predicate))
            != null) {
      return Optional.empty();
    }
    List<Expression> keys = new ArrayList<>(top.query().groups().keys());
    List<Batch> values = readValues(key);
    if (values.stream().allMatch(batch -> batch.getColumn(0).isNull(0))) {
      return Optional.empty();
    }
    for (int index = 0; index < values.size(); index++) {
      Vector column = values.get(index).getColumn(0);
      if (!column.isNull(0)) {
        keys.set(index, new SearchPosition(keys.get(index), new VectorList(column)).toCall());
      }
    }
    Optional<List<Batch>> groups = readRangedGroups(keys);
    if (groups.isEmpty()) {
      history.failedShapes.put(failureKey, true);
    } else {
      scanner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
    }
    return groups;
  }

  /** A gap would collect the values of all its groups in one list or histogram. */
  private static boolean suitsGaps(AggregateCall call) {
    return AggregateStates.isCompact(call) || call.function() == AggregateFunction.COUNT;
  }

  private boolean hasManyGroups() {
    boolean hasSets =
        !top.query().groups().aggregates().stream().allMatch(AggregateStates::isCompact);
    double bucketCount = Math.min(MAX_BUCKETS_PER_SEGMENT, countBuckets());
    List<Expression> keptKeys =
        listSampledKeys().stream().filter(key -> countDivisibleValues(key) == 0).toList();
    return keptKeys.size() < listSampledKeys().size()
        && cardinality.estimateGroups(keptKeys) <= MAX_KEPT_GROUP_COUNT
        && bucketCount * cardinality.estimateGroups(listSampledKeys())
            >= (hasSets ? MIN_SET_COUNT : MIN_GROUP_COUNT);
  }

  private double countBuckets() {
    return series == null ? 1 : series.countBuckets();
  }

  /** Returns 0 also for a key that follows the sort order, whose sampled values would mislead. */
  private int countDivisibleValues(Expression key) {
    int count = key instanceof ColumnReference column ? cardinality.countChunkValues(column) : 0;
    return count > KeyCardinality.MAX_LISTED_VALUES && count <= MAX_KEY_VALUE_COUNT ? count : 0;
  }

  private List<Expression> listSampledKeys() {
    List<Expression> keys = new ArrayList<>(top.query().groups().keys());
    if (series != null) {
      keys.remove(series.keyIndex());
    }
    return keys;
  }

  /** Whether no group has a greater weight than a union of groups that includes it. */
  private boolean hasAdditiveWeight() {
    if (top.call().function() == AggregateFunction.COUNT) {
      return true;
    }
    if (!(top.createWeight() instanceof ColumnReference column)) {
      return false;
    }
    LongDomain negatives = LongDomain.ofRange(Long.MIN_VALUE, -1);
    Filter isExcluded =
        new Filter.InDomain(column, negatives.withNull(top.createRanking().nullsFirst()));
    return scanner
            .pruner()
            .estimateRows(
                reads.stream().map(read -> new PartRead(read.part(), isExcluded)).toList())
        == 0;
  }

  /** The first groups of a series are those of a few keys in its fullest third of the buckets. */
  private int findSampleRank() {
    int limit = (int) top.query().selection().limit();
    return Math.min(limit, IntMath.ceilingPowerOfTwo(1 + (int) (3 * limit / countBuckets())));
  }

  /**
   * Any values give the right answer, so the key names no part. A query thus keeps its values, and
   * with them its cached partials, while loads commit and its window slides or grows.
   */
  private ResultCache.Key createCacheKey() {
    List<Expression> definition = new ArrayList<>(top.query().groups().keys());
    Stream.of(
            scanner.table().schema().id(),
            (long) findSampleRank(),
            (long) reads.getLast().part().day() >> ChunkSampler.PREFERRED_DAY_BITS)
        .forEach(number -> definition.add(new Constant(number, DataType.BIGINT)));
    return new ResultCache.Key(
        cache.createPartialPlan(
            new Filter.Residual(predicate), new ScanOutput.Groups(definition, List.of())),
        List.of());
  }

  private List<Batch> readValues(ResultCache.Key key) {
    if (!scanner.context().isCacheEnabled()) {
      return chooseValues();
    }
    try (BatchCursor cursor =
        cache.readThrough(
            key,
            () -> new ChargedCursor(chooseValues(), scanner.context().getMemory()),
            scanner.context())) {
      return Stream.generate(cursor::readBatch).takeWhile(Objects::nonNull).toList();
    }
  }

  /** Returns a batch for each key with its chosen values, or with one NULL if it stays as it is. */
  private List<Batch> chooseValues() {
    RangeSplitter splitter = readSample();
    if (splitter.threshold() <= 1) {
      // The filter is like a lookup, so its groups are few with any other literal too.
      history.failedShapes.put(top.createShapeKey(scanner.table(), predicate), true);
    }
    List<Batch> batches = new ArrayList<>();
    for (Expression key : top.query().groups().keys()) {
      Vector values = VectorBuilder.buildVector(DataType.TEXT, Arrays.asList((Object) null));
      if (countDivisibleValues(key) > 0 && splitter.threshold() >= MIN_SAMPLE_THRESHOLD) {
        Vector chosen = splitter.chooseValues(listSampledKeys().indexOf(key));
        if (chosen.size() > 0
            && chosen.size() <= MAX_VALUE_COUNT
            && 2 * MIN_REDUCTION * chosen.size() <= countDivisibleValues(key)) {
          values = chosen;
        }
      }
      batches.add(new Batch(values.size(), List.of(values)));
    }
    return batches;
  }

  private RangeSplitter readSample() {
    ChunkSampler sampler = ChunkSampler.selectPart(scanner, reads);
    long rowCount = PartRead.sumRows(reads);
    int chunkCount =
        Math.clamp(
            rowCount / ROWS_PER_FIRST_SAMPLE_CHUNK, MIN_SAMPLE_CHUNKS, MAX_FIRST_SAMPLE_CHUNKS);
    Batch sample = sampler.countGroups(listSampledKeys(), chunkCount);
    RangeSplitter splitter = RangeSplitter.atRank(sample, findSampleRank());
    long factor = Math.ceilDiv(3 * MIN_SAMPLE_THRESHOLD / 2, Math.max(1, splitter.threshold()));
    if (splitter.threshold() >= MIN_SAMPLE_THRESHOLD
        || factor * chunkCount
            > Math.min(sampler.countChunks(), rowCount / ROWS_PER_SECOND_SAMPLE_CHUNK)
        || factor * sample.rowCount() > MAX_SAMPLE_GROUPS) {
      return splitter;
    }
    return RangeSplitter.atRank(
        sampler.countGroups(listSampledKeys(), (int) factor * chunkCount), findSampleRank());
  }

  private Optional<List<Batch>> readRangedGroups(List<Expression> keys) {
    GroupSelection selection = top.query().selection();
    // The additional groups are for ties and for those that HAVING removes.
    long limit = Math.min(TopGroupsQuery.MAX_LIMIT, 2 * selection.limit() + 16);
    TopGroupsQuery ranged =
        new TopGroupsQuery(
            new GroupQuery(
                new ScanOutput.Groups(keys, top.query().groups().aggregates()),
                new GroupSelection(List.of(), List.of(selection.order().getFirst()), limit)),
            top.call());
    List<Batch> groups;
    try {
      groups = reader.apply(ranged.query());
    } catch (SqlException failure) {
      // An aggregate may overflow for a gap and for none of its groups.
      if (!failure.getState().isValueError()) {
        throw failure;
      }
      return Optional.empty();
    }
    List<Batch> exactGroups = new ArrayList<>();
    List<Batch> gaps = new ArrayList<>();
    for (Batch batch : groups) {
      exactGroups.add(restoreKeys(keys, selectGroups(keys, batch, false)));
      gaps.add(selectGroups(keys, batch, true));
    }
    exactGroups.removeIf(batch -> batch.rowCount() == 0);
    List<Batch> result = new GroupFilter(selection.conjuncts()).selectGroups(exactGroups);
    double otherWeight = Math.max(top.findWeightBound(gaps, 1), top.findWeightBound(groups, limit));
    return top.findLastWeight(result) > otherWeight ? Optional.of(result) : Optional.empty();
  }

  private static Batch selectGroups(List<Expression> keys, Batch batch, boolean selectsGaps) {
    boolean[] isGap = new boolean[batch.rowCount()];
    for (int index = 0; index < keys.size(); index++) {
      if (SearchPosition.match(keys.get(index)) != null) {
        LongVector positions = (LongVector) batch.getColumn(index);
        for (int row = 0; row < isGap.length; row++) {
          isGap[row] |= !positions.isNull(row) && positions.values()[row] % 2 == 0;
        }
      }
    }
    int[] rows =
        IntStream.range(0, isGap.length).filter(row -> isGap[row] == selectsGaps).toArray();
    return batch.selectRows(rows, rows.length);
  }

  private static Batch restoreKeys(List<Expression> keys, Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    for (int index = 0; index < keys.size(); index++) {
      SearchPosition search = SearchPosition.match(keys.get(index));
      if (search != null) {
        LongVector positions = (LongVector) batch.getColumn(index);
        int[] subscripts = new int[batch.rowCount()];
        Arrays.setAll(
            subscripts, row -> positions.isNull(row) ? 0 : (int) positions.values()[row] / 2 + 1);
        Vector values = ArrayElements.of(search.values(), DataType.TEXT).bySubscript();
        columns.set(index, values.selectRows(subscripts, subscripts.length));
      }
    }
    return new Batch(batch.rowCount(), columns);
  }
}
