package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.addFilter;
import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static dev.skipline.engine.TestRows.pickElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.TestExpressions;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.memory.MemoryBudget;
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
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scans of encoded segments with the same expressions evaluated on the source rows. */
class ScanExecutorTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.TIMESTAMPTZ,
          DataType.BOOLEAN,
          DataType.TEXT);
  private static final List<Expression> COLUMNS =
      IntStream.range(0, TYPES.size())
          .<Expression>mapToObj(id -> new Expression.ColumnReference(id, TYPES.get(id)))
          .toList();
  private static final Expression NUMBER = COLUMNS.getFirst();
  private static final Expression TIME = COLUMNS.get(4);
  private static final ScanOutput COUNT_ROWS =
      new ScanOutput.Groups(List.of(), List.of(createAggregate("count")));

  @TempDir Path directory;
  private final ScanExecutor executor = new ScanExecutor(4);
  private final Map<FileId, Segment> segments = new LinkedHashMap<>();
  private final List<Batch> chunks = new ArrayList<>();
  private int fileCount;

  @AfterEach
  void closeResources() {
    executor.close();
    segments.values().forEach(Segment::close);
  }

  private void addSegment(List<Batch> batches) throws IOException {
    FileId id = new FileId(1, fileCount++);
    Path path = directory.resolve(id.toString());
    List<Column> columns =
        IntStream.range(0, batches.getFirst().columns().size())
            .mapToObj(column -> new Column(column, "c", TYPES.get(column)))
            .toList();
    SegmentWriter.writeSegment(path, columns, batches);
    segments.put(id, Segment.open(path));
    chunks.addAll(batches);
  }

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

  private List<SegmentScan> listScans(Expression predicate) {
    Filter filter = FilterTranslator.translate(predicate);
    return segments.keySet().stream()
        .map(id ->
            new SegmentScan(
                id, Vectors.createSequence(0, segments.get(id).getChunkCount()), filter))
        .toList();
  }

  private static ScanOptions createOptions(boolean pruning) {
    return new ScanOptions(pruning, Long.MAX_VALUE, TestRows.createBudget());
  }

  private ScanResult scanAll(Expression predicate, ScanOutput output, boolean pruning) {
    return executor
        .submitScan(List.of(listScans(predicate)), output, createOptions(pruning), segments::get)
        .join();
  }

  private static List<List<Object>> listRows(ScanResult result) {
    return TestRows.listRows(result.partials().stream().flatMap(List::stream).toList());
  }

  private static List<List<Object>> mergeGroups(ScanOutput.Groups output, ScanResult result) {
    List<Batch> results = new ArrayList<>();
    boolean byValue = PartialPartitioner.canSplitByValue(output) && output.keys().size() != 1;
    for (List<Batch> partition :
        PartialPartitioner.partitionPartials(output, result.partials().getFirst(), 3, byValue)) {
      PartialMerger merger = new PartialMerger(output, TestRows.createBudget());
      partition.forEach(merger::addPartial);
      results.addAll(merger.buildFinalBatches(() -> {}));
    }
    return TestRows.listRows(
        PartialPartitioner.combineResults(output, results, byValue, TestRows.createBudget()));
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

  /** Scans each segment {@code repeatCount} times in a row, on one lane. */
  private ScanResult scanRepeatedly(
      Expression predicate, ScanOutput output, boolean pruning, int repeatCount) {
    List<SegmentScan> scans =
        listScans(predicate).stream()
            .flatMap(scan -> Collections.nCopies(repeatCount, scan).stream())
            .toList();
    try (ScanExecutor sequential = new ScanExecutor(1)) {
      return sequential
          .submitScan(List.of(scans), output, createOptions(pruning), segments::get)
          .join();
    }
  }

  /**
   * Covers uniform subsets, bounds on extremes, and slots and widened codes that outlive a chunk.
   */
  @Test
  void largeSimilarChunksMatchRowWiseEvaluation() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 16) / 2; seed++) {
      Random random = new Random(seed);
      clearSegments();
      int rowCount = random.nextInt(9000, 14_000);
      Batch source = TestRows.generateBatch(random, TYPES, 4 * rowCount);
      List<Vector> columns = new ArrayList<>(source.columns());
      int step = pickElement(random, List.of(12, 5000));
      columns.set(
          1,
          LongVector.of(
              LongStream.range(0, source.rowCount()).map(row -> row / step - 700).toArray()));
      Batch all = new Batch(source.rowCount(), columns);
      addSegment(
          IntStream.of(1, 0, 3, 2, 1)
              .mapToObj(chunk ->
                  all.selectRows(Vectors.createSequence(chunk * rowCount, rowCount), rowCount))
              .toList());
      Batch stored = Vectors.concatenateBatches(TYPES, chunks);
      for (int query = 0; query < 12; query++) {
        Expression predicate =
            random.nextBoolean() ? Expression.TRUE : generatePredicate(random, 1);
        ScanOutput.Groups output =
            new ScanOutput.Groups(
                List.of(query % 3 == 0 ? COLUMNS.get(1) : generateValue(random)),
                List.of(
                    generateAggregate(random),
                    generateAggregate(random),
                    createAggregate(
                        query % 2 == 0 ? "min" : "max", COLUMNS.get(random.nextInt(3)))));
        Batch matching = filterRows(stored, predicate);
        Aggregator expected = new Aggregator(output, TestRows.createBudget());
        expected.addInput(matching::getColumn, matching.rowCount());
        assertSameRows(
            mergeGroups(output, scanRepeatedly(predicate, output, true, 1)),
            TestRows.listRows(expected.buildFinalBatches()),
            output + " where " + predicate);
      }
    }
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

  private void clearSegments() {
    segments.values().forEach(Segment::close);
    segments.clear();
    chunks.clear();
  }

  private static Batch filterRows(Batch all, Expression predicate) {
    Vector matches = ExpressionEvaluator.evaluate(predicate, all::getColumn, all.rowCount());
    int[] rows =
        IntStream.range(0, all.rowCount())
            .filter(row -> Objects.equals(matches.getValue(row), 1L))
            .toArray();
    return all.selectRows(rows, rows.length);
  }

  @Test
  void randomScansMatchRowWiseEvaluation() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 16); seed++) {
      Random random = new Random(seed);
      clearSegments();
      for (int segment = 0; segment < 2; segment++) {
        addSegment(
            Stream.generate(() ->
                    TestRows.generateBatch(
                        random, TYPES, pickElement(random, List.of(1, 64, 700, 1024, 3000, 5000))))
                .limit(2)
                .toList());
      }
      for (int query = 0; query < 25; query++) {
        Expression predicate =
            random.nextInt(4) == 0 ? Expression.TRUE : generatePredicate(random, 2);
        Batch matching = filterRows(Vectors.concatenateBatches(TYPES, chunks), predicate);
        checkGroups(random, predicate, matching);
        checkRows(random, predicate, matching);
      }
    }
  }

  private void checkGroups(Random random, Expression predicate, Batch matching) {
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            Stream.generate(() -> generateValue(random)).limit(random.nextInt(4)).toList(),
            Stream.generate(() -> generateAggregate(random)).limit(random.nextInt(5)).toList());
    Aggregator expected = new Aggregator(output, TestRows.createBudget());
    expected.addInput(matching::getColumn, matching.rowCount());
    assertSameRows(
        mergeGroups(output, scanAll(predicate, output, random.nextInt(4) > 0)),
        TestRows.listRows(expected.buildFinalBatches()),
        output + " where " + predicate);
  }

  private static void assertSameRows(
      List<List<Object>> actual, List<List<Object>> expected, String description) {
    assertSubset(actual, expected, description);
    assertThat(actual.size()).as(description).isEqualTo(expected.size());
  }

  private static void assertSubset(
      List<List<Object>> actual, List<List<Object>> expected, String description) {
    assertThat(
            Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected))
                .stream()
                .limit(3))
        .as(description)
        .isEmpty();
  }

  private void checkRows(Random random, Expression predicate, Batch matching) {
    List<Expression> columns = Stream.generate(() -> generateValue(random)).limit(3).toList();
    List<SortKey> order = TestRows.generateOrder(random, random.nextInt(3));
    ScanOutput.Rows output =
        new ScanOutput.Rows(columns, order, pickElement(random, List.of(1, 10, 300, 50_000)));
    List<Vector> values =
        columns.stream()
            .map(column ->
                ExpressionEvaluator.evaluate(column, matching::getColumn, matching.rowCount()))
            .toList();
    List<List<Object>> expected =
        TestRows.listRows(List.of(new Batch(matching.rowCount(), values)));
    expected.sort(TestRows.createComparator(order));
    List<List<Object>> actual = listRows(scanAll(predicate, output, random.nextInt(4) > 0));
    assertSubset(actual, expected, output + " where " + predicate);
    assertThat(actual.stream().map(row -> row.subList(0, order.size())).toList())
        .as("%s where %s", output, predicate)
        .isEqualTo(
            expected.stream()
                .limit(output.limit())
                .map(row -> row.subList(0, order.size()))
                .toList());
  }

  private Expression generatePredicate(Random random, int depth) {
    int id = random.nextInt(TYPES.size());
    Expression column = COLUMNS.get(id);
    Supplier<Expression> storedValue =
        () -> {
          Vector values = pickElement(random, chunks).getColumn(id);
          return new Expression.Constant(
              values.getValue(random.nextInt(values.size())), column.type());
        };
    return switch (random.nextInt(depth == 0 ? 7 : 12)) {
      case 0 -> createCall("is_null", column);
      case 1 -> createCall("in", column, storedValue.get(), storedValue.get(), storedValue.get());
      case 2 ->
          createCall("like", COLUMNS.get(3), "%" + Integer.toString(random.nextInt(36), 36) + "%");
      case 3 ->
          createCall(
              "<",
              random.nextBoolean() ? NUMBER : createCall("extract", "minute", TIME),
              random.nextBoolean() ? 20 : COLUMNS.get(1));
      case 4, 5, 6 ->
          createCall(pickElement(random, List.of("=", "<>", "<", ">=")), column, storedValue.get());
      case 7 -> createCall("not", generatePredicate(random, depth - 1));
      default ->
          createCall(
              random.nextBoolean() ? "and" : "or",
              generatePredicate(random, depth - 1),
              generatePredicate(random, depth - 1));
    };
  }

  private static Expression generateValue(Random random) {
    return switch (random.nextInt(16)) {
      case 0 -> createCall("%", NUMBER, 7);
      case 1 -> createCall("upper", COLUMNS.get(3));
      case 2 ->
          createCall(
              "date_trunc", pickElement(random, List.of("minute", "hour", "day", "month")), TIME);
      case 3 -> createCall("date_bin", "7 minutes", TIME, "2001-01-01 00:00:30");
      case 4 -> createCall("extract", pickElement(random, List.of("second", "hour", "dow")), TIME);
      case 5 -> createCall("coalesce", COLUMNS.get(3), COLUMNS.get(6));
      case 6 ->
          random.nextBoolean()
              ? Expression.TRUE
              : TestExpressions.FACTORY.createCast(TIME, DataType.DATE);
      default -> pickElement(random, COLUMNS);
    };
  }

  private AggregateCall generateAggregate(Random random) {
    Expression number = COLUMNS.get(random.nextInt(3));
    AggregateCall call =
        switch (random.nextInt(7)) {
          case 0 -> createAggregate("count");
          case 1 -> createAggregate("count", generateValue(random));
          case 2 -> createDistinct("count", generateValue(random));
          case 3 ->
              createAggregate(random.nextBoolean() ? "min" : "max", COLUMNS.get(random.nextInt(5)));
          case 4 ->
              createAggregate(
                  "sum",
                  createCall(
                      "case",
                      generatePredicate(random, 0),
                      number,
                      new Expression.Constant(random.nextBoolean() ? null : 0L, DataType.INTEGER)));
          default -> createAggregate(random.nextBoolean() ? "sum" : "avg", number);
        };
    return random.nextInt(3) == 0 ? addFilter(call, generatePredicate(random, 1)) : call;
  }

  @Test
  void parallelLanesCountEveryChunkOnce() throws IOException {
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
  void rowScanStopsAfterLeadingChunksAtByteLimit() throws IOException {
    addSequence();
    ScanOutput output = new ScanOutput.Rows(List.of(NUMBER), List.of(), ScanOutput.NO_LIMIT);
    ScanResult result =
        executor
            .submitScan(
                List.of(listScans(Expression.TRUE)),
                output,
                new ScanOptions(true, 50_000, TestRows.createBudget()),
                segments::get)
            .join();
    assertThat(result.completedChunks()).isEqualTo(1);
    assertSameRows(listRows(result), TestRows.listRows(chunks.subList(0, 1)), "leading chunks");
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
  void overloadIsRefusedAndCancellationFreesCapacity() throws IOException {
    addSequence();
    CountDownLatch unblocked = new CountDownLatch(1);
    List<CompletableFuture<ScanResult>> results = new ArrayList<>();
    AtomicInteger openCount = new AtomicInteger();
    Function<FileId, Segment> blockedSegments =
        id -> {
          openCount.incrementAndGet();
          Uninterruptibles.awaitUninterruptibly(unblocked);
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
