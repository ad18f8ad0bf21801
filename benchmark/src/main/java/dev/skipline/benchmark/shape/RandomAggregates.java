package dev.skipline.benchmark.shape;

import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DimensionTable;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.TimeWindow;
import dev.skipline.benchmark.workload.ClauseSampler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Aggregates over the last 30 days whose filters, keys and arguments are drawn from all columns.
 *
 * <ul>
 *   <li>{@code random}: up to three filters, two small keys and five aggregates.
 *   <li>{@code derived}: the same, with one key that is computed or joined.
 *   <li>{@code unfiltered} and {@code selective}: the same five aggregates without a filter, and
 *       with one that keeps about 1% of the rows.
 * </ul>
 */
final class RandomAggregates {
  private static final int RANDOM_SHAPE_COUNT = 48;
  private static final int DERIVED_SHAPE_COUNT = 20;
  private static final int SELECTIVITY_PAIR_COUNT = 8;
  private static final int MAX_FILTER_COUNT = 3;
  private static final int MAX_KEY_COUNT = 2;
  private static final int MAX_AGGREGATE_COUNT = 5;
  private static final int MAX_KEY_VALUE_COUNT = 256;
  private static final int SAMPLE_ROW_COUNT = 4096;
  private static final int BIN_COUNT = 20;
  private static final List<String> TIME_ZONES =
      List.of("Europe/Dublin", "America/New_York", "Asia/Kolkata");

  /** {@code joinClause} supplies the columns of {@code sql} that the call records lack. */
  private record Key(String sql, String joinClause) {
    Key(String sql) {
      this(sql, "");
    }
  }

  private final Dataset dataset;
  private final SplittableRandom random;
  private final ClauseSampler clauses;
  private final SqlRenderer renderer = new SqlRenderer();
  private final int loadCount;
  private final TimeWindow window;
  private final GeneratedBlock sample;
  private final List<Field> smallFields;

  RandomAggregates(Dataset dataset, int loadCount, long seed) {
    this.dataset = dataset;
    this.loadCount = loadCount;
    random = new SplittableRandom(seed);
    clauses = new ClauseSampler(dataset, random);
    long endMillis = dataset.getStartMillis(loadCount);
    window = new TimeWindow(endMillis - 30 * Dataset.DAY_MILLIS, endMillis);
    sample = new GeneratedBlock(dataset, 0, 0, SAMPLE_ROW_COUNT);
    smallFields =
        dataset.getFields().stream()
            .filter(field ->
                field.usage() == Field.Usage.DIMENSION
                    && Arrays.stream(sample.getCodes(field)).distinct().count()
                        <= MAX_KEY_VALUE_COUNT)
            .toList();
  }

  /** {@code dimensions} are the tables that a joined key may read. */
  List<Shape> sampleShapes(List<GeneratedTable> dimensions) {
    List<Shape> shapes = new ArrayList<>();
    for (int index = 0; index < RANDOM_SHAPE_COUNT; index++) {
      List<Key> keys = sampleKeys(random.nextInt(MAX_KEY_COUNT + 1));
      shapes.add(
          createShape("random", index, keys, sampleFilters(), sampleAggregates(1), List.of()));
    }
    List<Supplier<Key>> derivedKeys =
        List.of(
            this::sampleBin,
            this::sampleRangeCase,
            this::samplePeriodCase,
            this::sampleLocalTime,
            this::sampleJoinedAttribute);
    for (int index = 0; index < DERIVED_SHAPE_COUNT; index++) {
      List<Key> keys = new ArrayList<>(sampleKeys(random.nextInt(MAX_KEY_COUNT)));
      keys.addFirst(derivedKeys.get(index % derivedKeys.size()).get());
      shapes.add(
          createShape("derived", index, keys, sampleFilters(), sampleAggregates(1), dimensions));
    }
    for (int index = 0; index < SELECTIVITY_PAIR_COUNT; index++) {
      List<Key> keys = sampleKeys(1 + random.nextInt(MAX_KEY_COUNT));
      List<Output.Aggregate> aggregates = sampleAggregates(MAX_AGGREGATE_COUNT);
      shapes.add(createShape("unfiltered", index, keys, List.of(), aggregates, List.of()));
      List<Condition> filters = List.of(sampleTopPercent());
      shapes.add(createShape("selective", index, keys, filters, aggregates, List.of()));
    }
    return shapes;
  }

  private Shape createShape(
      String suiteName,
      int index,
      List<Key> keys,
      List<Condition> filters,
      List<Output.Aggregate> aggregates,
      List<GeneratedTable> tables) {
    List<String> outputs =
        Stream.concat(keys.stream().map(Key::sql), aggregates.stream().map(renderer::renderOutput))
            .toList();
    String sql =
        "SELECT "
            + join(outputs, output -> output)
            + " FROM calls"
            + (keys.isEmpty() ? "" : keys.getFirst().joinClause())
            + renderer.renderWhere(renderer.renderWindow(window), filters)
            + renderer.renderGroupBy(keys.size());
    return new Shape(
        "%s.%02d".formatted(suiteName, index + 1), List.of(new PortableSql(sql)), tables);
  }

