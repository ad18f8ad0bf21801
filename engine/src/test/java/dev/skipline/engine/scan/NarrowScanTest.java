package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.FACTORY;
import static dev.skipline.engine.TestExpressions.addFilter;
import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares aggregates of narrow offsets, and keys that are coded without decoding their columns,
 * with row-wise evaluation. Ranges, formats and NULLs change from chunk to chunk.
 */
class NarrowScanTest extends ScanFixture {
  private static final int CHUNK_ROWS = 9001;
  private static final int CHUNK_COUNT = 8;
  private static final Expression KEY = COLUMNS.get(1);
  private static final Expression MEASURE = COLUMNS.get(2);
  private static final Expression ZONE = COLUMNS.get(3);
  private static final List<String> ZONES =
      List.of("Europe/Dublin", "Asia/Kolkata", "America/New_York", "no such zone");

  /** 2024-03-10, on which New York's offset changes. */
  private static final long FIRST_MICROS = 1_710_028_800_000_000L;

  private final Random random = new Random(1);

  @Test
  void aggregatesOfNarrowColumnsAreExact() throws IOException {
    List<AggregateCall> all =
        List.of(
            createAggregate("sum", MEASURE),
            createAggregate("max", MEASURE),
            createAggregate("min", MEASURE),
            createAggregate("count", ZONE),
            createAggregate("sum", NUMBER),
            createAggregate("min", NUMBER),
            createAggregate("max", NUMBER),
            addFilter(createAggregate("avg", MEASURE), createCall(">", KEY, 0)));
    for (int keyCount : new int[] {1, 3, 8, 20, 21, 250, 600}) {
      clearSegments();
      addSegment(IntStream.range(0, CHUNK_COUNT).mapToObj(_ -> generateChunk(keyCount)).toList());
      for (int minuteCount : new int[] {60, 20, 1}) {
        Expression predicate = createCall("<", createCall("extract", "minute", TIME), minuteCount);
        for (List<AggregateCall> aggregates : List.of(all, all.subList(0, 3), all.subList(2, 4))) {
          checkGroups(predicate, new ScanOutput.Groups(List.of(KEY), aggregates));
        }
      }
    }
  }

  /** All rows of most lanes have one key, and about the greatest offset that a field can hold. */
  @Test
  void sumsDoNotOverflowAtLaneBoundaries() throws IOException {
    for (int keyCount : new int[] {1, 2, 40}) {
      List<Batch> batches = new ArrayList<>();
      for (int bitCount : new int[] {16, 17, 18, 22, 23, 31, 32, 34, 35, 42, 43}) {
        long max = (1L << bitCount) - (bitCount == 31 ? 2 : 1);
        batches.add(
            buildChunk(
                List.of(
                    row -> row < 3000 ? row : max - row % 2,
                    row -> (long) (row % 16 < 15 ? row % 2 : row / 16) % keyCount,
                    row -> (row < 3000 ? row : max - row % 2) / 10.0)));
      }
      addSegment(batches);
      checkGroups(
          Expression.TRUE,
          new ScanOutput.Groups(
              List.of(KEY),
              List.of(
                  createAggregate("sum", NUMBER),
                  createAggregate("sum", createCall("-", NUMBER, KEY)),
                  createAggregate("sum", MEASURE))));
    }
  }

