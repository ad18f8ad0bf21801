package dev.skipline.engine.aggregate;

import static dev.skipline.engine.TestExpressions.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.exchange.TestMerges;
import dev.skipline.engine.plan.ScanOutput;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every state survives serialization, partitioning and merging, and accounts for its memory. */
class StateContractTest {
  private static final Expression KEY = new Expression.ColumnReference(0, DataType.BIGINT);
  private static final long MEMORY_BYTES = 64 << 20;

  @ParameterizedTest
  @EnumSource(AggregateFunction.class)
  void partitionedStatesGiveTheDirectResult(AggregateFunction function) {
    int callCount = 0;
    for (DataType type :
        List.of(
            DataType.BOOLEAN, DataType.INTEGER, DataType.DOUBLE, DataType.NUMERIC, DataType.TEXT)) {
      for (boolean distinct : new boolean[] {false, true}) {
        if (distinct && function.isRegression()) {
          continue;
        }
        AggregateCall call;
        try {
          call =
              FACTORY.createAggregate(
                  function.getSqlName(), listArguments(function, type), distinct, Expression.TRUE);
        } catch (SqlException undefinedForType) {
          continue;
        }
        // The same call twice, so that shared states are covered too.
        checkStates(new ScanOutput.Groups(List.of(KEY), List.of(call, call)), type);
        callCount++;
      }
    }
    assertThat(callCount).isPositive();
  }

  private static List<Expression> listArguments(AggregateFunction function, DataType type) {
    Expression value = new Expression.ColumnReference(1, type);
    Expression fraction = new Expression.Constant(0.3, DataType.DOUBLE);
    return switch (function) {
      case PERCENTILE_CONT, PERCENTILE_DISC -> List.of(value, fraction, Expression.TRUE);
      case APPROX_PERCENTILE -> List.of(value, fraction);
      case STRING_AGG ->
          List.of(value, new Expression.Constant(",", DataType.TEXT), Expression.TRUE);
      case ARRAY_AGG, MODE -> List.of(value, Expression.FALSE);
      default ->
          function.getMaxValueCount() == 2
              ? List.of(value, new Expression.ColumnReference(2, type))
              : List.of(value);
    };
  }

  private static void checkStates(ScanOutput.Groups output, DataType type) {
    Random random = new Random(1);
    MemoryBudget budget = new MemoryBudget("query", MEMORY_BYTES, null);
    List<Batch> partials = new ArrayList<>();
    List<List<Object>> expected;
    try (Aggregator direct = new Aggregator(output, budget)) {
      for (int rowCount : new int[] {0, 1, 40, 3000}) {
        List<Vector> columns =
            List.of(
                LongVector.of(random.longs(rowCount, 0, 20).toArray()),
                generateValues(type, rowCount, random),
                generateValues(type, rowCount, random));
        direct.addInput(columns::get, rowCount);
        try (Aggregator source = new Aggregator(output, budget)) {
          source.addInput(columns::get, rowCount);
          for (Batch partial : source.buildPartialBatches()) {
            assertThat(partial.columns()).hasSameSizeAs(AggregateStates.getPartialTypes(output));
            assertThat(source.estimateBytes()).isGreaterThan(partial.estimateBytes());
            partials.add(RecordCodec.decode(Batch.class, RecordCodec.encode(Batch.class, partial)));
          }
        }
      }
      expected = sortByKey(direct.buildFinalBatches());
    }
    List<List<Object>> actual =
        sortByKey(TestMerges.mergeByBucket(output, partials, false, budget));
    assertThat(actual).hasSize(20).hasSameSizeAs(expected);
    for (int row = 0; row < actual.size(); row++) {
      for (int column = 0; column < 3; column++) {
        Object value = actual.get(row).get(column);
        if (expected.get(row).get(column) instanceof Double number) {
          assertThat((Double) value).as("%s", output).isCloseTo(number, withinPercentage(1e-7));
        } else {
          assertThat(value).as("%s", output).isEqualTo(expected.get(row).get(column));
        }
      }
    }
    budget.reserveBytes(MEMORY_BYTES);
  }

  private static List<List<Object>> sortByKey(List<Batch> batches) {
    return TestRows.listRows(batches).stream()
        .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
        .toList();
  }

  private static Vector generateValues(DataType type, int rowCount, Random random) {
    VectorBuilder values = new VectorBuilder(type, rowCount);
    for (int row = 0; row < rowCount; row++) {
      long number = random.nextInt(-30, 70);
      if (number % 10 == 0) {
        values.appendNull();
      } else {
        values.appendValue(
            switch (type.kind()) {
              case BOOLEAN -> number & 1;
              case DOUBLE -> number / 4.0;
              case NUMERIC -> BigDecimal.valueOf(number, 2);
              case TEXT -> Long.toString(number, 16);
              default -> number;
            });
      }
    }
    return values.build();
  }
}
