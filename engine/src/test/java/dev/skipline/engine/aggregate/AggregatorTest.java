package dev.skipline.engine.aggregate;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.plan.ScanOutput;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AggregatorTest {
  private static final Expression KEY = new Expression.ColumnReference(1, DataType.BIGINT);

  /** Aggregates {@code values} directly, and as one partial state per value, which must agree. */
  private static String aggregateValues(AggregateCall call, Object... values) {
    DataType type = call.arguments().getFirst().type();
    ScanOutput.Groups output = new ScanOutput.Groups(List.of(), List.of(call));
    Aggregator direct = new Aggregator(output, TestRows.createBudget());
    direct.addInput(_ -> VectorBuilder.buildVector(type, Arrays.asList(values)), values.length);
    PartialMerger merger = new PartialMerger(output, TestRows.createBudget());
    for (Object value : values) {
      Aggregator partial = new Aggregator(output, TestRows.createBudget());
      partial.addInput(_ -> VectorBuilder.buildVector(type, Arrays.asList(value)), 1);
      partial.buildPartialBatches().forEach(merger::addPartial);
    }
    List<List<Object>> rows = TestRows.listRows(direct.buildFinalBatches());
    assertThat(TestRows.listRows(merger.buildFinalBatches(() -> {}))).hasSize(1).isEqualTo(rows);
    return String.valueOf(rows.getFirst().getFirst());
  }

  private static String aggregateValues(String name, DataType type, Object... values) {
    return aggregateValues(createAggregate(name, referToValue(type)), values);
  }

  private static Expression referToValue(DataType type) {
    return new Expression.ColumnReference(0, type);
  }

  @Test
  void integerSumsDoNotWrap() {
    long max = Long.MAX_VALUE;
    long min = Long.MIN_VALUE;
    assertThat(aggregateValues("sum", DataType.BIGINT, max, max, null, max))
        .isEqualTo("27670116110564327421");
    assertThat(aggregateValues("sum", DataType.BIGINT, min, min, max, max)).isEqualTo("-2");
    assertThat(aggregateValues("avg", DataType.BIGINT, min, min)).isEqualTo("-9223372036854775808");
    assertThat(aggregateValues("var_pop", DataType.BIGINT, min, min, min, max, max, max))
        .isEqualTo("85070591730234615856620279821087277056");
  }

  @Test
  void numericResultsHavePostgresScales() {
    assertThat(aggregateValues("avg", DataType.INTEGER, 1L, 2L, 4L))
        .isEqualTo("2.3333333333333333");
    assertThat(aggregateValues("sum", DataType.ofDecimal(12, 4), 15000L, 5000L))
        .isEqualTo("2.0000");
    assertThat(aggregateValues("stddev", DataType.INTEGER, 1L, 2L, 4L))
        .isEqualTo("1.5275252316519467");
    assertThat(aggregateValues("stddev_pop", DataType.ofDecimal(12, 4), 15000L, 5000L, 7L))
        .isEqualTo("0.62336015806808399733");
    assertThat(aggregateValues("variance", DataType.NUMERIC, new BigDecimal("1.5"), BigDecimal.TEN))
        .isEqualTo("36.1250000000000000");
    assertThat(aggregateValues("var_pop", DataType.INTEGER, 3L)).isEqualTo("0");
    assertThat(aggregateValues("var_samp", DataType.INTEGER, 3L)).isEqualTo("null");
  }

  @Test
  void doubleSumsAreCompensatedAndKeepSpecialValues() {
    double infinity = Double.POSITIVE_INFINITY;
    assertThat(aggregateValues("sum", DataType.DOUBLE, 1.0, 1e100, 1.0, -1e100)).isEqualTo("2.0");
    assertThat(aggregateValues("sum", DataType.DOUBLE, 1.0, infinity, 1.0)).isEqualTo("Infinity");
    assertThat(aggregateValues("avg", DataType.DOUBLE, infinity, -infinity)).isEqualTo("NaN");
    assertThat(aggregateValues("max", DataType.DOUBLE, infinity, Double.NaN)).isEqualTo("NaN");
    assertThat(aggregateValues("var_pop", DataType.DOUBLE, infinity, 1.0)).isEqualTo("NaN");
    assertThat(aggregateValues("stddev", DataType.DOUBLE, 1e12 + 1, 1e12 + 2, 1e12 + 3))
        .isEqualTo("1.0");
    assertThatThrownBy(() -> aggregateValues("sum", DataType.DOUBLE, 1e308, 1e308))
        .hasMessageContaining("overflow");
  }

  @Test
  void emptyInputGivesNullOrZero() {
    for (String name : List.of("sum", "avg", "min", "max", "stddev", "array_agg")) {
      assertThat(aggregateValues(name, DataType.INTEGER)).as(name).isEqualTo("null");
    }
    assertThat(aggregateValues("count", DataType.TEXT, null, null)).isEqualTo("0");
    assertThat(aggregateValues("approx_count_distinct", DataType.TEXT, null, null)).isEqualTo("0");
    assertThat(aggregateValues(createDistinct("count", referToValue(DataType.TEXT))))
        .isEqualTo("0");
  }

  @Test
  void extremesIncludeTheLimitsOfTheType() {
    assertThat(aggregateValues("max", DataType.BIGINT, null, Long.MIN_VALUE))
        .isEqualTo("" + Long.MIN_VALUE);
    assertThat(aggregateValues("min", DataType.BIGINT, Long.MAX_VALUE))
        .isEqualTo("" + Long.MAX_VALUE);
    assertThat(aggregateValues("max", DataType.TEXT, "z", "é", null, "")).isEqualTo("é");
    assertThat(aggregateValues("bool_and", DataType.BOOLEAN, 1L, null, 0L)).isEqualTo("0");
    assertThat(aggregateValues("bool_or", DataType.BOOLEAN, 1L, null, 0L)).isEqualTo("1");
  }

  @Test
  void orderedAggregatesFollowTheirDirection() {
    Expression number = referToValue(DataType.DOUBLE);
    Expression text = referToValue(DataType.TEXT);
    assertThat(
            aggregateValues(
                createAggregate("percentile_cont", number, "0.25", Expression.FALSE),
                8.0,
                null,
                1.0,
                2.0))
        .isEqualTo("1.5");
    assertThat(
            aggregateValues(
                createAggregate("percentile_cont", number, "0.25", Expression.TRUE),
                8.0,
                null,
                1.0,
                2.0))
        .isEqualTo("5.0");
    assertThat(
            aggregateValues(
                createAggregate("percentile_disc", text, "0.5", Expression.FALSE),
                "d",
                "a",
                "c",
                "b"))
        .isEqualTo("b");
    assertThat(aggregateValues(createAggregate("string_agg", text, "-"), "b", null, "a", "b"))
        .isEqualTo("b-a-b");
    assertThat(aggregateValues(createDistinct("string_agg", text, "-"), "b", null, "a", "b"))
        .isEqualTo("a-b");
    assertThat(aggregateValues(createAggregate("array_agg", text, Expression.TRUE), "a", null, "b"))
        .isEqualTo("[null, b, a]");
    assertThatThrownBy(() ->
            aggregateValues(createAggregate("percentile_disc", text, "2", Expression.FALSE), "a"))
        .hasMessageContaining("between 0 and 1");
  }

  @Test
  void sketchesStayWithinTheirErrorBounds() {
    Object[] values =
        IntStream.range(0, 20_000).mapToObj(value -> (double) (value % 10_000)).toArray();
    assertThat(Long.parseLong(aggregateValues("approx_count_distinct", DataType.DOUBLE, values)))
        .isBetween(9_600L, 10_400L);
    assertThat(
            Double.parseDouble(
                aggregateValues(
                    createAggregate("approx_percentile", referToValue(DataType.DOUBLE), "0.9"),
                    values)))
        .isBetween(8_908.0, 9_090.0);
  }

  @Test
  void storedStatesServeRelatedAggregates() {
    Expression value = referToValue(DataType.INTEGER);
    List<AggregateCall> stored = List.of(createAggregate("count"), createAggregate("avg", value));
    assertThat(AggregateStates.findStateColumns(createAggregate("sum", value), stored))
        .containsExactly(1, 2, 3);
    assertThat(AggregateStates.findStateColumns(createAggregate("count", value), stored))
        .containsExactly(1);
    assertThat(AggregateStates.findStateColumns(createAggregate("count", 1), stored))
        .containsExactly(0);
    assertThat(AggregateStates.findStateColumns(createDistinct("count", value), stored)).isNull();
    assertThat(AggregateStates.findStateColumns(createAggregate("max", value), stored)).isNull();
    assertThat(AggregateStates.isCompact(createDistinct("count", value))).isFalse();
    assertThat(AggregateStates.isStorable(createAggregate("array_agg", value))).isFalse();
  }

  /** The sizes cross the thresholds of partitioned merging and of each way to remove duplicates. */
  @Test
  void mergesManyGroupsAndLargeDistinctSets() {
    Expression value = referToValue(DataType.BIGINT);
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(KEY), List.of(createAggregate("count"), createDistinct("count", value)));
    for (int groupCount : new int[] {1, 5, 300_000}) {
      for (long spread : new long[] {1, 1_000_003}) {
        Random random = new Random(groupCount);
        Map<Long, List<Long>> expected = new HashMap<>();
        PartialMerger merger = new PartialMerger(output, TestRows.createBudget());
        for (int batchCount : new int[] {60, 5}) {
          Aggregator aggregator = new Aggregator(output, TestRows.createBudget());
          for (int batch = 0; batch < batchCount; batch++) {
            long[] values =
                random.longs(10_000, -100_000, 100_000).map(number -> number * spread).toArray();
            long[] keys = random.longs(values.length, 0, groupCount).toArray();
            aggregator.addInput(column -> LongVector.of(column == 0 ? values : keys), keys.length);
            for (int row = 0; row < keys.length; row++) {
              expected.computeIfAbsent(keys[row], _ -> new LongArrayList(2)).add(values[row]);
            }
          }
          aggregator.buildPartialBatches().forEach(merger::addPartial);
        }
        List<List<Object>> rows = TestRows.listRows(merger.buildFinalBatches(() -> {}));
        assertThat(rows.size()).isEqualTo(expected.size());
        assertThat(
                rows.stream()
                    .filter(row -> !matchesCounts(row, expected.remove((Long) row.getFirst())))
                    .limit(3))
            .isEmpty();
      }
    }
  }

  private static boolean matchesCounts(List<Object> row, List<Long> values) {
    return row.subList(1, 3)
        .equals(List.of((long) values.size(), (long) new HashSet<>(values).size()));
  }

  @Test
  void tooManyGroupsFailAtTheMemoryLimitAndReleaseIt() {
    MemoryBudget budget = new MemoryBudget("query", 4 << 20, null);
    try (Aggregator aggregator =
        new Aggregator(new ScanOutput.Groups(List.of(KEY), List.of()), budget)) {
      LongVector keys = LongVector.of(new Random(1).longs(1_000_000).toArray());
      assertThatThrownBy(() -> aggregator.addInput(_ -> keys, keys.size()))
          .hasMessage("query memory limit of 4 MiB exceeded");
    }
    budget.reserveBytes(4 << 20);
  }
}
