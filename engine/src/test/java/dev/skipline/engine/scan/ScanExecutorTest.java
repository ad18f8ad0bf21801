package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.exchange.TestMerges;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tests limits, overflow, scheduling and failures of scans on chosen inputs. */
class ScanExecutorTest extends ScanFixture {
  private static final ScanOutput COUNT_ROWS =
      new ScanOutput.Groups(List.of(), List.of(createAggregate("count")));

  /** Adds a segment of four 10,000-row chunks that hold the numbers from 0. */
  private void addSequence() throws IOException {
    addSegment(
        LongStream.range(0, 4)
            .mapToObj(chunk ->
                new Batch(
                    10_000,
                    List.of(
                        LongVector.of(
                            LongStream.range(chunk * 10_000, (chunk + 1) * 10_000).toArray()))))
            .toList());
  }

  /** Crosses the thresholds of partitioning, of skipping the table and of merging repeated keys. */
  @Test
  void manyGroupsAreMergedExactlyInBoundedMemory() throws IOException {
    int chunkRows = ColumnChunk.MAX_ROWS;
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(NUMBER), List.of(createAggregate("count"), createAggregate("sum", NUMBER)));
    for (int chunkCount = 1; chunkCount <= 5; chunkCount++) {
      long end = (long) chunkCount * chunkRows;
      addSegment(
          List.of(
              new Batch(
                  chunkRows,
                  List.of(LongVector.of(LongStream.range(end - chunkRows, end).toArray())))));
      List<SegmentScan> scans =
          Collections.nCopies(20, listScans(Expression.TRUE)).stream()
              .flatMap(List::stream)
              .toList();
      ScanOptions options = new ScanOptions(true, 0, new MemoryBudget("query", 200 << 20, null));
      ScanResult result =
          executor.submitScan(List.of(scans), output, options, segments::get).join();
      for (long limit : new long[] {1, ScanOutput.NO_LIMIT}) {
        PartialMerger merger = new PartialMerger(output, TestRows.createBudget());
        result.partials().getFirst().forEach(merger::addPartial);
        List<List<Object>> rows =
            TestRows.listRows(
                merger.buildFinalBatches(
                    new GroupSelection(List.of(), List.of(new SortKey(2, true, true)), limit),
                    () -> {}));
        assertThat(rows.stream().map(row -> row.get(1)).distinct()).containsExactly(20L);
        assertThat(rows.contains(List.of(end - 1, 20L, BigDecimal.valueOf(20 * (end - 1)))))
            .isTrue();
        assertThat((long) rows.size()).isBetween(Math.min(limit, end), end);
      }
    }
  }

  /** The keys take 52 MB, so a table of the whole chunk and its partitions would not both fit. */
  @Test
  void wideKeysOfOneChunkNeedLittleMoreThanTheirSize() throws IOException {
    long[] values = new Random(1).longs(ColumnChunk.MAX_ROWS).map(value -> value >> 1).toArray();
    addSegment(List.of(new Batch(values.length, List.of(LongVector.of(values)))));
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            IntStream.range(0, 100).mapToObj(key -> createCall("+", NUMBER, key)).toList(),
            List.of());
    ScanOptions options = new ScanOptions(true, 0, new MemoryBudget("query", 90 << 20, null));
    ScanResult result =
        executor
            .submitScan(List.of(listScans(Expression.TRUE)), output, options, segments::get)
            .join();
    long sum = 0;
    for (Batch groups :
        TestMerges.mergeByBucket(
            output, result.partials().getFirst(), false, TestRows.createBudget())) {
      sum +=
          Arrays.stream(((LongVector) groups.getColumn(99)).values(), 0, groups.rowCount()).sum();
    }
    assertThat(sum).isEqualTo(Arrays.stream(values).map(value -> value + 99).sum());
  }

  /** Each value is the key of 17 full chunks, one more than the slots hold between two flushes. */
  @Test
  void packedSumsDoNotOverflow() throws IOException {
    long[] values = {(1 << 22) - 1, -1 << 22, 1 << 22, Long.MAX_VALUE, Long.MIN_VALUE};
    long rowCount = 17 * 65_536;
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(NUMBER), List.of(createAggregate("count"), createAggregate("sum", NUMBER)));
    List<List<Object>> expected = new ArrayList<>();
    for (long value : values) {
      // A second key keeps the chunk from being aggregated as one group.
      int[] rows = new int[65_536];
      rows[0] = 1;
      addSegment(
          List.of(
              new Batch(2, List.of(LongVector.of(value, value ^ 1)))
                  .selectRows(rows, rows.length)));
      expected.add(
          List.of(
              value,
              rowCount - 17,
              BigDecimal.valueOf(value).multiply(BigDecimal.valueOf(rowCount - 17))));
      expected.add(
          List.of(value ^ 1, 17L, BigDecimal.valueOf(value ^ 1).multiply(BigDecimal.valueOf(17))));
    }
    assertSameRows(
        mergeGroups(output, scanRepeatedly(Expression.TRUE, output, false, 17)), expected, "sums");
  }

  /** Group 1 has the least maximums, which stay the same in one chunk and rise in the next. */
  @Test
  void boundsOfSeveralExtremesCoverEveryGroup() throws IOException {
    List<Batch> batches = new ArrayList<>();
    for (int chunk = 0; chunk < 3; chunk++) {
      Batch groups =
          new Batch(
              3,
              List.of(
                  LongVector.of(0, 1, 2),
                  LongVector.of(1000 + chunk, chunk >> 1, 2000),
                  new DoubleVector(3, new double[] {100, chunk >> 1, 200}, null)));
      batches.add(groups.selectRows(IntStream.range(0, 3000).map(row -> row % 3).toArray(), 3000));
    }
    addSegment(batches);
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(NUMBER),
            List.of(
                createAggregate("max", COLUMNS.get(1)), createAggregate("max", COLUMNS.get(2))));
    assertThat(mergeGroups(output, scanRepeatedly(Expression.TRUE, output, true, 1)))
        .containsExactlyInAnyOrder(
            List.of(0L, 1002L, 100.0), List.of(1L, 1L, 1.0), List.of(2L, 2000L, 200.0));
  }

  @Test
  void groupedDoubleSumReportsOverflow() throws IOException {
    Batch rows =
        new Batch(
            3,
            List.of(
                LongVector.of(0, 1, 2),
                LongVector.of(0, 1, 2),
                new DoubleVector(3, new double[] {1, 1e306, 2}, null)));
    addSegment(
        List.of(rows.selectRows(IntStream.range(0, 3000).map(row -> row % 3).toArray(), 3000)));
    ScanOutput output =
        new ScanOutput.Groups(List.of(NUMBER), List.of(createAggregate("sum", COLUMNS.get(2))));
    assertThatThrownBy(() -> scanAll(Expression.TRUE, output, true))
        .cause()
        .hasMessage("value out of range: overflow");
  }

  @Test
  void parallelWorkersCountEveryChunkOnce() throws IOException {
    addSequence();
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(createCall("%", NUMBER, 2)), List.of(createAggregate("count")));
    List<SegmentScan> scans = Collections.nCopies(300, listScans(Expression.TRUE).getFirst());
    ScanResult result =
        executor
            .submitScan(
                List.of(scans, List.of(), scans), output, createOptions(true), segments::get)
            .join();
    for (int group : new int[] {0, 2}) {
      assertThat(TestRows.listRows(result.partials().get(group)))
          .containsExactlyInAnyOrder(List.of(0L, 6_000_000L), List.of(1L, 6_000_000L));
    }
    assertThat(result.statistics().rowsRead()).isEqualTo(24_000_000);
  }

  @Test
  void synopsesAvoidReads() throws IOException {
    addSequence();
    ScanOutput.Groups extremes =
        new ScanOutput.Groups(
            List.of(), List.of(createAggregate("count", NUMBER), createAggregate("max", NUMBER)));
    ScanResult result = scanAll(Expression.TRUE, extremes, true);
    assertThat(mergeGroups(extremes, result)).containsExactly(List.of(40_000L, 39_999L));
    assertThat(result.statistics()).isEqualTo(ScanStatistics.ZERO);
    assertThat(scanAll(Expression.TRUE, extremes, false).statistics().rowsRead()).isEqualTo(40_000);

    ScanStatistics lookup = scanAll(createCall("=", NUMBER, 19_990), COUNT_ROWS, true).statistics();
    assertThat(lookup.chunksRead()).isEqualTo(1);
    assertThat(lookup.rowsRead()).isEqualTo(10_000 % 1024);

    ScanOutput top = new ScanOutput.Rows(List.of(NUMBER), List.of(new SortKey(0, true, true)), 5);
    assertThat(scanAll(Expression.TRUE, top, true).statistics().chunksRead()).isEqualTo(1);
  }

  @Test
  void errorInUnselectedDictionaryEntryIsNotRaised() throws IOException {
    addSegment(
        List.of(
            new Batch(
                900,
                List.of(LongVector.of(LongStream.range(0, 900).map(row -> row % 3).toArray())))));
    ScanOutput.Groups output =
        new ScanOutput.Groups(List.of(createCall("/", 6, NUMBER)), List.of());
    assertThat(listRows(scanAll(createCall("<>", NUMBER, 0), output, true)))
        .containsExactlyInAnyOrder(List.of(6L), List.of(3L));
    assertThatThrownBy(() -> scanAll(Expression.TRUE, output, true))
        .cause()
        .hasMessage("division by zero")
        .isNotInstanceOf(SegmentException.class);
  }

  @Test
  void rowScanStopsWithinChunkAtByteLimitAndResumes() throws IOException {
    addSequence();
    ScanOutput output =
        new ScanOutput.Rows(Collections.nCopies(500, NUMBER), List.of(), ScanOutput.NO_LIMIT);
    SegmentScan whole = listScans(Expression.TRUE).getFirst();
    List<Object> numbers = new ArrayList<>();
    for (int firstRow = 0; firstRow >= 0; ) {
      ScanResult result =
          executor
              .submitScan(
                  List.of(List.of(whole.selectChunks(new int[] {0}, firstRow))),
                  output,
                  new ScanOptions(true, 1 << 20, TestRows.createBudget()),
                  segments::get)
              .join();
      List<Batch> page = result.partials().getFirst();
      assertThat(Batch.sumBytes(page)).isLessThan(5 << 20);
      assertThat(result.completedChunks()).isEqualTo(1);
      page.forEach(batch -> numbers.addAll(Vectors.boxValues(batch.getColumn(499))));
      firstRow = result.remainders().isEmpty() ? -1 : result.remainders().getFirst().firstRow();
    }
    assertThat(numbers).isEqualTo(Vectors.boxValues(chunks.getFirst().getColumn(0)));
  }

  @Test
  void failureNamesTheSegment() throws IOException {
    addSequence();
    addSequence();
    Files.delete(directory.resolve("1-1"));
    assertThatThrownBy(() -> scanAll(Expression.TRUE, COUNT_ROWS, true))
        .cause()
        .isInstanceOfSatisfying(
            SegmentException.class,
            failure -> assertThat(failure.getSegmentId()).isEqualTo(new FileId(1, 1)));
  }

  @Test
  void shortScanDisplacesTheLargestOfThoseThatFillTheLimit() throws IOException {
    addSequence();
    CountDownLatch unblocked = new CountDownLatch(1);
    Function<FileId, Segment> blockedSegments =
        id -> {
          while (unblocked.getCount() > 0) {
            Thread.onSpinWait();
          }
          return segments.get(id);
        };
    List<CompletableFuture<ScanResult>> results = new ArrayList<>();
    try {
      // A narrow statement of 600 ms counts as interactive, like one whose size is still unknown.
      for (int index = 0; index < executor.getMaxRequestCount(); index++) {
        results.add(submitSizedScan(index == 500 ? 600 : 400, blockedSegments));
      }
      results.add(submitSizedScan(1, blockedSegments));
      assertThat(results.stream().filter(CompletableFuture::isDone))
          .containsExactly(results.get(500));
      assertThat(SqlException.from(results.get(500).exceptionNow()).getState())
          .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
      assertThat(submitSizedScan(600, blockedSegments)).isCompletedExceptionally();
    } finally {
      unblocked.countDown();
    }
    assertThat(listRows(results.getLast().join())).containsExactly(List.of(40_000L));
  }

  private CompletableFuture<ScanResult> submitSizedScan(
      long expectedMillis, Function<FileId, Segment> source) {
    var context =
        new TaskContext(
            0,
            WorkloadGroup.DEFAULT,
            TaskContext.NO_DEADLINE,
            0,
            0,
            expectedMillis * 1_000_000,
            true,
            0);
    return executor.submitScan(
        List.of(listScans(Expression.TRUE)),
        COUNT_ROWS,
        new ScanOptions(
            true, Long.MAX_VALUE, TestRows.createBudget(), new ResourceAccount(context)),
        source);
  }

  @Test
  void overloadIsRefusedAndCancellationFreesCapacity() throws IOException {
    addSequence();
    CountDownLatch unblocked = new CountDownLatch(1);
    List<CompletableFuture<ScanResult>> results = new ArrayList<>();
    AtomicInteger openCount = new AtomicInteger();
    Function<FileId, Segment> blockedSegments =
        id -> {
          openCount.incrementAndGet();
          // A thread that blocked would give its core to the next request.
          while (unblocked.getCount() > 0) {
            Thread.onSpinWait();
          }
          return segments.get(id);
        };
    for (int request = 0; request < 1000; request++) {
      results.add(
          executor.submitScan(
              List.of(listScans(Expression.TRUE)),
              COUNT_ROWS,
              createOptions(true),
              blockedSegments));
    }
    assertThat(SqlException.from(results.getLast().exceptionNow()).getState())
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    results.forEach(result -> result.cancel(false));
    unblocked.countDown();
    assertThat(listRows(scanAll(Expression.TRUE, COUNT_ROWS, true)))
        .containsExactly(List.of(40_000L));
    assertThat(openCount).as("cancelled requests read no segment").hasValueLessThan(100);
  }
}
