package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.lang.ref.WeakReference;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An expression that is rewritten over a derived key has the same value for every row. */
class RollupMatcherTest {
  private static final int TRIAL_COUNT = Integer.getInteger("matcher.trials", 1500);
  private static final List<String> COMPARISONS = List.of("<", "<=", ">", ">=", "=", "<>");
  private static final long MINUTE_MICROS = 60_000_000;

  /** 2026-10-20, shortly before the end of daylight saving time in Europe and the USA. */
  private static final long FIRST_TIME = 20_746 * Timestamps.MICROS_PER_DAY;

  private static final long TIME_SPAN = 16 * Timestamps.MICROS_PER_DAY;

  private final Random random = new Random(Long.getLong("differential.seed", 1));
  private final ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);

  @SafeVarargs
  private <T> T choose(T... values) {
    return values[random.nextInt(values.length)];
  }

  private Expression compare(Expression value, Expression constant) {
    String operator = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
    return random.nextBoolean()
        ? factory.createCall(operator, value, constant)
        : factory.createCall(operator, constant, value);
  }

  /** Returns whether {@code expression} could be rewritten over the key. */
  private boolean verifyRewrite(
      Coarsening coarsening, Expression expression, List<@Nullable Object> values) {
    ColumnReference column = coarsening.column();
    Expression key = requireNonNull(coarsening.toExpression());
    assertThat(Coarsening.parseKey(key)).isEqualTo(coarsening);
    Expression rewritten =
        new RollupMatcher(List.of(key), List.of(), createTable(column))
            .rewriteExpression(expression);
    if (rewritten == null) {
      return false;
    }
    Vector input = VectorBuilder.buildVector(column.type(), values);
    Vector keys = ExpressionEvaluator.evaluate(key, _ -> input, values.size());
    assertThat(Vectors.boxValues(ExpressionEvaluator.evaluate(rewritten, _ -> keys, values.size())))
        .as("%s over %s", expression, coarsening)
        .isEqualTo(
            Vectors.boxValues(ExpressionEvaluator.evaluate(expression, _ -> input, values.size())));
    return true;
  }

  private static Table createTable(ColumnReference column) {
    boolean isTime = column.type().kind().isDateTime();
    TableSchema schema =
        new TableSchema(
            1,
            "events",
            1,
            List.of(new Column(column.column(), "value", column.type())),
            isTime ? column.column() : null,
            List.of(),
            List.of(),
            0);
    List<Part> parts = new ArrayList<>();
    for (long time : List.of(FIRST_TIME, FIRST_TIME + TIME_SPAN)) {
      StoredFile file = new StoredFile(new FileId(time, 0), 1, 0, List.of(1));
      parts.add(
          new Part(
              Projection.BASE_ID,
              (int) (time / Timestamps.MICROS_PER_DAY),
              time,
              time,
              1,
              1,
              List.of(1L),
              file,
              List.of(file)));
    }
    return new Table(
        schema, Map.of(Projection.BASE_ID, PartSet.EMPTY.replaceParts(List.of(), parts)));
  }

  @Test
  void matcherRetainsNoKeyAfterItsUse() {
    ColumnReference column = new ColumnReference(7, DataType.TIMESTAMPTZ);
    Expression key = requireNonNull(new Coarsening(column, MINUTE_MICROS).toExpression());
    WeakReference<Expression> reference = new WeakReference<>(key);
    assertThat(new RollupMatcher(List.of(key), List.of(), createTable(column)).getBuckets())
        .hasSize(1);
    assertThat(Coarsening.parseKey(key)).isNotNull();
    key = column;
    System.gc();
    assertThat(reference.get()).as("the key that %s replaced", key).isNull();
  }

  @Test
  void binsServeTheThresholdsAtTheirBounds() {
    int matchCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      DataType type =
          choose(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.ofDecimal(6, 2));
      ColumnReference column = new ColumnReference(7, type);
      long maxValue =
          type.kind() == TypeKind.DECIMAL
              ? 999_999
              : Math.min(Integers.getMaxValue(type.kind()), Long.MAX_VALUE / 2);
      List<@Nullable Object> values = Lists.newArrayList(null, maxValue, -maxValue);
      LongStream.range(-320, 320).forEach(values::add);
      Expression operand =
          choose(
              column,
              column,
              factory.createCast(column, DataType.NUMERIC),
              factory.createCast(column, DataType.DOUBLE));
      Expression threshold = new Constant(50L * random.nextInt(-4, 5) - random.nextInt(2), type);
      Expression expression =
          choose(
              compare(operand, threshold),
              compare(
                  operand, factory.createNumericLiteral(choose("49.5", "1.005", "-0.5", "1e30"))),
              factory.createCall(
                  "case", compare(operand, threshold), threshold, new Constant(null, type)),
              factory.createCall("is_null", operand),
              factory.createCall(
                  "floor",
                  factory.createCall(
                      "/", column, factory.createNumericLiteral(choose("1.0", "10.0", "25.0")))));
      matchCount +=
          verifyRewrite(new Coarsening(column, choose(2, 5, 7, 50, 100)), expression, values)
              ? 1
              : 0;
    }
    assertThat(matchCount).isBetween(TRIAL_COUNT / 5, TRIAL_COUNT * 4 / 5);
  }

  private String createText() {
    return Stream.generate(() -> choose("a", "b", "é", "😀", "_", "%"))
        .limit(random.nextInt(5))
        .collect(Collectors.joining());
  }

  @Test
  void prefixesServeShorterPatterns() {
    int matchCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      ColumnReference column = new ColumnReference(7, choose(DataType.TEXT, DataType.ofVarchar(8)));
      List<@Nullable Object> values = Lists.newArrayList(null, "");
      Stream.generate(this::createText).limit(300).forEach(values::add);
      Expression text = new Constant(createText() + choose("", "%"), DataType.TEXT);
      Supplier<Expression> count = () -> new Constant(random.nextLong(-1, 5), DataType.INTEGER);
      Expression expression =
          choose(
              factory.createCall("like", column, text),
              factory.createCall("starts_with", column, text),
              factory.createCall("starts_with", text, column),
              factory.createCall("upper", factory.createCall("left", column, count.get())),
              factory.createCall(
                  "substring",
                  column,
                  count.get(),
                  new Constant(random.nextLong(3), DataType.INTEGER)),
              compare(column, text));
      matchCount +=
          verifyRewrite(new Coarsening(column, random.nextInt(1, 4)), expression, values) ? 1 : 0;
    }
    assertThat(matchCount).isBetween(TRIAL_COUNT / 10, TRIAL_COUNT * 4 / 5);
  }

  @Test
  void prefixOfCharColumnServesNoPattern() {
    ColumnReference column = new ColumnReference(7, DataType.ofChar(8));
    Expression expression =
        factory.createCall("starts_with", column, new Constant("ab ", DataType.TEXT));
    assertThat(Coarsening.findCoarsest(expression)).isNull();
    assertThat(verifyRewrite(new Coarsening(column, 3), expression, List.of("ab c", "ab")))
        .isFalse();
  }

  private Expression shiftTime(Expression time) {
    String zone =
        choose(
            "UTC",
            "UTC",
            "+03:00",
            "Asia/Kolkata",
            "Asia/Kathmandu",
            "Europe/Dublin",
            "America/New_York");
    Expression interval =
        new Constant(
            new Interval(
                choose(0, 0, 0, 1), choose(0, 0, 1), choose(0, 7, 60, 330) * MINUTE_MICROS),
            DataType.INTERVAL);
    ExpressionFactory local = new ExpressionFactory(TimeZones.parseName(zone), 0);
    return choose(
        time,
        factory.createCall("timezone", new Constant(zone, DataType.TEXT), time),
        local.createCast(time, choose(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)),
        local.createCall(choose("+", "-"), time, interval));
  }

  @Test
  void timeBucketsServeShiftedAndLocalTimes() {
    int matchCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      ColumnReference column =
          new ColumnReference(7, choose(DataType.TIMESTAMP, DataType.TIMESTAMPTZ));
      List<@Nullable Object> values = Lists.newArrayList(null, FIRST_TIME);
      random.longs(600, FIRST_TIME, FIRST_TIME + TIME_SPAN).forEach(values::add);
      Expression time = shiftTime(shiftTime(column));
      Expression unit = new Constant(choose("hour", "day", "month"), DataType.TEXT);
      Expression expression =
          choose(
              factory.createCall("date_trunc", unit, time),
              factory.createCall("extract", unit, time),
              factory.createCast(time, DataType.DATE),
              compare(
                  column,
                  new Constant(
                      FIRST_TIME + random.nextLong(500) * 30 * MINUTE_MICROS, column.type())));
      long width = MINUTE_MICROS * List.of(24 * 60, 60, 30, 15).get(random.nextInt(4));
      matchCount += verifyRewrite(new Coarsening(column, width), expression, values) ? 1 : 0;
    }
    assertThat(matchCount).isBetween(TRIAL_COUNT / 3, TRIAL_COUNT * 4 / 5);
  }

  @Test
  void localDayKeyOfUtcTimestampPreservesLocalDays() {
    ColumnReference column = new ColumnReference(7, DataType.TIMESTAMP);
    List<@Nullable Object> values = Lists.newArrayList(null, FIRST_TIME);
    random.longs(600, FIRST_TIME, FIRST_TIME + TIME_SPAN).forEach(values::add);
    int rowCount = values.size();
    Vector input = VectorBuilder.buildVector(column.type(), values);
    Expression instant = factory.createCall("timezone", new Constant("UTC", DataType.TEXT), column);
    for (String zone : List.of("America/New_York", "Asia/Kolkata", "+03:00", "-03:00", "UTC")) {
      Expression time = factory.createCall("timezone", new Constant(zone, DataType.TEXT), instant);
      List<Expression> expressions =
          List.of(
              factory.createCast(time, DataType.DATE),
              factory.createCall("date_trunc", new Constant("day", DataType.TEXT), time),
              factory.createCall("date_trunc", new Constant("month", DataType.TEXT), time),
              factory.createCall("extract", new Constant("day", DataType.TEXT), time));
      for (Expression key : expressions.subList(0, 2)) {
        RollupMatcher matcher = new RollupMatcher(List.of(key), List.of(), createTable(column));
        Vector keys = ExpressionEvaluator.evaluate(key, _ -> input, rowCount);
        for (Expression expression : expressions) {
          Expression rewritten = requireNonNull(matcher.rewriteExpression(expression));
          Vector actual = ExpressionEvaluator.evaluate(rewritten, _ -> keys, rowCount);
          Vector expected = ExpressionEvaluator.evaluate(expression, _ -> input, rowCount);
          assertThat(Vectors.boxValues(actual))
              .as("%s over %s", expression, key)
              .isEqualTo(Vectors.boxValues(expected));
        }
      }
    }
  }
}