  private List<Condition> sampleFilters() {
    return Stream.generate(() -> clauses.sampleCondition(random.nextInt(loadCount)))
        .limit(random.nextInt(MAX_FILTER_COUNT + 1))
        .toList();
  }

  /** Draws a lower bound on a measure that 0.8 to 1.25% of the sampled rows reach. */
  private Condition sampleTopPercent() {
    for (int attempt = 0; ; attempt++) {
      Field field = clauses.sampleMeasure();
      long[] codes = Arrays.stream(sample.getCodes(field)).sorted().toArray();
      long bound = codes[SAMPLE_ROW_COUNT - SAMPLE_ROW_COUNT / 100];
      long matchCount = Arrays.stream(codes).filter(code -> code >= bound).count();
      if (bound != ValueType.NULL && (matchCount <= SAMPLE_ROW_COUNT / 80 || attempt > 100)) {
        return new Condition.Range(field, bound, null);
      }
    }
  }

  /** One key in five is the day. */
  private List<Key> sampleKeys(int count) {
    return Stream.generate(() ->
            new Key(
                random.nextInt(5) == 0
                    ? renderer.renderOutput(Output.TimeBucket.DAY)
                    : clauses.sampleElement(smallFields).name()))
        .distinct()
        .limit(count)
        .toList();
  }

  private List<Output.Aggregate> sampleAggregates(int minCount) {
    return Stream.generate(this::sampleAggregate)
        .distinct()
        .limit(random.nextInt(minCount, MAX_AGGREGATE_COUNT + 1))
        .toList();
  }

  private Output.Aggregate sampleAggregate() {
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> Output.ROW_COUNT;
      case 3 ->
          new Output.Aggregate(
              Output.Kind.COUNT_ROWS, CallFields.START_TIME, clauses.sampleCondition(0));
      case 4 -> new Output.Aggregate(Output.Kind.COUNT, clauses.sampleElement(dataset.getFields()));
      default -> clauses.sampleMeasureAggregate();
    };
  }

  /** Returns the code of a measure that the share {@code rank} of its sampled values is below. */
  private long findQuantile(Field field, double rank) {
    long[] codes =
        Arrays.stream(sample.getCodes(field))
            .filter(code -> code != ValueType.NULL)
            .sorted()
            .toArray();
    return codes.length == 0 ? clauses.sampleCode(field, 0) : codes[(int) (rank * codes.length)];
  }

  /** The bin width is a power of two, so that all engines compute the same quotient. */
  private Key sampleBin() {
    Field field = clauses.sampleMeasure();
    double span =
        field.type().toDouble(findQuantile(field, 0.99) - findQuantile(field, 0.01) + BIN_COUNT);
    return new Key(
        "floor(CAST(%s AS double precision) / %s)"
            .formatted(field, Math.scalb(1.0, Math.getExponent(span / BIN_COUNT))));
  }

  private Key sampleRangeCase() {
    Field field = clauses.sampleMeasure();
    StringBuilder sql = new StringBuilder("CASE");
    for (int quartile = 1; quartile < 4; quartile++) {
      Condition bound = new Condition.Range(field, null, findQuantile(field, quartile / 4.0));
      sql.append(" WHEN %s THEN 'q%d'".formatted(renderer.renderCondition(bound), quartile));
    }
    return new Key(sql + " ELSE 'other' END");
  }

  private Key samplePeriodCase() {
    long boundaryMillis =
        random.nextLong(
            Math.max(window.fromMillis(), dataset.getStartMillis(0)), window.toMillis());
    return new Key(
        "CASE WHEN start_time >= '%s' THEN 'current' ELSE 'previous' END"
            .formatted(
                Instant.ofEpochMilli(boundaryMillis)
                    .toString()
                    .substring(0, 19)
                    .replace('T', ' ')));
  }

  private Key sampleLocalTime() {
    return new Key(
        "extract(%s FROM start_time AT TIME ZONE 'UTC' AT TIME ZONE '%s')"
            .formatted(
                clauses.sampleElement(List.of("hour", "isodow")),
                clauses.sampleElement(TIME_ZONES)));
  }

  private Key sampleJoinedAttribute() {
    DimensionTable table =
        clauses.sampleElement(List.of(DimensionTable.TOWERS, DimensionTable.HANDSETS));
    List<Field> fields = table.listFields();
    Field attribute =
        clauses.sampleElement(
            fields.stream()
                .skip(1)
                .filter(field -> field.usage() != Field.Usage.IDENTIFIER)
                .toList());
    // The subquery hides the names that both tables have.
    return new Key(
        "attribute",
        " JOIN (SELECT %1$s AS joined_key, %2$s AS attribute FROM %3$s) joined ON joined_key = %1$s"
            .formatted(fields.getFirst(), attribute, table.getName("calls")));
  }
}
