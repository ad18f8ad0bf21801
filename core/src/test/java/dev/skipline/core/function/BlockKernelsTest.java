package dev.skipline.core.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Blocks of rows in reused arrays have the results of single rows, which take the plain paths. */
class BlockKernelsTest {
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final Expression TEXT = new ColumnReference(0, DataType.TEXT);
  private static final Expression NUMBER = new ColumnReference(1, DataType.BIGINT);
  private static final Expression SMALL = new ColumnReference(2, DataType.INTEGER);
  private static final Expression TIME = new ColumnReference(3, DataType.TIMESTAMP);

  private final SplittableRandom random =
      new SplittableRandom(Long.getLong("differential.seed", 1));

  @Test
  void searchesForConstants() {
    for (int iteration = 0; iteration < 60; iteration++) {
      String pattern = generateText(List.of("a", "b", "A", "é", "%", "%", "_"), 7);
      String target = generateText(List.of("a", "a", "b", "é"), 6);
      assertBlocksEqualRows(
          createCall(iteration % 2 == 0 ? "like" : "ilike", TEXT, pattern),
          createCall("strpos", TEXT, target),
          createCall("starts_with", TEXT, target),
          createCall("replace", TEXT, target, "xyz"),
          createCall("split_part", TEXT, target, iteration % 2 == 0 ? 2 : -2));
    }
  }

  @Test
  void textFunctions() {
    assertBlocksEqualRows(
        createCall("length", TEXT),
        createCall("upper", TEXT),
        createCall("lower", createCall("substring", TEXT, 2, 2)),
        createCall("concat", TEXT, SMALL, createCall("right", TEXT, SMALL)),
        createCall("coalesce", createCall("nullif", TEXT, "a"), createCall("reverse", TEXT)),
        createCall("btrim", TEXT, "a"),
        createCall("ascii", TEXT),
        createCall("<", TEXT, FACTORY.createCast(NUMBER, DataType.TEXT)));
  }

  @Test
  void numericFunctions() {
    Expression divisor = createCall("nullif", SMALL, 0);
    Expression numeric = FACTORY.createCast(NUMBER, DataType.NUMERIC);
    Expression quotient = createCall("/", numeric, divisor);
    assertBlocksEqualRows(
        createCall("%", createCall("+", NUMBER, SMALL), divisor),
        createCall("/", FACTORY.createCast(NUMBER, DataType.DOUBLE), divisor),
        createCall(
            "case", createCall("<", NUMBER, SMALL), 1, createCall("is_null", SMALL), NUMBER, SMALL),
        createCall("greatest", NUMBER, SMALL),
        createCall("in", SMALL, 1, 2, 7),
        quotient,
        createCall("/", numeric, 1024),
        createCall("/", createCall("*", numeric, numeric), 7),
        createCall("round", quotient, 2),
        createCall(">", quotient, SMALL));
  }

  @Test
  void timeFunctions() {
    Expression origin = new Constant(1_700_000_000_123_456L, DataType.TIMESTAMP);
    assertBlocksEqualRows(
        createCall("date_trunc", "month", TIME),
        createCall("extract", "epoch", createCall("-", TIME, origin)),
        createCall("age", TIME, origin),
        createCall("+", TIME, createCall("make_interval", 0, 1, 0, 2, 3, 0, 0)));
  }

  private void assertBlocksEqualRows(Expression... expressions) {
    for (Expression expression : expressions) {
      ExpressionEvaluator evaluator = ExpressionEvaluator.compile(expression);
      ScratchArrays arrays = new ScratchArrays();
      for (int rowCount : new int[] {700, 300, 740, 40}) {
        List<Vector> columns = generateColumns(rowCount);
        Vector actual = arrays.callReusing(() -> evaluator.evaluate(columns::get, rowCount));
        for (int row = 0; row < rowCount; row++) {
          int[] rows = {row};
          Object expected =
              evaluator.evaluate(id -> columns.get(id).selectRows(rows, 1), 1).getValue(0);
          assertThat(actual.getValue(row))
              .as(() ->
                  expression
                      + " of "
                      + columns.stream().map(column -> column.getValue(rows[0])).toList())
              .isEqualTo(expected);
        }
      }
    }
  }

  private List<Vector> generateColumns(int rowCount) {
    List<String> characters =
        random.nextBoolean() ? List.of("a", "a", "b", "A") : List.of("a", "b", "é", "😀");
    int maxLength = random.nextBoolean() ? 8 : 150;
    long timeSpan = 1L << random.nextInt(36, 50);
    return List.of(
        generateVector(TEXT, rowCount, () -> generateText(characters, maxLength)),
        generateVector(NUMBER, rowCount, () -> random.nextLong() >> random.nextInt(20, 64)),
        generateVector(SMALL, rowCount, () -> random.nextLong(-3, 12)),
        generateVector(
            TIME, rowCount, () -> 1_700_000_000_000_000L + random.nextLong(-timeSpan, timeSpan)));
  }

  private Vector generateVector(Expression column, int rowCount, Supplier<Object> generator) {
    boolean hasNulls = random.nextBoolean();
    List<Object> values = new ArrayList<>();
    while (values.size() < rowCount) {
      values.add(hasNulls && random.nextInt(5) == 0 ? null : generator.get());
    }
    return VectorBuilder.buildVector(column.type(), values);
  }

  private String generateText(List<String> characters, int maxLength) {
    return random
        .ints(random.nextInt(maxLength), 0, characters.size())
        .mapToObj(characters::get)
        .collect(Collectors.joining());
  }

  private static Expression createCall(String function, Object... arguments) {
    return FACTORY.createCall(
        function,
        Stream.of(arguments)
            .map(argument ->
                switch (argument) {
                  case String text -> new Constant(text, DataType.TEXT);
                  case Integer number -> new Constant((long) number, DataType.INTEGER);
                  default -> (Expression) argument;
                })
            .toList());
  }
}
