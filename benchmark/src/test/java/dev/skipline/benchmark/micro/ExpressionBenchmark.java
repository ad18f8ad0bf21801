package dev.skipline.benchmark.micro;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Scalar expressions on random values, in nanoseconds per row. */
public class ExpressionBenchmark extends Microbenchmark {
  private static final int ROW_COUNT = 2048;

  /** Enough rows that the branch predictor cannot learn them. */
  private static final int BATCH_COUNT = 32;

  private static final Expression NUMBER = new Expression.ColumnReference(0, DataType.INTEGER);
  private static final Expression PRICE =
      new Expression.ColumnReference(1, DataType.ofDecimal(10, 2));
  private static final Expression NULLABLE = new Expression.ColumnReference(2, DataType.INTEGER);
  private static final Expression RATIO = new Expression.ColumnReference(3, DataType.DOUBLE);
  private static final Expression TIME = new Expression.ColumnReference(4, DataType.TIMESTAMPTZ);
  private static final Expression TEXT = new Expression.ColumnReference(5, DataType.TEXT);
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);

  /** The expressions. */
  public enum Shape {
    COMPARE,
    ADD,
    DIVIDE,
    DECIMAL_PRODUCT,
    DOUBLE_PRODUCT,
    IN,
    AND,
    CASE,
    CASE_DOUBLE,
    CASE_TEXT,
    COALESCE,
    GREATEST,
    TRUNCATE_HOUR,
    TRUNCATE_DAY_ZONED,
    DATE_BIN,
    EXTRACT_HOUR,
    EPOCH_BUCKET,
    LIKE,
    ILIKE,
    LOWER,
    SUBSTRING,
    CAST_TO_TEXT,
    NUMERIC_QUOTIENT,
    REGEX,
    TO_CHAR
  }

  @Param public Shape shape;

  private final List<List<Vector>> batches = new ArrayList<>();
  private ExpressionEvaluator evaluator;

  @Setup
  public void prepareBatches() {
    SplittableRandom random = new SplittableRandom(1);
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      batches.add(
          List.of(
              generateVector(NUMBER, () -> random.nextLong(1000)),
              generateVector(PRICE, () -> random.nextLong(100_000)),
              generateVector(NULLABLE, () -> random.nextInt(4) == 0 ? null : random.nextLong(1000)),
              generateVector(RATIO, random::nextDouble),
              generateVector(
                  TIME,
                  () -> 1_800_000_000_000_000L + random.nextLong(7 * Timestamps.MICROS_PER_DAY)),
              generateVector(
                  TEXT, () -> new UUID(random.nextLong(), random.nextLong()).toString())));
    }
    // On a server, every kind of expression shapes the profiles of the code that they share.
    for (Shape other : Shape.values()) {
      evaluator = ExpressionEvaluator.compile(createExpression(other));
      evaluateBatches();
    }
    evaluator = ExpressionEvaluator.compile(createExpression(shape));
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT * BATCH_COUNT)
  public Vector evaluateBatches() {
    Vector result = null;
    for (List<Vector> columns : batches) {
      result = evaluator.evaluate(columns::get, ROW_COUNT);
    }
    return result;
  }

  private static Expression createExpression(Shape shape) {
    Expression isSmall = createCall("<", NUMBER, 500);
    return switch (shape) {
      case COMPARE -> isSmall;
      case ADD -> createCall("+", NUMBER, NULLABLE);
      case DIVIDE -> createCall("/", NUMBER, 60);
      case DECIMAL_PRODUCT -> createCall("*", PRICE, 1.19);
      case DOUBLE_PRODUCT -> createCall("*", RATIO, NUMBER);
      case IN -> createCall("in", NUMBER, 3, 17, 99, 250, 900);
      case AND -> createCall("and", isSmall, createCall(">", NUMBER, NULLABLE));
      case CASE -> createCall("case", isSmall, PRICE, 0);
      case CASE_DOUBLE -> createCall("case", isSmall, RATIO, 0);
      case CASE_TEXT ->
          createCall("case", createCall("<", NUMBER, 100), "short", isSmall, "medium", "long");
      case COALESCE -> createCall("coalesce", NULLABLE, 0);
      case GREATEST -> createCall("greatest", NUMBER, NULLABLE);
      case TRUNCATE_HOUR -> createCall("date_trunc", "hour", TIME);
      case TRUNCATE_DAY_ZONED -> createCall("date_trunc", "day", TIME, "Europe/Berlin");
      case DATE_BIN -> createCall("date_bin", "5 minutes", TIME, "2001-01-01");
      case EXTRACT_HOUR -> createCall("extract", "hour", TIME);
      case EPOCH_BUCKET ->
          createCall(
              "*",
              createCall("floor", createCall("/", createCall("extract", "epoch", TIME), 300)),
              300);
      case LIKE -> createCall("like", TEXT, "%a3f%");
      case ILIKE -> createCall("ilike", TEXT, "%A3F%");
      case LOWER -> createCall("lower", TEXT);
      case SUBSTRING -> createCall("substring", TEXT, 10, 8);
      case CAST_TO_TEXT -> FACTORY.createCast(NUMBER, DataType.TEXT);
      case NUMERIC_QUOTIENT -> createCall("/", PRICE, 7);
      case REGEX -> createCall("~", TEXT, "a[0-9]f");
      case TO_CHAR -> createCall("to_char", TIME, "YYYY-MM-DD");
    };
  }

  private static Expression createCall(String name, Object... arguments) {
    return FACTORY.createCall(
        name,
        Arrays.stream(arguments)
            .map(argument ->
                switch (argument) {
                  case String text -> new Expression.Constant(text, DataType.UNKNOWN);
                  case Number number -> FACTORY.createNumericLiteral(number.toString());
                  default -> (Expression) argument;
                })
            .toList());
  }

  private static Vector generateVector(Expression column, Supplier<Object> values) {
    return VectorBuilder.buildVector(
        column.type(), Stream.generate(values).limit(ROW_COUNT).toList());
  }
}
