package dev.skipline.core.filter;

import static dev.skipline.core.filter.ZoneScenario.createLiteral;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks that a filter selects exactly the rows for which the evaluator finds its predicate TRUE.
 */
class FilterTranslatorTest {
  private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");

  private final SplittableRandom random = new SplittableRandom(1);
  private final ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);

  @Test
  void timeFunctionsInvertExactlyAroundZoneTransitions() {
    for (ZoneScenario scenario : ZoneScenario.listScenarios()) {
      scenario
          .listMonotonicFunctions()
          .forEach(function -> assertInvertsExactly(function, scenario.times()));
    }
  }

  @Test
  void arithmeticAndCastsInvertExactly() {
    Vector values =
        VectorBuilder.buildVector(
            DataType.BIGINT,
            LongStream.range(-300, 300).mapToObj(value -> value == 99 ? null : value).toList());
    for (DataType type :
        List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.ofDecimal(9, 2))) {
      Expression column = new ColumnReference(0, type);
      for (String operator : List.of("+", "-", "*", "/")) {
        for (String operand :
            List.of(
                "7", "-3", operator.equals("/") && type.equals(DataType.BIGINT) ? "1" : "0.125")) {
          Expression function =
              factory.createCall(operator, column, factory.createNumericLiteral(operand));
          assertInvertsExactly(function, values);
          assertInvertsExactly(
              factory.createCall("floor", factory.createCall("-", function)), values);
        }
      }
      for (DataType target :
          List.of(
              DataType.SMALLINT,
              DataType.ofDecimal(5, 1),
              DataType.NUMERIC,
              DataType.REAL,
              DataType.DOUBLE)) {
        assertInvertsExactly(factory.createCast(column, target), values);
      }
    }
  }

  @Test
  void lossyCastsInvertExactlyAtTheEndsOfBigint() {
    Vector values =
        LongVector.of(
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1,
            Long.MIN_VALUE + 513,
            1L << 53,
            (1L << 53) + 1,
            (1L << 53) + 2,
            Long.MAX_VALUE - 512,
            Long.MAX_VALUE);
    for (DataType target : List.of(DataType.BIGINT, DataType.NUMERIC, DataType.DOUBLE)) {
      assertInvertsExactly(
          factory.createCast(new ColumnReference(0, DataType.BIGINT), target), values);
    }
  }

  @Test
  void overflowRaisesTheErrorOfTheEvaluator() {
    Expression column = new ColumnReference(0, DataType.INTEGER);
    Expression zero = factory.createNumericLiteral("0");
    Expression eight = factory.createNumericLiteral("8");
    Expression product = factory.createCall("*", column, eight);
    for (Expression value :
        List.of(
            product,
            factory.createCall("+", column, eight),
            factory.createCall("-", column),
            factory.createCall("/", product, factory.createNumericLiteral("1000000")),
            factory.createCast(product, DataType.BIGINT),
            factory.createCast(product, DataType.NUMERIC),
            factory.createCast(column, DataType.SMALLINT),
            factory.createCast(column, DataType.ofDecimal(5, 1)),
            factory.createCast(
                factory.createCall("*", column, factory.createNumericLiteral("1e-50")),
                DataType.REAL),
            factory.createCall("coalesce", product, zero),
            factory.createCall("case", factory.createCall("<", column, eight), product, zero),
            factory.createCall("case", factory.createCall("<", product, eight), eight, zero))) {
      List<Expression> tests =
          new ArrayList<>(
              List.of(
                  factory.createCall("is_null", value),
                  factory.createCall("in", value, zero, eight)));
      COMPARISONS.forEach(operator -> tests.add(factory.createCall(operator, value, eight)));
      for (Expression test : tests) {
        assertSameOutcomes(
            test,
            Integer.MIN_VALUE,
            -(1 << 28) - 1,
            -(1 << 28),
            0,
            1,
            9999,
            10_000,
            40_000,
            (1 << 28) - 1,
            1 << 28,
            Integer.MAX_VALUE);
      }
    }
  }

  @Test
  void timeOverflowRaisesTheErrorOfTheEvaluator() {
    for (ZoneScenario scenario : ZoneScenario.listScenarios()) {
      for (Expression function : scenario.listMonotonicFunctions()) {
        Object bound = ExpressionEvaluator.evaluate(function, _ -> LongVector.of(0), 1).getValue(0);
        assertSameOutcomes(
            factory.createCall(">", function, new Constant(bound, function.type())),
            Timestamps.MIN_TIMESTAMP,
            Timestamps.MAX_TIMESTAMP);
      }
    }
  }

  private void assertSameOutcomes(Expression test, long... values) {
    for (Expression predicate :
        List.of(
            test,
            factory.createCall("not", test),
            factory.createCall("not", factory.createCall("is_true", test)))) {
      Filter filter = FilterTranslator.translate(predicate);
      for (long value : values) {
        assertThat(computeOutcome(filter, value))
            .as("%s for %d", predicate, value)
            .isEqualTo(computeOutcome(new Filter.Residual(predicate), value));
      }
    }
  }

  /** Returns whether a row with {@code value} matches, or the SQLSTATE of its error. */
  private static Object computeOutcome(Filter filter, long value) {
    try {
      return matchesRow(filter, value);
    } catch (SqlException failure) {
      return failure.getState();
    }
  }

  private static boolean matchesRow(Filter filter, long value) {
    return switch (filter) {
      case Filter.And and ->
          and.operands().stream().allMatch(operand -> matchesRow(operand, value));
      case Filter.Or or -> or.operands().stream().anyMatch(operand -> matchesRow(operand, value));
      default -> selectRows(filter, List.of(LongVector.of(value))).get(0);
    };
  }

  @Test
  void logicIsThreeValued() {
    List<Long> values = Arrays.asList(null, 0L, 1L, 2L, 3L);
    List<Vector> columns =
        List.of(
            VectorBuilder.buildVector(
                DataType.INTEGER,
                IntStream.range(0, 25).mapToObj(row -> values.get(row / 5)).toList()),
            VectorBuilder.buildVector(
                DataType.INTEGER,
                IntStream.range(0, 25).mapToObj(row -> values.get(row % 5)).toList()));
    for (int iteration = 0; iteration < 5000; iteration++) {
      assertEquivalent(generatePredicate(4), columns);
    }
  }

  @Test
  void likePrefixesBecomeRanges() {
    ColumnReference column = new ColumnReference(0, DataType.TEXT);
    Filter prefix = new Filter.InDomain(column, TextDomain.ofPrefix("a%".getBytes(UTF_8)));
    Expression inexact = factory.createCall("like", column, createLiteral("a\\%_b%"));
    assertThat(
            FilterTranslator.translate(factory.createCall("like", column, createLiteral("a\\%%"))))
        .isEqualTo(prefix);
    assertThat(FilterTranslator.translate(inexact))
        .isEqualTo(new Filter.And(List.of(prefix, new Filter.Residual(inexact))));
    assertEquivalent(
        factory.createCall("not", inexact),
        List.of(
            VectorBuilder.buildVector(DataType.TEXT, Arrays.asList(null, "", "a%", "a%éb", "b"))));
  }

  @Test
  void longListsBecomeOneKeySetOrDomain() {
    ColumnReference column = new ColumnReference(0, DataType.BIGINT);
    long[] keys = random.longs(50_000).toArray();
    List<Expression> items =
        Arrays.stream(keys)
            .<Expression>mapToObj(key -> new Constant(key, DataType.BIGINT))
            .toList();
    Filter expected = new Filter.InDomain(column, LongDomain.ofKeys(keys));
    for (Expression list :
        List.of(
            factory.createCall("in", Stream.concat(Stream.of(column), items.stream()).toList()),
            factory.createCall("any", column, factory.createCall("array", items)))) {
      assertThat(KeySet.match(list).findDomain()).isEqualTo(LongDomain.ofKeys(keys));
    }
    assertThat(
            FilterTranslator.translate(
                factory.createCall(
                    "or",
                    items.stream().map(item -> factory.createCall("=", item, column)).toList())))
        .isEqualTo(expected);
  }

  private Expression generatePredicate(int depth) {
    if (depth > 0 && random.nextInt(4) > 0) {
      return random.nextBoolean()
          ? factory.createCall(
              chooseOne(List.of("and", "or")),
              generatePredicate(depth - 1),
              generatePredicate(depth - 1))
          : factory.createCall(
              chooseOne(List.of("not", "not", "is_true", "is_false", "is_null")),
              generatePredicate(depth - 1));
    }
    Supplier<Expression> constants =
        () -> new Constant(random.nextInt(8) == 0 ? null : random.nextLong(4), DataType.INTEGER);
    Expression column = new ColumnReference(random.nextInt(2), DataType.INTEGER);
    Expression value =
        random.nextBoolean()
            ? column
            : factory.createCall(
                chooseOne(List.of("coalesce", "nullif", "+", "&")), column, constants.get());
    return switch (random.nextInt(4)) {
      case 0 -> factory.createCall("in", value, constants.get(), constants.get());
      case 1 -> factory.createCall("is_distinct", value, constants.get());
      default -> factory.createCall(chooseOne(COMPARISONS), value, constants.get());
    };
  }

  private void assertInvertsExactly(Expression function, Vector inputs) {
    Vector results = ExpressionEvaluator.evaluate(function, _ -> inputs, inputs.size());
    for (int iteration = 0; iteration < 24; iteration++) {
      List<Expression> operands =
          List.of(
              function,
              new Constant(results.getValue(random.nextInt(inputs.size())), function.type()));
      Expression predicate =
          factory.createCall(
              chooseOne(COMPARISONS), random.nextBoolean() ? operands : operands.reversed());
      assertEquivalent(predicate, List.of(inputs));
      Filter pruning = removeResiduals(FilterTranslator.translate(predicate));
      assertThat(selectRows(pruning, List.of(inputs)))
          .as("rows that pruning keeps for %s", predicate)
          .isEqualTo(selectRows(new Filter.Residual(predicate), List.of(inputs)));
      Filter bounded =
          FilterTranslator.translate(
              predicate, _ -> LongDomain.ofKeys(((LongVector) inputs).values().clone()));
      assertThat(bounded.toString()).doesNotContain("Residual");
      assertThat(selectRows(bounded, List.of(inputs)))
          .isEqualTo(selectRows(new Filter.Residual(predicate), List.of(inputs)));
    }
  }

  /** Replaces each residual by TRUE, because it cannot exclude rows by a synopsis. */
  private static Filter removeResiduals(Filter filter) {
    return switch (filter) {
      case Filter.And and ->
          new Filter.And(
              and.operands().stream().map(FilterTranslatorTest::removeResiduals).toList());
      case Filter.Or or ->
          new Filter.Or(or.operands().stream().map(FilterTranslatorTest::removeResiduals).toList());
      case Filter.InDomain _ -> filter;
      case Filter.Residual _ -> new Filter.And(List.of());
    };
  }

  private static void assertEquivalent(Expression predicate, List<Vector> columns) {
    Filter filter = FilterTranslator.translate(predicate);
    assertThat(selectRows(filter, columns))
        .as(() -> Expressions.toSql(predicate, column -> "c" + column) + " as " + filter)
        .isEqualTo(selectRows(new Filter.Residual(predicate), columns));
  }

  private static BitSet selectRows(Filter filter, List<Vector> columns) {
    int rowCount = columns.getFirst().size();
    BitSet rows = new BitSet();
    switch (filter) {
      case Filter.And and -> {
        rows.set(0, rowCount);
        and.operands().forEach(operand -> rows.and(selectRows(operand, columns)));
      }
      case Filter.Or or -> or.operands().forEach(operand -> rows.or(selectRows(operand, columns)));
      case Filter.InDomain leaf ->
          IntStream.range(0, rowCount)
              .filter(row ->
                  DomainTest.containsValue(
                      leaf.domain(), columns.get(leaf.column().column()).getValue(row)))
              .forEach(rows::set);
      case Filter.Residual residual -> {
        Vector results = ExpressionEvaluator.evaluate(residual.predicate(), columns::get, rowCount);
        IntStream.range(0, rowCount)
            .filter(row -> Objects.equals(results.getValue(row), 1L))
            .forEach(rows::set);
      }
    }
    return rows;
  }

  private String chooseOne(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
