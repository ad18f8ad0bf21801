package dev.skipline.broker.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import dev.skipline.worker.read.ReadProtocol;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares every plan for large groupings with a sort-based reference, while nodes are paused or
 * killed and connections are reset. {@code -Dseeds=N} runs more data sets.
 */
class GroupingUnderFaultsTest {
  private static final int PART_COUNT = 18;
  private static final int ROWS_PER_PART = 6 * ReadCluster.ROWS_PER_CHUNK;
  private static final int QUERIES_PER_SEED = 8;
  private static final long NULL = Long.MIN_VALUE;
  private static final Column KEY = new Column(1, "key", DataType.BIGINT);
  private static final Column VALUE = new Column(2, "value", DataType.BIGINT);
  private static final Column WEIGHT = new Column(3, "weight", DataType.INTEGER);

  /** The final columns after the key, in the order of {@link Group#getResult}. */
  private static final List<AggregateCall> AGGREGATES =
      List.of(
          AggregateCall.COUNT_ROWS,
          createCall(AggregateFunction.SUM, WEIGHT, false),
          createCall(AggregateFunction.COUNT, VALUE, true));

  private static final List<Counter> REQUIRED_COUNTERS =
      List.of(
          Counter.BOUNDED_TOP_GROUPS,
          Counter.COMBINED_PARTIALS,
          Counter.MERGE_PARTITIONS,
          Counter.HEDGES,
          Counter.RETRIES);

  @TempDir Path directory;

  private record Group(long key, long rowCount, long weightSum, long distinctCount) {
    long getResult(int aggregate) {
      return aggregate == 0 ? rowCount : aggregate == 1 ? weightSum : distinctCount;
    }
  }

  /** The columns of all parts, with {@link #NULL} for NULL. */
  private record Rows(long[] keys, long[] values, int nullWeightInterval) {
    /** Few large groups, a skewed dimension, a skewed identifier, or almost unique keys. */
    static Rows generateRows(int seed) {
      Random random = new Random(seed);
      long[] keys = new long[PART_COUNT * ROWS_PER_PART];
      long[] values = new long[keys.length];
      int driftInterval = random.nextBoolean() ? 5 : Integer.MAX_VALUE;
      long valueCount = 1L << random.nextInt(seed % 4 == 0 ? 22 : 8, 28);
      boolean areValuesDense = seed % 8 >= 4;
      for (int row = 0; row < keys.length; row++) {
        long rank =
            switch (seed % 4) {
              case 0 -> (long) Math.pow(6, random.nextDouble());
              case 1 -> (long) Math.pow(seed % 8 == 1 ? 50_000 : 400_000, random.nextDouble());
              case 2 -> random.nextInt(row % 20 == 0 ? 1 + random.nextInt(900) : 1 << 24);
              default -> random.nextInt(1 << 24);
            };
        long key = rank % driftInterval == 4 ? (rank + row / ROWS_PER_PART * 35L) % 300 : rank;
        keys[row] = key == 2 ? NULL : HashCommon.murmurHash3(key) >> 1;
        long value = random.nextLong(valueCount);
        values[row] =
            value % 97 == 0 ? NULL : areValuesDense ? value : HashCommon.murmurHash3(value) >> 1;
      }
      return new Rows(keys, values, random.nextBoolean() ? 2000 : Integer.MAX_VALUE);
    }

    /** Some keys have only negative weights, only zeros or only NULLs. */
    long computeWeight(int row) {
      long key = keys[row];
      return Math.floorMod(key, nullWeightInterval) == 1
          ? NULL
          : Math.floorMod(values[row], 20) * (long) Math.min(1, Math.floorMod(key, 9) - 1);
    }

    List<Batch> listChunks(int part) {
      return IntStream.iterate(
              part * ROWS_PER_PART,
              from -> from < (part + 1) * ROWS_PER_PART,
              from -> from + ReadCluster.ROWS_PER_CHUNK)
          .mapToObj(from ->
              new Batch(
                  ReadCluster.ROWS_PER_CHUNK,
                  List.of(
                      buildVector(from, row -> keys[row]),
                      buildVector(from, row -> values[row]),
                      buildVector(from, this::computeWeight))))
          .toList();
    }

