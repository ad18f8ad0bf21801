package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.reflect.Reflection;
import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.fragment.DivisibleWindows;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.worker.read.ReadProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills a node that holds outputs after each stage of each kind of exchange, and during the gather.
 */
class StageRecoveryTest {
  private static final int PART_COUNT = 12;
  private static final int ROWS_PER_PART = 2000;
  private static final int ROW_COUNT = PART_COUNT * ROWS_PER_PART;
  private static final Column KEY = new Column(1, "key", DataType.BIGINT);
  private static final Column ID = new Column(2, "id", DataType.BIGINT);
  private static final List<ColumnReference> COLUMNS = List.of(KEY.toReference(), ID.toReference());
  private static final Plan INPUT = Fragment.createInput(0, COLUMNS);

  /**
   * Like {@link ExchangePolicy#FORCED}, but nothing spills and the broker has the result before it
   * returns a row.
   */
  private static final ExchangePolicy IN_MEMORY_POLICY =
      new ExchangePolicy(
          0, -1, 8 << 10, 64 << 10, 0, 2 << 10, 256, 0, 1 << 30, 4 << 10, 1 << 30, 0, 1 << 30);

  @TempDir Path directory;

  /** A quarter of the rows have the key 0. */
  private static long getKey(long id) {
    return id % 4 == 0 ? 0 : id % 501;
  }

  /** One run of a query, whose stages are listed inputs first. */
  private static final class Run implements AutoCloseable {
    final ReadCluster cluster;
    final QueryContext query = ReadCluster.createContext();
    final StageContext context;
    final List<Stage> stages = new ArrayList<>();

    Run(Path directory) throws IOException {
      this(directory, ExchangePolicy.FORCED, ReadProtocol.HELD_RESULT_TIMEOUT);
    }

    Run(Path directory, ExchangePolicy policy, Duration resultTimeout) throws IOException {
      this(directory, policy, resultTimeout, ReadCluster.SERVER_COUNT, PART_COUNT);
    }

    Run(Path directory, ExchangePolicy policy, Duration resultTimeout, int nodeCount, int partCount)
        throws IOException {
      this(directory, policy, resultTimeout, nodeCount, partCount, SpillSpace.NONE);
    }

    Run(Path directory, ExchangePolicy policy, SpillSpace spillSpace) throws IOException {
      this(
          directory,
          policy,
          ReadProtocol.HELD_RESULT_TIMEOUT,
          ReadCluster.SERVER_COUNT,
          PART_COUNT,
          spillSpace);
    }

    Run(
        Path directory,
        ExchangePolicy policy,
        Duration resultTimeout,
        int nodeCount,
        int partCount,
        SpillSpace spillSpace)
        throws IOException {
      cluster =
          new ReadCluster(
              Files.createTempDirectory(directory, "cluster"),
              nodeCount,
              Set.of(),
              List.of(KEY, ID),
              partCount,
              1,
              Run::generateChunks,
              resultTimeout);
      context =
          StageContext.create(
              cluster.router,
              query,
              policy,
              new OperatorContext(
                  query.getMemory(), query.getCancellation(), spillSpace, Map.of()));
    }

    private static List<Batch> generateChunks(int part) {
      long[] ids = LongStream.range(0, ROWS_PER_PART).map(row -> row * PART_COUNT + part).toArray();
      return List.of(
          new Batch(
              ids.length,
              List.of(
                  LongVector.of(Arrays.stream(ids).map(StageRecoveryTest::getKey).toArray()),
                  LongVector.of(ids))));
    }

    Stage addStage(Stage stage) {
      stages.add(stage);
      return stage;
    }

    /** Row counts are so high that every node gets work. */
    Stage addScan(Plan plan, Partitioning partitioning) {
      List<ScanTask> tasks =
          cluster.parts.stream()
              .map(part -> new ScanTask(1, part, 0, new int[1], Filter.ALL, 1 << 25, 0))
              .toList();
      ScanOutput rows = new ScanOutput.Rows(List.copyOf(COLUMNS), List.of(), ScanOutput.NO_LIMIT);
      return addStage(
          ScanStage.ofRows(
              context,
              () -> ScanStage.startScan(context, tasks, rows, Fragment.of(plan, partitioning))));
    }

    Stage addCompute(
        Plan plan, Partitioning partitioning, List<Integer> divisibleInputs, Stage... inputs) {
      return addStage(
          new ComputeStage(
              context, Fragment.of(plan, partitioning), List.of(inputs), divisibleInputs));
    }

