package dev.skipline.engine.radix;

import static dev.skipline.engine.TestExpressions.addFilter;
import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static dev.skipline.engine.TestRows.pickElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.TestMerges;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.partition.RowUnpacker;
import dev.skipline.engine.plan.ScanOutput;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares partitioned aggregations with one hash table over the same rows. */
class RadixAggregationTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.NUMERIC,
          DataType.BOOLEAN,
          DataType.TEXT);
  private static final List<Expression> COLUMNS =
      IntStream.range(0, TYPES.size())
          .<Expression>mapToObj(id -> new Expression.ColumnReference(id, TYPES.get(id)))
          .toList();
  private static final Expression NUMBER = COLUMNS.getFirst();
  private static final Expression INTEGER = COLUMNS.get(1);
  private static final Expression TEXT = COLUMNS.get(3);
  private static final Expression NUMERIC = COLUMNS.get(4);
  private static final Expression PHONE = COLUMNS.get(6);
  private static final AggregateCall COUNT = createAggregate("count");

  @Test
  void randomAggregationsMatchOneTable() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      Random random = new Random(seed);
      ScanOutput.Groups groups =
          new ScanOutput.Groups(
              Stream.generate(() -> pickElement(random, COLUMNS))
                  .limit(pickElement(random, List.of(1, 1, 2, 3, 7)))
                  .toList(),
              Stream.generate(() -> generateAggregate(random)).limit(random.nextInt(5)).toList());
      List<Batch> batches = Stream.generate(() -> generateBatch(random)).limit(6).toList();
      MemoryBudget budget = TestRows.createBudget();
      // Two nodes, of which one may be of an earlier release.
      List<Batch> partials =
          new ArrayList<>(aggregateRows(groups, batches.subList(0, 4), 1 + seed % 3, true, budget));
      partials.addAll(aggregateRows(groups, batches.subList(4, 6), 1, seed % 2 == 0, budget));
      assertThat(budget.getReservedBytes()).isEqualTo(Batch.sumBytes(partials));
      assertSameGroups(groups, partials, batches);
      if (PartialPartitioner.canSplitByStripe(groups)) {
        assertSameResults(
            groups,
            TestMerges.mergeByBucket(groups, partials, true, TestRows.createBudget()),
            batches);
      }
      if (ValueShares.canSplit(groups)) {
        assertSameResults(
            groups,
            TestMerges.mergeByShare(groups, partials, 900, TestRows.createBudget()),
            batches);
      }
      assertSameResults(groups, readFinalGroups(groups, batches), batches);
      if (seed % 2 == 0) {
        assertSameGroups(groups, mergeStoredStates(groups, batches), batches);
      }
    }
  }

  /** Aggregates each batch alone, as for a rollup, and then scatters those states as rows. */
  private static List<Batch> mergeStoredStates(ScanOutput.Groups groups, List<Batch> batches) {
    List<Batch> stored = new ArrayList<>();
    for (Batch batch : batches) {
      Aggregator table = new Aggregator(groups, TestRows.createBudget());
      table.addInput(batch::getColumn, batch.rowCount());
      stored.addAll(table.buildPartialBatches());
    }
    List<Expression> columns = List.copyOf(GroupMerge.listPartialColumns(groups));
    int keyCount = groups.keys().size();
    List<ScanOutput.StoredState> states = new ArrayList<>();
    for (AggregateCall call : groups.aggregates()) {
      List<Expression> stateColumns =
          AggregateStates.findStateColumns(call, groups.aggregates()).stream()
              .map(index -> columns.get(keyCount + index))
              .toList();
      states.add(new ScanOutput.StoredState(call, stateColumns, Expression.TRUE));
    }
    ScanOutput merged = new ScanOutput.MergedGroups(columns.subList(0, keyCount), states);
    return aggregateRows(merged, stored, 2, true, TestRows.createBudget());
  }

  /** Adds the first batch as states, as an operator does with its table. */
  private static List<Batch> readFinalGroups(ScanOutput.Groups groups, List<Batch> batches) {
    MemoryBudget budget = TestRows.createBudget();
    RadixAggregation aggregation = new RadixAggregation(groups, false, budget);
    RadixBuffer buffer = aggregation.openBuffer();
    try (Aggregator table = new Aggregator(groups, budget)) {
      table.addInput(batches.getFirst()::getColumn, batches.getFirst().rowCount());
      table.visitPartialBatches(1000, buffer::addPartial);
    }
    batches.stream().skip(1).forEach(batch -> buffer.addInput(batch::getColumn, batch.rowCount()));
    List<Batch> results = new ArrayList<>();
    try (BatchCursor cursor = aggregation.openGroups(buffer, true)) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        results.add(batch);
      }
    }
    assertThat(budget.getReservedBytes()).isZero();
    return results;
  }

  private static Batch generateBatch(Random random) {
    int rowCount = pickElement(random, List.of(1, 70, 3000, 4096));
    List<Vector> columns =
        new ArrayList<>(TestRows.generateBatch(random, TYPES, rowCount).columns());
    if (random.nextInt(4) > 0) {
      columns.set(4, UnboxedDecimals.unboxValues(columns.get(4)));
    }
    columns.set(6, TestRows.generateNumericTexts(random, rowCount, 1 << random.nextInt(12)));
    return new Batch(rowCount, columns);
  }

  private static AggregateCall generateAggregate(Random random) {
    Expression value = pickElement(random, COLUMNS.subList(0, 5));
    Expression exact = pickElement(random, List.of(NUMBER, INTEGER, NUMERIC));
    AggregateCall call =
        switch (random.nextInt(8)) {
          case 0 -> COUNT;
          case 1 -> createDistinct("count", random.nextBoolean() ? value : PHONE);
          case 2 -> createAggregate(random.nextBoolean() ? "min" : "max", value);
          case 3 -> createAggregate("sum", createCall("*", NUMERIC, NUMBER));
          case 4 -> createAggregate("avg", INTEGER);
          case 5 -> createAggregate("mode", INTEGER, Expression.TRUE);
          case 6 -> createAggregate("count", value);
          default -> createAggregate("sum", exact);
        };
    return random.nextInt(3) == 0 ? addFilter(call, COLUMNS.get(5)) : call;
  }

  @Test
  void compactsRepeatedKeysWithinScarceMemory() {
    Random random = new Random(1);
    List<Batch> distinct =
        Stream.generate(() ->
                createBatch(
                    row -> (long) random.nextInt(20_000), row -> "plan " + random.nextInt(2)))
            .limit(12)
            .toList();
    List<Batch> batches = Collections.nCopies(40, distinct).stream().flatMap(List::stream).toList();
    ScanOutput.Groups groups =
        new ScanOutput.Groups(List.of(TEXT, NUMBER), List.of(COUNT, createAggregate("min", TEXT)));
    // The rows would take 28 MB.
    MemoryBudget budget = new MemoryBudget("query", 10 << 20, null);
    assertSameGroups(groups, aggregateRows(groups, batches, 1, true, budget), batches);
  }

  /** Each string occurs as a word and, once the dictionary is full, as text. */
  @Test
  void mergesKeysAcrossTheEndOfADictionary() {
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      int first = index % 20 * 4096;
      batches.add(createBatch(row -> 1L, row -> "session " + (first + row)));
    }
    ScanOutput.Groups groups = new ScanOutput.Groups(List.of(TEXT), List.of(COUNT));
    List<Batch> partials = aggregateRows(groups, batches, 1, true, TestRows.createBudget());
    assertThat(countRows(partials)).isEqualTo(20 * 4096);
    assertSameGroups(groups, partials, batches);
  }

  /** One partition has so many rows that they become states without an aggregator. */
  @Test
  void rowsThatHardlyRepeatGiveTheSameGroups() {
    Random random = new Random(4);
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < 80; index++) {
      Batch keys =
          createBatch(row -> (long) random.nextInt(400_000), row -> "plan " + random.nextInt(3));
      Batch values = TestRows.generateBatch(random, TYPES.subList(1, 3), keys.rowCount());
      batches.add(
          new Batch(
              keys.rowCount(),
              List.of(
                  keys.getColumn(0), values.getColumn(0), values.getColumn(1), keys.getColumn(3))));
    }
    ScanOutput.Groups groups =
        new ScanOutput.Groups(
            List.of(TEXT, NUMBER),
            List.of(
                createAggregate("sum", INTEGER),
                COUNT,
                createAggregate("count", INTEGER),
                createAggregate("max", INTEGER),
                createAggregate("min", COLUMNS.get(2)),
                createAggregate("sum", INTEGER)));
    List<Batch> partials = aggregateRows(groups, batches, 1, true, TestRows.createBudget());
    assertThat(countRows(partials)).isGreaterThan(79 * 4096);
    assertSameGroups(groups, partials, batches);
  }

  @Test
  void aggregatesBesideDistinctCountsSurviveASplitByValue() {
    Random random = new Random(5);
    List<Batch> batches = Stream.generate(() -> generateBatch(random)).limit(6).toList();
    List<AggregateCall> calls =
        new ArrayList<>(
            List.of(
                createAggregate("avg", INTEGER),
                createDistinct("count", NUMBER),
                createAggregate("sum", NUMERIC),
                COUNT,
                createDistinct("count", PHONE)));
    COLUMNS.subList(0, 5).forEach(column -> calls.add(createAggregate("min", column)));
    for (List<Expression> keys : List.of(List.<Expression>of(), List.of(COLUMNS.get(5)))) {
      ScanOutput.Groups groups = new ScanOutput.Groups(keys, calls);
      List<Batch> partials = new ArrayList<>();
      for (Batch batch : batches) {
        Aggregator table = new Aggregator(groups, TestRows.createBudget());
        table.addInput(batch::getColumn, batch.rowCount());
        partials.addAll(table.buildPartialBatches());
      }
      assertSameResults(
          groups,
          TestMerges.mergeByBucket(groups, partials, true, TestRows.createBudget()),
          batches);
      assertSameResults(
          groups, TestMerges.mergeByShare(groups, partials, 9, TestRows.createBudget()), batches);
    }
  }

  /** Unique keys skip the table, but the rows of a frequent key must not go to one task. */
  @Test
  void aggregatesAFrequentKeyAmongUniqueOnes() {
    Random random = new Random(2);
    List<Batch> batches =
        Stream.generate(
                () -> createBatch(row -> row % 2 == 0 ? 7 : random.nextLong(), row -> "plan"))
            .limit(20)
            .toList();
    ScanOutput.Groups groups = new ScanOutput.Groups(List.of(NUMBER), List.of(COUNT));
    List<Batch> partials = aggregateRows(groups, batches, 2, true, TestRows.createBudget());
    assertThat(countRows(partials)).isEqualTo(20 * 2048 + 1);
    assertThat(PartialPartitioner.hasLargeGroup(partials)).isFalse();
    assertSameGroups(groups, partials, batches);
  }

  @Test
  void compactsTextOnlyForReadersThatKnowTheForms() {
    Random random = new Random(3);
    for (String prefix : List.of("a tariff plan ", "+353870000")) {
      List<Batch> batches =
          Stream.generate(() ->
                  createBatch(
                      row -> (long) random.nextInt(1 << 24),
                      row -> row % 50 == 7 ? null : prefix + random.nextInt(3)))
              .limit(16)
              .toList();
      ScanOutput.Groups groups = new ScanOutput.Groups(List.of(TEXT, NUMBER), List.of(COUNT));
      List<Batch> plain = aggregateRows(groups, batches, 1, false, TestRows.createBudget());
      List<Batch> compact = aggregateRows(groups, batches, 1, true, TestRows.createBudget());
      assertThat(Batch.sumBytes(compact)).isLessThan(Batch.sumBytes(plain) * 3 / 4);
      assertSameGroups(groups, compact, batches);
      // The exchange of protocol 4 would write the same bytes to the same partition.
      List<DataType> types = AggregateStates.getPartialTypes(groups);
      for (PackedRows cell : listCells(plain)) {
        Batch repacked = RowPacker.packBatch(RowUnpacker.unpackBatch(types, List.of(cell)), 2);
        assertThat(PackedRows.listAll(repacked))
            .singleElement()
            .returns(cell.getPartition(), PackedRows::getPartition)
            .returns(cell.getByteCount(), PackedRows::getByteCount);
      }
      List<Batch> unpacked = List.of(RowUnpacker.unpackBatch(types, listCells(compact)));
      assertSameGroups(groups, unpacked, batches);
    }
  }

  /** Returns a batch with only the columns {@link #NUMBER} and {@link #TEXT}. */
  private static Batch createBatch(IntFunction<Long> numbers, IntFunction<String> texts) {
    Vector longs = LongVector.of(IntStream.range(0, 4096).mapToLong(numbers::apply).toArray());
    Vector strings =
        VectorBuilder.buildVector(DataType.TEXT, IntStream.range(0, 4096).mapToObj(texts).toList());
    return new Batch(4096, List.of(longs, longs, longs, strings));
  }

  private static List<PackedRows> listCells(List<Batch> packed) {
    return packed.stream().flatMap(batch -> PackedRows.listAll(batch).stream()).toList();
  }

  private static int countRows(List<Batch> packed) {
    return listCells(packed).stream().mapToInt(PackedRows::getRowCount).sum();
  }

  private static List<Batch> aggregateRows(
      ScanOutput groups,
      List<Batch> batches,
      int threadCount,
      boolean compactsText,
      MemoryBudget budget) {
    RadixAggregation aggregation = new RadixAggregation(groups, compactsText, budget);
    List<RadixBuffer> buffers =
        Stream.generate(aggregation::openBuffer).limit(threadCount).toList();
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (RadixBuffer buffer : buffers) {
      int first = threads.size();
      threads.add(
          CompletableFuture.runAsync(() -> {
            for (int index = first; index < batches.size(); index += threadCount) {
              buffer.addInput(batches.get(index)::getColumn, batches.get(index).rowCount());
              buffer.compactIfGrown();
            }
            aggregation.finishBuffer(buffer);
          }));
    }
    threads.forEach(CompletableFuture::join);
    return aggregation.takeResults();
  }

  private static void assertSameGroups(
      ScanOutput.Groups groups, List<Batch> partials, List<Batch> input) {
    assertSameResults(
        groups, TestMerges.mergeByBucket(groups, partials, false, TestRows.createBudget()), input);
  }

  private static void assertSameResults(
      ScanOutput.Groups groups, List<Batch> results, List<Batch> input) {
    Aggregator table = new Aggregator(groups, TestRows.createBudget());
    input.forEach(batch -> table.addInput(batch::getColumn, batch.rowCount()));
    Multiset<List<Object>> expected = collectRows(table.buildFinalBatches());
    Multiset<List<Object>> actual = collectRows(results);
    assertThat(Multisets.difference(actual, expected).stream().limit(3)).as("%s", groups).isEmpty();
    assertThat(actual.size()).as("%s", groups).isEqualTo(expected.size());
  }

  /** Any of several equal numerics may represent a group, so this drops their scales. */
  private static Multiset<List<Object>> collectRows(List<Batch> batches) {
    List<List<Object>> rows = TestRows.listRows(batches);
    rows.forEach(row ->
        row.replaceAll(
            value -> value instanceof BigDecimal number ? number.stripTrailingZeros() : value));
    return HashMultiset.create(rows);
  }
}