    private static Vector buildVector(int from, IntToLongFunction column) {
      long[] values = new long[ReadCluster.ROWS_PER_CHUNK];
      boolean[] nulls = new boolean[values.length];
      for (int row = 0; row < values.length; row++) {
        long value = column.applyAsLong(from + row);
        nulls[row] = value == NULL;
        values[row] = nulls[row] ? 0 : value;
      }
      return new LongVector(values.length, values, nulls);
    }

    /** Reorders the rows. */
    List<Group> computeGroups() {
      LongArrays.radixSort(keys, values);
      List<Group> groups = new ArrayList<>();
      for (int from = 0, row = 0; from < keys.length; from = row) {
        long weightSum = 0;
        long distinctCount = 0;
        for (; row < keys.length && keys[row] == keys[from]; row++) {
          weightSum = computeWeight(row) == NULL ? NULL : weightSum + computeWeight(row);
          distinctCount +=
              values[row] != NULL && (row == from || values[row] != values[row - 1]) ? 1 : 0;
        }
        groups.add(new Group(keys[from], row - from, weightSum, distinctCount));
      }
      return groups;
    }
  }

  /** Selects the key and {@code aggregates}, with the first of them above {@code minResult}. */
  private record Query(List<Integer> aggregates, long minResult, boolean nullsFirst, int limit) {
    static Query generateQuery(Random random, List<Group> groups) {
      List<Integer> aggregates =
          random.ints(0, 3).limit(random.nextInt(1, 3)).distinct().boxed().toList();
      return new Query(
          aggregates,
          random.nextInt(4) == 0
              ? groups.get(random.nextInt(groups.size())).getResult(aggregates.getFirst())
              : NULL,
          random.nextBoolean(),
          (int) Math.pow(1000, random.nextDouble()));
    }

    TableQuery toTableQuery(Table table) {
      Expression having =
          new ExpressionFactory(ZoneOffset.UTC, 0)
              .createCall(
                  ">",
                  new Expression.ColumnReference(1, DataType.BIGINT),
                  new Expression.Constant(minResult, DataType.BIGINT));
      return new TableQuery(
          table,
          Expression.TRUE,
          new ScanOutput.Groups(
              List.of(KEY.toReference()), aggregates.stream().map(AGGREGATES::get).toList()),
          new GroupSelection(
              minResult == NULL ? List.of() : List.of(having),
              List.of(new SortKey(1, true, nullsFirst), new SortKey(0, false, true)),
              limit));
    }

    List<long[]> computeExpectedRows(List<Group> groups) {
      return selectFirstRows(
          groups.stream()
              .filter(
                  group -> minResult == NULL || group.getResult(aggregates.getFirst()) > minResult)
              .map(group ->
                  LongStream.concat(
                          LongStream.of(group.key), aggregates.stream().mapToLong(group::getResult))
                      .toArray()));
    }

    List<long[]> selectFirstRows(Stream<long[]> rows) {
      return rows.collect(
          Comparators.least(
              limit,
              Comparator.<long[]>comparingLong(
                      row -> row[1] == NULL && nullsFirst ? Long.MAX_VALUE : row[1])
                  .reversed()
                  .thenComparingLong(row -> row[0])));
    }
  }

  private static AggregateCall createCall(
      AggregateFunction function, Column column, boolean distinct) {
    return new AggregateCall(
        function, List.of(column.toReference()), distinct, Expression.TRUE, DataType.BIGINT);
  }

  @Test
  void groupsEqualReferenceWhileNodesFail() throws Exception {
    QueryStatistics totals = new QueryStatistics();
    for (int seed = 0; seed < Integer.getInteger("seeds", 4); seed++) {
      checkDataSet(seed, 0, totals);
    }
    assertThat(REQUIRED_COUNTERS).allMatch(counter -> totals.getCount(counter) > 0);
  }

  @Test
  void sharesOfLargeGroupsEqualReferenceWhileNodesFail() throws Exception {
    QueryStatistics totals = new QueryStatistics();
    for (int seed = 0; seed < Integer.getInteger("seeds", 4); seed += 4) {
      checkDataSet(seed, ValueShares.FEATURE_LEVEL, totals);
    }
    assertThat(totals.getCount(Counter.MERGE_PARTITIONS)).isPositive();
  }