    /** Kills the node of the last output, which a gather has not read before its first batch. */
    void killNodeOf(Stage stage) {
      cluster.disconnectNode(
          StageOutput.selectRemote(stage.listOutputs()).getLast().node().getId());
    }

    BatchCursor openGather(int columnCount) {
      return new GatherCursor(
          context, stages.getLast(), Collections.nCopies(columnCount, DataType.BIGINT));
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  private static Partitioning hashBy(ColumnReference column) {
    return new Partitioning.Hash(List.of(column), Partitioning.NullKeys.GROUP);
  }

  private static List<Batch> readAll(BatchCursor cursor) {
    return Stream.generate(cursor::readBatch).takeWhile(Objects::nonNull).toList();
  }

  /** Runs the query once for each of its stages, and kills a node once that stage is complete. */
  private void checkKills(
      Consumer<Run> stageBuilder, int columnCount, Consumer<List<Batch>> resultChecker)
      throws IOException {
    for (int index = 0, stageCount = 1; index < stageCount; index++) {
      try (Run run = new Run(directory)) {
        stageBuilder.accept(run);
        stageCount = run.stages.size();
        try (BatchCursor cursor = run.openGather(columnCount)) {
          run.stages.get(index).completeOutputs();
          run.killNodeOf(run.stages.get(index));
          resultChecker.accept(readAll(cursor));
        }
        assertThat(run.query.getStatistics().getCount(QueryStatistics.Counter.RETRIES))
            .isPositive();
        assertThat(run.query.getMemory().getReservedBytes()).isZero();
      }
    }
  }

  /** A scan that is repeated after a loss may spill, and its output is then partitioned by key. */
  @Test
  void mergeByValueReadsOutputsThatArePartitionedByKey() throws IOException {
    var groups =
        new ScanOutput.Groups(
            List.of(new Expression.Constant(7L, DataType.BIGINT)),
            List.of(
                new AggregateCall(
                    AggregateFunction.COUNT,
                    List.of(ID.toReference()),
                    true,
                    Expression.TRUE,
                    DataType.BIGINT)));
    List<ColumnReference> states = GroupMerge.listPartialColumns(groups);
    try (Run run = new Run(directory)) {
      Stage scan =
          run.addScan(new Plan.PartialAggregate(INPUT, groups, states), hashBy(states.getFirst()));
      GroupMerge merge = new GroupMerge(groups, GroupSelection.ALL, 3);
      Stage partials =
          Reflection.newProxy(
              Stage.class,
              (_, method, arguments) ->
                  method.getName().equals("getMerge") ? merge : method.invoke(scan, arguments));
      run.addCompute(INPUT, new Partitioning.Single(), List.of(), partials);
      try (BatchCursor cursor = run.openGather(2)) {
        assertThat(ReadCluster.streamColumn(readAll(cursor), 1).sum()).isEqualTo(ROW_COUNT);
      }
    }
  }

  private static void assertHasEachIdOnce(List<Batch> batches, int column) {
    assertThat(ReadCluster.streamColumn(batches, column).sorted().toArray())
        .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
  }

  private static void addSort(Run run) {
    List<SortKey> order = List.of(new SortKey(ID.id(), false, false));
    Stage scan = run.addScan(INPUT, new Partitioning.RoundRobin());
    Stage ranges = run.addStage(new RangeStage(run.context, COLUMNS, order, scan));
    run.addCompute(
        new Plan.Sort(INPUT, order, ScanOutput.NO_LIMIT),
        new Partitioning.Single(),
        List.of(),
        ranges);
  }

  @Test
  void rangeExchangeSortsDespiteAKill() throws IOException {
    checkKills(
        StageRecoveryTest::addSort,
        2,
        batches ->
            assertThat(ReadCluster.streamColumn(batches, 1).toArray())
                .isEqualTo(LongStream.range(0, ROW_COUNT).toArray()));
  }

  /** The slices of the frequent key depend on which nodes scanned its rows. */
  @Test
  void skewedJoinReturnsEachRowOnceDespiteAKill() throws IOException {
    List<ColumnReference> rightColumns =
        List.of(new ColumnReference(3, DataType.BIGINT), new ColumnReference(4, DataType.BIGINT));
    Plan join =
        new Plan.HashJoin(
            JoinKind.INNER,
            INPUT,
            Fragment.createInput(1, rightColumns),
            List.of(KEY.toReference()),
            List.of(rightColumns.getLast()),
            List.of());
    List<QueryContext> queries = new ArrayList<>();
    checkKills(
        run -> {
          queries.add(run.query);
          Stage left = run.addScan(INPUT, hashBy(KEY.toReference()));
          Stage right = run.addScan(INPUT, hashBy(ID.toReference()));
          Stage joined = run.addCompute(join, hashBy(ID.toReference()), List.of(0, 1), left, right);
          run.addCompute(
              INPUT,
              new Partitioning.Single(),
              List.of(),
              run.addCompute(
                  Plan.Project.selectColumns(Fragment.createInput(0, join.outputs()), COLUMNS),
                  hashBy(KEY.toReference()),
                  List.of(),
                  joined));
        },
        2,
        batches -> assertHasEachIdOnce(batches, 1));
    assertThat(queries)
        .allMatch(query -> query.getStatistics().getCount(QueryStatistics.Counter.SKEW_TASKS) > 0);
  }

  /** The frequent key's partition is divided, and its slices continue each other's row numbers. */
  @Test
  void dividedWindowNumbersEachRowOnceDespiteAKill() throws IOException {
    ColumnReference number = new ColumnReference(3, DataType.BIGINT);
    WindowCall.Bound bound = new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, 0, List.of());
    WindowCall call =
        new WindowCall(
            WindowCall.Kind.ROW_NUMBER,
            List.of(),
            null,
            List.of(KEY.toReference()),
            List.of(ID.toReference()),
            List.of(new SortKey(0, false, false)),
            WindowCall.FrameUnit.ROWS,
            bound,
            bound);
    Plan window = new Plan.Window(INPUT, call, number);
    DivisibleWindows windows =
        requireNonNull(DivisibleWindows.match(Fragment.of(window, hashBy(ID.toReference()))));
    long[] expectedNumbers = new long[ROW_COUNT];
    long[] countsByKey = new long[ROW_COUNT];
    Arrays.setAll(expectedNumbers, id -> ++countsByKey[(int) getKey(id)]);
    List<QueryContext> queries = new ArrayList<>();
    checkKills(
        run -> {
          queries.add(run.query);
          Stage numbered =
              run.addStage(
                  new WindowStage(
                      run.context, windows, run.addScan(INPUT, hashBy(KEY.toReference()))));
          run.addCompute(
              Fragment.createInput(0, window.outputs()),
              new Partitioning.Single(),
              List.of(),
              numbered);
        },
        3,
        batches -> {
          assertHasEachIdOnce(batches, 1);
          assertThat(ReadCluster.streamColumn(batches, 2).toArray())
              .isEqualTo(
                  ReadCluster.streamColumn(batches, 1)
                      .map(id -> expectedNumbers[(int) id])
                      .toArray());
        });
    assertThat(queries)
        .allMatch(query -> query.getStatistics().getCount(QueryStatistics.Counter.SKEW_TASKS) > 4);
  }

