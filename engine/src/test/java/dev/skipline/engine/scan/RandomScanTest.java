package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.addFilter;
import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static dev.skipline.engine.TestRows.pickElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.TestExpressions;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares scans of encoded segments with the same expressions evaluated on the source rows. */
class RandomScanTest extends ScanFixture {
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

  /** The first chunk has so many groups that the others are scattered. */
  @Test
  void manyGroupsMatchRowWiseEvaluation() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 16) / 8; seed++) {
      Random random = new Random(seed);
      clearSegments();
      List<Batch> batches = new ArrayList<>();
      for (int rowCount : new int[] {40_000, 9000, 9000, 30}) {
        List<Vector> columns =
            new ArrayList<>(TestRows.generateBatch(random, TYPES, rowCount).columns());
        long range = batches.isEmpty() ? 1 << 30 : 3000;
        columns.set(0, LongVector.of(random.longs(rowCount, 0, range).toArray()));
        columns.set(6, TestRows.generateNumericTexts(random, rowCount, 5));
        batches.add(new Batch(rowCount, columns));
      }
      addSegment(batches);
      Batch stored = Vectors.concatenateBatches(TYPES, chunks);
      Expression integer = COLUMNS.get(1);
      AggregateCall guardedQuotient =
          addFilter(
              createAggregate("max", createCall("/", NUMBER, createCall("%", integer, 3))),
              createCall("<>", createCall("%", integer, 3), 0));
      for (Expression key : List.of(COLUMNS.get(3), COLUMNS.get(6), generateValue(random))) {
        ScanOutput.Groups output =
            new ScanOutput.Groups(
                List.of(key, NUMBER),
                List.of(generateAggregate(random), generateAggregate(random), guardedQuotient));
        ScanResult result = scanRepeatedly(Expression.TRUE, output, true, 1);
        assertThat(result.partials().getFirst())
            .allMatch(batch -> PackedRows.isPacked(batch, AggregateStates.getPartialTypes(output)));
        Aggregator expected = new Aggregator(output, TestRows.createBudget());
        expected.addInput(stored::getColumn, stored.rowCount());
        assertSameRows(
            mergeGroups(output, result),
            TestRows.listRows(expected.buildFinalBatches()),
            output.toString());
      }
    }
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
        checkGroupScanner(new Random(31L * seed + query), predicate, matching);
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

  /** Up to 20 keys, which can need more than one word, and a size that may flush the groups. */
  private void checkGroupScanner(Random random, Expression predicate, Batch matching) {
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            Stream.generate(() -> generateValue(random))
                .limit(pickElement(random, List.of(0, 1, 2, 3, 6, 20)))
                .toList(),
            Stream.generate(() -> generateAggregate(random)).limit(random.nextInt(8)).toList());
    Aggregator actual = new Aggregator(output, TestRows.createBudget());
    MemoryBudget memory = TestRows.createBudget();
    try (GroupScanner scanner =
        new GroupScanner(
            output,
            random.nextBoolean() ? 50_000 : 1 << 30,
            memory,
            partials -> partials.forEach(actual::mergePartial))) {
      for (Segment segment : segments.values()) {
        scanner.addSegment(segment, FilterTranslator.translate(predicate), null, () -> {});
      }
      scanner.flushGroups();
    }
    assertThat(memory.getReservedBytes()).isZero();
    Aggregator expected = new Aggregator(output, TestRows.createBudget());
    expected.addInput(matching::getColumn, matching.rowCount());
    assertSameRows(
        TestRows.listRows(actual.buildFinalBatches()),
        TestRows.listRows(expected.buildFinalBatches()),
        output + " where " + predicate);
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
}