  @Test
  void smallGroupsBesideALargeOneNeedNoBrokerMemory() throws Exception {
    long[] values = new Random(0).longs(PART_COUNT * ROWS_PER_PART, 0, Long.MAX_VALUE).toArray();
    long[] keys = Arrays.stream(values).map(value -> value % 5 < 2 ? 0 : value).toArray();
    Rows rows = new Rows(keys, values, Integer.MAX_VALUE);
    try (ReadCluster cluster =
        new ReadCluster(
            directory,
            PART_COUNT,
            Set.of(),
            List.of(KEY, VALUE, WEIGHT),
            PART_COUNT,
            1,
            rows::listChunks,
            ReadProtocol.HELD_RESULT_TIMEOUT)) {
      cluster.router.setFeatureLevel(ValueShares.FEATURE_LEVEL);
      Query query = new Query(List.of(2), 1, true, 3);
      QueryContext context =
          new QueryContext(true, false, new MemoryBudget("query", 96 << 20, null));
      List<Batch> batches =
          ReadCluster.runQuery(
              query.toTableQuery(cluster.getTable()), cluster.storage, new ResultCache(0), context);
      assertThat(batches.stream().flatMap(GroupingUnderFaultsTest::streamRows))
          .containsExactlyElementsOf(query.computeExpectedRows(rows.computeGroups()));
    }
  }

  private void checkDataSet(int seed, int featureLevel, QueryStatistics totals) throws Exception {
    Rows rows = Rows.generateRows(seed);
    Path seedDirectory = Files.createDirectory(directory.resolve("seed"));
    try (ReadCluster cluster =
        new ReadCluster(
            seedDirectory,
            seed % 3 == 1 ? ReadCluster.SERVER_COUNT : PART_COUNT,
            Set.of(),
            List.of(KEY, VALUE, WEIGHT),
            PART_COUNT,
            1,
            rows::listChunks,
            ReadProtocol.HELD_RESULT_TIMEOUT)) {
      cluster.router.setFeatureLevel(featureLevel);
      checkQueries(cluster, rows.computeGroups(), seed, totals);
    }
    MoreFiles.deleteRecursively(seedDirectory);
  }

  private static void checkQueries(
      ReadCluster cluster, List<Group> groups, int seed, QueryStatistics totals) throws Exception {
    Random random = new Random(HashCommon.murmurHash3(seed + 1L));
    ResultCache cache = new ResultCache(1 << 28);
    for (int index = 0; index < QUERIES_PER_SEED; index++) {
      Query query = Query.generateQuery(random, groups);
      QueryContext context =
          new QueryContext(true, random.nextBoolean(), new MemoryBudget("query", 2L << 30, null));
      List<Batch> batches =
          runWithFaults(
              cluster,
              () ->
                  ReadCluster.runQuery(
                      query.toTableQuery(cluster.getTable()), cluster.storage, cache, context),
              index == QUERIES_PER_SEED - 1 ? cluster::disconnectNode : cluster::pauseNode,
              new Random(random.nextLong()));
      assertThat(
              query.selectFirstRows(batches.stream().flatMap(GroupingUnderFaultsTest::streamRows)))
          .as("seed %d, %s", seed, query)
          .containsExactlyElementsOf(query.computeExpectedRows(groups));
      REQUIRED_COUNTERS.forEach(
          counter -> totals.addCount(counter, context.getStatistics().getCount(counter)));
    }
  }

  /** Faults strike only two nodes, so every segment keeps a replica and no error is allowed. */
  private static List<Batch> runWithFaults(
      ReadCluster cluster, Callable<List<Batch>> query, IntConsumer nodeStopper, Random random)
      throws Exception {
    int[] nodeIds = random.ints(2, 0, cluster.stores.size()).toArray();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<List<Batch>> result = thread.submit(query);
      for (int fault = 0; fault < 6 && !result.isDone(); fault++) {
        int nodeId = nodeIds[random.nextInt(nodeIds.length)];
        switch (random.nextInt(4)) {
          case 0 -> cluster.resetConnections(nodeId);
          case 1 -> cluster.resumeNode(nodeId);
          default -> nodeStopper.accept(nodeId);
        }
        Thread.sleep(random.nextInt(20 << fault));
      }
      return result.get();
    } finally {
      Arrays.stream(nodeIds).forEach(cluster::resumeNode);
    }
  }

  private static Stream<long[]> streamRows(Batch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row ->
            batch.columns().stream()
                .mapToLong(
                    column -> column.isNull(row) ? NULL : ((LongVector) column).values()[row])
                .toArray());
  }
}