  /**
   * Each consumer connects to every producer. Run with {@code -Dexchange.nodeCount=300} for
   * production's size.
   */
  @Test
  void smallExchangeConnectsFewPairsOfManyNodes() throws IOException {
    int nodeCount = Integer.getInteger("exchange.nodeCount", 48);
    try (Run run =
        new Run(
            directory, IN_MEMORY_POLICY, ReadProtocol.HELD_RESULT_TIMEOUT, nodeCount, nodeCount)) {
      Stage scan = run.addScan(INPUT, hashBy(ID.toReference()));
      Stage consumer = run.addCompute(INPUT, new Partitioning.Single(), List.of(), scan);
      try (BatchCursor cursor = run.openGather(2)) {
        consumer.completeOutputs();
        assertThat(countNodes(scan)).isGreaterThan(nodeCount / 2);
        assertThat(consumer.listOutputs()).hasSizeGreaterThan(nodeCount);
        // A task that a busy machine delays is repeated on any node.
        QueryStatistics statistics = run.query.getStatistics();
        assertThat(countNodes(consumer))
            .isLessThanOrEqualTo(
                16
                    + statistics.getCount(QueryStatistics.Counter.RETRIES)
                    + statistics.getCount(QueryStatistics.Counter.HEDGES));
        assertThat(ReadCluster.streamColumn(readAll(cursor), 1).count())
            .isEqualTo((long) nodeCount * ROWS_PER_PART);
      }
    }
  }

  private static long countNodes(Stage stage) {
    return StageOutput.selectRemote(stage.listOutputs()).stream()
        .map(output -> output.node().getId())
        .distinct()
        .count();
  }

