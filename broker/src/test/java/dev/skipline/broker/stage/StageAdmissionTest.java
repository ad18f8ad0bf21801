package dev.skipline.broker.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.Permit;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.worker.read.ReadProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs statements while another one of their group fills the window for large state. */
class StageAdmissionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PART_COUNT = 6;
  private static final int ROWS_PER_PART = 1_500_000;
  private static final long ROW_COUNT = (long) PART_COUNT * ROWS_PER_PART;
  private static final Filter ONE_VALUE =
      new Filter.InDomain(ReadCluster.VALUE.toReference(), LongDomain.ofKeys(5));
  private static final Filter MOST_VALUES =
      new Filter.InDomain(ReadCluster.VALUE.toReference(), LongDomain.ofRange(1, ROWS_PER_PART));

  @TempDir Path directory;
  private ReadCluster cluster;
  private Admission admission;
  private Permit largeStatement;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new ReadCluster(directory, PART_COUNT, ROWS_PER_PART, ReadProtocol.HELD_RESULT_TIMEOUT);
    admission = cluster.router.getAdmission();
    fillWindow();
  }

  @AfterEach
  void closeCluster() {
    largeStatement.close();
    cluster.close();
  }

  private void fillWindow() {
    largeStatement =
        admission.acquirePermit(ReadCluster.createContext(), new WorkCost(0, 0, Long.MAX_VALUE, 0));
  }

  private List<ScanTask> planTasks(Filter filter) {
    return cluster.parts.stream()
        .map(part ->
            new ScanTask(
                1,
                part,
                0,
                IntStream.range(0, part.chunkCount()).toArray(),
                filter,
                ROWS_PER_PART,
                0))
        .toList();
  }

  private static CompletableFuture<Long> startThread(Supplier<Long> statement) {
    return CompletableFuture.supplyAsync(statement, Thread.ofPlatform().daemon()::start);
  }

  /** Returns the number of rows that pass {@code filter} and a hash exchange. */
  private CompletableFuture<Long> startExchange(Filter filter, QueryContext query) {
    var operators =
        new OperatorContext(query.getMemory(), query.getCancellation(), SpillSpace.NONE, Map.of());
    StageContext context =
        StageContext.create(cluster.router, query, ExchangePolicy.DEFAULT, operators);
    Plan input = Fragment.createInput(0, List.of(ReadCluster.VALUE.toReference()));
    var rows = new ScanOutput.Rows(List.copyOf(input.outputs()), List.of(), ScanOutput.NO_LIMIT);
    var byValue = new Partitioning.Hash(List.copyOf(input.outputs()), Partitioning.NullKeys.GROUP);
    Stage scan =
        ScanStage.ofRows(
            context,
            () ->
                ScanStage.startScan(context, planTasks(filter), rows, Fragment.of(input, byValue)));
    Stage consumer =
        new ComputeStage(
            context, Fragment.of(input, new Partitioning.Single()), List.of(scan), List.of());
    return startThread(() -> {
      long rowCount = 0;
      try (BatchCursor cursor = new GatherCursor(context, consumer, List.of(DataType.BIGINT))) {
        for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
          rowCount += batch.rowCount();
        }
      }
      return rowCount;
    });
  }

  /** Returns the number of partial groups of {@link ReadCluster#countByValue}. */
  private CompletableFuture<Long> startGrouping(Filter filter, QueryContext query) {
    return startThread(() -> {
      long groupCount = 0;
      try (ScanStream scan =
          cluster.storage.startScan(planTasks(filter), ReadCluster.countByValue(), query)) {
        for (var partial = scan.readPartial(); partial != null; partial = scan.readPartial()) {
          groupCount += partial.batch().rowCount();
        }
      }
      return groupCount;
    });
  }

  /** Returns whether {@code statement} waits for a permit before it ends. */
  private boolean waitUntilQueuedOrDone(CompletableFuture<?> statement)
      throws InterruptedException {
    while (!statement.isDone() && admission.countWaiters() == 0) {
      Thread.sleep(5);
    }
    return !statement.isDone();
  }

  @Test
  void lookupThroughTheExchangeDoesNotWait() throws InterruptedException {
    CompletableFuture<Long> lookup = startExchange(ONE_VALUE, ReadCluster.createContext());
    assertThat(waitUntilQueuedOrDone(lookup)).isFalse();
    assertThat(lookup.join()).isEqualTo(PART_COUNT);
  }

  @Test
  void doubtfulStatementWaitsAfterItsScanAndItsSuccessorBefore() throws InterruptedException {
    for (int expectedScanCount : List.of(1, 0)) {
      QueryContext query = ReadCluster.createContext();
      CompletableFuture<Long> statement = startExchange(MOST_VALUES, query);
      assertThat(waitUntilQueuedOrDone(statement)).isTrue();
      assertThat(query.getStatistics().getCount(Counter.SCANS)).isEqualTo(expectedScanCount);
      assertThat(query.getStatistics().getCount(Counter.EXCHANGE_TASKS)).isZero();

      largeStatement.close();
      assertThat(statement).succeedsWithin(TIMEOUT).isEqualTo(ROW_COUNT - PART_COUNT);
      assertThat(query.getStatistics().getCount(Counter.QUEUED_NANOS)).isPositive();
      fillWindow();
    }
  }

  @Test
  void unfilteredScanWaitsBeforeItStarts() throws InterruptedException {
    QueryContext query = ReadCluster.createContext();
    CompletableFuture<Long> statement = startExchange(Filter.ALL, query);
    assertThat(waitUntilQueuedOrDone(statement)).isTrue();
    assertThat(query.getStatistics().getCount(Counter.SCANS)).isZero();
    largeStatement.close();
    assertThat(statement).succeedsWithin(TIMEOUT).isEqualTo(ROW_COUNT);
  }

  @Test
  void wideGroupingWaitsButALookupWithItsKeysDoesNot() throws InterruptedException {
    cluster.router.recordWideGrouping(1, ReadCluster.countByValue());
    CompletableFuture<Long> lookup = startGrouping(ONE_VALUE, ReadCluster.createContext());
    assertThat(waitUntilQueuedOrDone(lookup)).isFalse();
    assertThat(lookup.join()).isPositive();

    QueryContext query = ReadCluster.createContext();
    CompletableFuture<Long> grouping = startGrouping(Filter.ALL, query);
    assertThat(waitUntilQueuedOrDone(grouping)).isTrue();
    query.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
    assertThat(grouping).failsWithin(TIMEOUT);
  }
}