  /** The key ascends through several chunks, in runs that start at every lane. */
  @Test
  void aggregatesOfRunsAreExact() throws IOException {
    for (int runLength : new int[] {5, 13, 17, 700}) {
      clearSegments();
      List<Batch> batches = new ArrayList<>();
      for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
        int firstRow = chunk % 3 * CHUNK_ROWS;
        List<Vector> columns = new ArrayList<>(generateChunk(1).columns());
        columns.set(
            1,
            LongVector.of(
                LongStream.range(firstRow, firstRow + CHUNK_ROWS)
                    .map(row -> row / runLength - 300)
                    .toArray()));
        batches.add(new Batch(CHUNK_ROWS, columns));
      }
      addSegment(batches);
      List<AggregateCall> aggregates =
          Stream.of("sum", "min", "max", "count")
              .flatMap(
                  name -> Stream.of(createAggregate(name, NUMBER), createAggregate(name, MEASURE)))
              .toList();
      for (int minuteCount : new int[] {60, 45, 1}) {
        Expression predicate = createCall("<", createCall("extract", "minute", TIME), minuteCount);
        checkGroups(predicate, new ScanOutput.Groups(List.of(KEY), aggregates));
        checkGroups(predicate, new ScanOutput.Groups(List.of(KEY), List.of()));
      }
    }
  }

  /** The slots get millions of the greatest values that they can hold, in one code or in many. */
  @Test
  void slotsAreEmptiedBeforeTheyOverflow() throws IOException {
    int repeatCount = 500;
    for (int keyCount : new int[] {40, 2000}) {
      for (int frequentShare : new int[] {0, 10}) {
        clearSegments();
        addSegment(
            List.of(
                buildChunk(
                    List.of(
                        row -> (1L << 22) - 1 - row % 2,
                        _ ->
                            (long)
                                random.nextInt(
                                    random.nextInt(20) < frequentShare ? 1 : keyCount)))));
        var output =
            new ScanOutput.Groups(
                List.of(KEY), List.of(createAggregate("count"), createAggregate("sum", NUMBER)));
        checkGroups(Expression.TRUE, output, repeatCount);
      }
    }
  }

  /** Each segment has another large dictionary, with NULL, and one of two small ones. */
  @Test
  void dictionariesOfKeysMayChange() throws IOException {
    for (String prefix : List.of("host-", "+3538")) {
      clearSegments();
      for (int segment = 0; segment < 4; segment++) {
        int first = 100_000 + 900 * segment;
        int zoneOffset = segment / 3;
        IntFunction<Object> names =
            _ ->
                random.nextInt(4) == 0
                    ? null
                    : prefix + (first + (int) Math.pow(8000, random.nextDouble()));
        addSegment(
            IntStream.range(0, CHUNK_COUNT)
                .mapToObj(_ ->
                    buildChunk(
                        List.of(
                            _ -> (long) random.nextInt(1000),
                            _ -> (long) random.nextInt(3),
                            _ -> 0.0,
                            _ -> ZONES.get(zoneOffset + random.nextInt(3)),
                            _ -> FIRST_MICROS,
                            _ -> 0L,
                            names)))
                .toList());
      }
      Expression name = COLUMNS.getLast();
      for (List<Expression> keys :
          List.of(List.of(name), List.of(name, ZONE), List.of(ZONE, KEY))) {
        for (int limit : new int[] {1000, 100, 2}) {
          checkGroups(
              createCall("<", NUMBER, limit),
              new ScanOutput.Groups(keys, List.of(createAggregate("sum", NUMBER))));
        }
      }
    }
  }

  /** The strings are too long for a pattern and too diverse for a dictionary. */
  @Test
  void emptyStringsAreFoundByTheirOffsets() throws IOException {
    List<Batch> batches = new ArrayList<>();
    for (int nullShare : new int[] {0, 1}) {
      IntFunction<Object> texts =
          _ ->
              switch (random.nextInt(nullShare == 0 ? 1 : 0, 40)) {
                case 0 -> null;
                case 1, 2 -> "";
                case 3 -> "\u0001";
                default -> "https://example.org/".repeat(random.nextInt(5)) + random.nextLong();
              };
      batches.add(buildChunk(List.of(row -> (long) row, row -> row % 7L, _ -> 0.0, texts)));
    }
    addSegment(batches);
    for (String operator : List.of("=", "<>", ">", "<=", "is_distinct")) {
      Expression comparison = createCall(operator, ZONE, "");
      for (Expression predicate :
          List.of(comparison, createCall("or", comparison, createCall("is_null", ZONE)))) {
        checkGroups(
            createCall("and", createCall("<>", KEY, 3), predicate),
            new ScanOutput.Groups(List.of(KEY), List.of(createAggregate("sum", NUMBER))));
      }
    }
  }

  @Test
  void codedKeysEqualTheirValues() throws IOException {
    addSegment(IntStream.range(0, 2 * CHUNK_COUNT).mapToObj(_ -> generateChunk(3)).toList());
    Expression isLate = createCall(">=", TIME, "2024-03-10 05:00:00+00");
    Expression bin = createCall("floor", createCall("/", MEASURE, 64));
    Expression localTime = createCall("timezone", ZONE, TIME);
    List<Expression> keys =
        List.of(
            isLate,
            createCall(">", NUMBER, 100),
            createCall("case", isLate, "current", "previous"),
            createCall(
                "case",
                createCall("<", MEASURE, 1),
                "low",
                createCall("<", NUMBER, 9),
                "few",
                "high"),
            createCall(
                "case",
                isLate,
                createCall("date_trunc", "hour", TIME),
                createCall("date_trunc", "day", TIME)),
            bin,
            createCall("*", bin, 64),
            FACTORY.createCast(createCall("ceil", createCall("/", MEASURE, -1000)), DataType.TEXT),
            createCall("width_bucket", MEASURE, -5, 500, 30),
            createCall("/", NUMBER, 1 << 22),
            createCall("extract", "hour", localTime),
            createCall("date_trunc", "day", localTime),
            createCall("extract", "second", localTime));
    // The unknown zone fails only the rows that this predicate removes.
    Expression isKnownZone =
        createCall("or", createCall("is_null", ZONE), createCall("<>", ZONE, ZONES.getLast()));
    for (Expression key : keys) {
      for (Expression predicate :
          List.of(isKnownZone, createCall("and", isKnownZone, createCall("<", MEASURE, 3)))) {
        checkGroups(
            predicate,
            new ScanOutput.Groups(
                predicate.equals(isKnownZone) ? List.of(key) : List.of(key, KEY),
                List.of(createAggregate("count"), createAggregate("sum", NUMBER))));
      }
    }
  }

  private Batch generateChunk(int keyCount) {
    long first = new long[] {0, -70, 1L << 21, -(1L << 41)}[random.nextInt(4)];
    long step = random.nextBoolean() ? 1 : 1000;
    int span = 2 << random.nextInt(26);
    int firstKey = random.nextInt(-3000, 3000);
    int keySpan = 2 << random.nextInt(14);
    double divisor = new double[] {1, 2, 10, 10, 10, 100, 100, 7}[random.nextInt(8)];
    boolean isFloat = random.nextInt(4) == 0;
    long firstMicros = FIRST_MICROS + random.nextInt(10) * 3_600_000_000L;
    return buildChunk(
        List.of(
            addSpecialValue(_ -> first + step * random.nextInt(span), first),
            _ -> (long) random.nextInt(keyCount),
            addSpecialValue(
                _ -> {
                  double value = (firstKey + random.nextInt(keySpan)) / divisor;
                  return isFloat ? (double) (float) value : value;
                },
                firstKey / divisor),
            addSpecialValue(
                _ -> ZONES.get(random.nextInt(3)), ZONES.get(random.nextInt(12) / 11 * 3)),
            _ -> firstMicros + 1000L * random.nextInt(3_600_000)));
  }

  /** Makes no, few or most rows NULL or {@code frequent}, which selects the encoding. */
  private IntFunction<Object> addSpecialValue(IntFunction<Object> values, Object frequent) {
    double share = new double[] {0, 0, 0.01, 0.5, 0.8, 0.97}[random.nextInt(6)];
    Object special = random.nextBoolean() ? null : frequent;
    return row -> random.nextDouble() < share ? special : values.apply(row);
  }

  private static Batch buildChunk(List<IntFunction<Object>> generators) {
    List<Vector> columns = new ArrayList<>();
    for (IntFunction<Object> generator : generators) {
      columns.add(
          VectorBuilder.buildVector(
              TYPES.get(columns.size()),
              IntStream.range(0, CHUNK_ROWS).mapToObj(generator).toList()));
    }
    return new Batch(CHUNK_ROWS, columns);
  }

  private void checkGroups(Expression predicate, ScanOutput.Groups output) {
    checkGroups(predicate, output, 1);
  }

  private void checkGroups(Expression predicate, ScanOutput.Groups output, int repeatCount) {
    Aggregator expected = new Aggregator(output, TestRows.createBudget());
    for (Batch chunk : chunks) {
      Batch matching = filterRows(chunk, predicate);
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        expected.addInput(matching::getColumn, matching.rowCount());
      }
    }
    assertSameRows(
        mergeGroups(output, scanRepeatedly(predicate, output, true, repeatCount)),
        TestRows.listRows(expected.buildFinalBatches()),
        output + " where " + predicate);
  }
}