  /** Rows are numbered in the order of their arrival, and then go to the bucket of their number. */
  private static void addRowNumbers(Run run) {
    ColumnReference number = new ColumnReference(3, DataType.BIGINT);
    WindowCall.Bound bound = new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, 0, List.of());
    WindowCall call =
        new WindowCall(
            WindowCall.Kind.ROW_NUMBER,
            List.of(),
            null,
            List.of(KEY.toReference()),
            List.of(),
            List.of(),
            WindowCall.FrameUnit.ROWS,
            bound,
            bound);
    Plan window = new Plan.Window(INPUT, call, number);
    Stage numbered =
        run.addCompute(
            window, hashBy(number), List.of(), run.addScan(INPUT, hashBy(KEY.toReference())));
    run.addCompute(
        Fragment.createInput(0, window.outputs()), new Partitioning.Single(), List.of(), numbered);
  }

  @Test
  void lossOfNondeterministicOutputRestartsItsConsumers() throws IOException {
    try (Run run = new Run(directory, IN_MEMORY_POLICY, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      addRowNumbers(run);
      Stage last = run.stages.getLast();
      try (BatchCursor cursor = run.openGather(3)) {
        last.completeOutputs();
        long taskCount = run.query.getStatistics().getCount(QueryStatistics.Counter.EXCHANGE_TASKS);
        loseWindowOutputs(run);
        assertHasEachIdOnce(readAll(cursor), 1);
        assertThat(run.query.getStatistics().getCount(QueryStatistics.Counter.EXCHANGE_TASKS))
            .isGreaterThanOrEqualTo(2 * taskCount - 2);
      }
    }
  }

  /** Loses the outputs of the window and the last output of its consumer. */
  private static void loseWindowOutputs(Run run) {
    List<RemoteResult> lost =
        new ArrayList<>(StageOutput.selectRemote(run.stages.get(1).listOutputs()));
    lost.add(StageOutput.selectRemote(run.stages.getLast().listOutputs()).getLast());
    for (RemoteResult result : lost) {
      run.cluster.client.callBlocking(
          result.node().getAddress(),
          ReadProtocol.DISCARD_RESULT,
          result.held().resultId(),
          Duration.ofSeconds(30));
    }
  }

  @Test
  void lossOfNondeterministicOutputAfterTheFirstRowChangesNoRow() throws IOException {
    SpillSpace disk = new SpillSpace(directory.resolve("spill"), 1 << 30);
    SpillSpace unwritableDisk =
        new SpillSpace(Files.createFile(directory.resolve("file")), 1 << 30);
    for (SpillSpace spillSpace : List.of(SpillSpace.NONE, disk, unwritableDisk)) {
      try (Run run = new Run(directory, ExchangePolicy.FORCED, spillSpace)) {
        addRowNumbers(run);
        try (BatchCursor cursor = run.openGather(3)) {
          List<Batch> batches = new ArrayList<>(List.of(requireNonNull(cursor.readBatch())));
          loseWindowOutputs(run);
          batches.addAll(readAll(cursor));
          assertHasEachIdOnce(batches, 1);
        }
        assertThat(run.query.getMemory().getReservedBytes()).isZero();
        assertThat(spillSpace.getUsedBytes()).isZero();
      }
    }
    assertThat(disk.getWrittenBytes()).isPositive();
  }

  /** Completes the last stage, and leaves the query {@code freeBytes} of memory. */
  private static void restrictMemory(Run run, long freeBytes) {
    run.stages.getLast().completeOutputs();
    run.query.getMemory().reserveBytes(run.query.getMemory().getUnreservedBytes() - freeBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 30, 0})
  void killWhileReadingAnOutputThatExceedsMemoryLosesNoRow(long spillQuotaBytes)
      throws IOException {
    ExchangePolicy largeTasks =
        new ExchangePolicy(
            0, -1, 1 << 20, 1 << 20, 0, 1 << 10, 256, 0, 1 << 30, 4 << 10, 0, 0, 1 << 30);
    try (Run run =
        new Run(
            directory, largeTasks, new SpillSpace(directory.resolve("spill"), spillQuotaBytes))) {
      addSort(run);
      try (BatchCursor cursor = run.openGather(2)) {
        restrictMemory(run, 256 << 10);
        List<Batch> batches = new ArrayList<>(List.of(requireNonNull(cursor.readBatch())));
        run.cluster.disconnectNode(
            StageOutput.selectRemote(run.stages.getLast().listOutputs()).getFirst().node().getId());
        batches.addAll(readAll(cursor));
        assertThat(ReadCluster.streamColumn(batches, 1).toArray())
            .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
      }
    }
  }

  @Test
  void nondeterministicResultThatExceedsTheBrokerSurvivesTwoKills() throws IOException {
    try (Run run = new Run(directory)) {
      addRowNumbers(run);
      try (BatchCursor cursor = run.openGather(3)) {
        restrictMemory(run, 48 << 10);
        List<Batch> batches = new ArrayList<>(List.of(requireNonNull(cursor.readBatch())));
        StageOutput.selectRemote(run.stages.getLast().listOutputs()).stream()
            .map(output -> output.node().getId())
            .distinct()
            .limit(2)
            .forEach(run.cluster::disconnectNode);
        batches.addAll(readAll(cursor));
        assertHasEachIdOnce(batches, 1);
      }
    }
  }

  @Test
  void lossBeforeReplicationCostsARetryAndLeavesNoCopy() throws Exception {
    try (Run run = new Run(directory)) {
      addRowNumbers(run);
      try (BatchCursor cursor = run.openGather(3)) {
        restrictMemory(run, 128 << 10);
        loseWindowOutputs(run);
        assertHasEachIdOnce(readAll(cursor), 1);
      }
      waitUntilMemoryIsFree(run.cluster, ReadProtocol.HELD_RESULT_TIMEOUT.dividedBy(2));
    }
  }

  /** An expected failure: the inner assertion states the correct behavior. */
  @Test
  void failsIfReturnedRowsCannotBeComputedAgainIdentically() throws IOException {
    try (Run run = new Run(directory)) {
      addRowNumbers(run);
      try (BatchCursor cursor = run.openGather(3)) {
        restrictMemory(run, 48 << 10);
        // Nodes that the catalog considers down get no replicas.
        IntStream.range(0, ReadCluster.SERVER_COUNT)
            .forEach(nodeId -> run.cluster.router.findNode(nodeId).setDown(true));
        assertThat(cursor.readBatch()).isNotNull();
        loseWindowOutputs(run);
        Throwable readFailure = catchThrowable(() -> readAll(cursor));
        assertThrows(
            AssertionError.class, () -> assertThat(readFailure).isNull(), "R2 no longer fails");
        assertThat(readFailure)
            .isInstanceOfSatisfying(
                SqlException.class,
                failure -> assertThat(failure.getState()).isEqualTo(SqlState.CLUSTER_UNAVAILABLE));
      }
    }
  }

  @Test
  void cancellationFreesTheOutputsOfAllStages() throws Exception {
    try (Run run = new Run(directory)) {
      addSort(run);
      try (BatchCursor cursor = run.openGather(2)) {
        run.stages.get(1).completeOutputs();
        assertThat(run.cluster.sumTaskMemoryBytes()).isPositive();
        run.query.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled by the test"));
        assertThatThrownBy(cursor::readBatch).hasMessage("canceled by the test");
      }
      assertThat(run.query.getMemory().getReservedBytes()).isZero();
      // Less than the timeout after which the outputs would expire anyway.
      waitUntilMemoryIsFree(run.cluster, ReadProtocol.HELD_RESULT_TIMEOUT.dividedBy(2));
    }
  }

  @Test
  void outputsExpireOnceTheirBrokerIsGone() throws Exception {
    try (Run run = new Run(directory, IN_MEMORY_POLICY, Duration.ofSeconds(3))) {
      Stage scan = run.addScan(INPUT, hashBy(ID.toReference()));
      scan.completeOutputs();
      assertThat(run.cluster.sumTaskMemoryBytes()).isPositive();
      IntStream.range(0, ReadCluster.SERVER_COUNT).forEach(run.cluster::pauseNode);
      waitUntilMemoryIsFree(run.cluster, Duration.ofSeconds(30));
      scan.close();
    }
  }

  private static void waitUntilMemoryIsFree(ReadCluster cluster, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (cluster.sumTaskMemoryBytes() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(20);
    }
    assertThat(cluster.sumTaskMemoryBytes()).isZero();
  }

  @Test
  void killDuringGatherRepeatsOnlyTheLostTasks() throws IOException {
    try (Run run = new Run(directory)) {
      Stage last =
          run.addCompute(
              INPUT,
              new Partitioning.Single(),
              List.of(),
              run.addScan(INPUT, hashBy(ID.toReference())));
      try (BatchCursor cursor = run.openGather(2)) {
        List<Batch> batches = new ArrayList<>(List.of(requireNonNull(cursor.readBatch())));
        int taskCount = last.listOutputs().size();
        run.killNodeOf(last);
        batches.addAll(readAll(cursor));
        assertHasEachIdOnce(batches, 1);
        assertThat(run.query.getStatistics().getCount(QueryStatistics.Counter.EXCHANGE_TASKS))
            .isBetween(taskCount + 1L, 2L * taskCount - 1);
      }
    }
  }
}
