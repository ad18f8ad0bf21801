package dev.skipline.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Evaluates the expressions that replace a join on inputs too large for lists of keys. */
class ScanJoinTest {
  private static final int ROW_COUNT = JoinPolicy.MAX_TABLE_ROWS + 1000;
  private static final long FIRST_KEY = -77;
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final ColumnReference PROBE_KEY = new ColumnReference(1, DataType.BIGINT);
  private static final ColumnReference KEY = new ColumnReference(2, DataType.BIGINT);
  private static final ColumnReference VALUE = new ColumnReference(3, DataType.INTEGER);

  /** The keys descend, and are {@code step} apart. */
  private static Plan.HashJoin createJoin(int step, int valueCount) {
    long[] keys = new long[ROW_COUNT];
    Arrays.setAll(keys, row -> FIRST_KEY + (ROW_COUNT - 1L - row) * step);
    long[] values = Arrays.stream(keys).map(key -> Math.floorMod(key, valueCount)).toArray();
    Plan rows =
        new Plan.Rows(
            0,
            new Batch(ROW_COUNT, List.of(LongVector.of(keys), LongVector.of(values))),
            List.of(KEY, VALUE));
    return new Plan.HashJoin(
        JoinKind.LEFT,
        new Plan.Scan("fact", 0, List.of(PROBE_KEY)),
        rows,
        List.of(PROBE_KEY),
        List.of(KEY),
        List.of());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "3, 14", "2, 255", "1, 5000"})
  void largeDenseInputBecomesCodeArrays(int step, int valueCount) {
    Plan.HashJoin join = createJoin(step, valueCount);
    assertThat(ScanJoin.isApplicable(join)).isTrue();
    var project =
        (Plan.Project)
            ScanJoin.rewriteJoin(
                join, PlanExpressions.collectColumnIds(List.of(KEY, VALUE)), FACTORY);
    long lastKey = FIRST_KEY + (ROW_COUNT - 1L) * step;
    long[] probes =
        Stream.of(
                LongStream.range(FIRST_KEY - 70, FIRST_KEY + 700),
                LongStream.range(lastKey - 700, lastKey + 70),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 32, FIRST_KEY))
            .flatMapToLong(keys -> keys)
            .toArray();
    boolean[] nulls = new boolean[probes.length];
    nulls[probes.length - 1] = true;
    Vector input = new LongVector(probes.length, probes, nulls);
    List<Vector> results =
        project.expressions().stream()
            .map(expression -> ExpressionEvaluator.evaluate(expression, _ -> input, probes.length))
            .toList();
    for (int row = 0; row < probes.length; row++) {
      long key = probes[row];
      boolean matches =
          !nulls[row] && key >= FIRST_KEY && key <= lastKey && (key - FIRST_KEY) % step == 0;
      assertThat(results.get(1).getValue(row)).as("key %d", key).isEqualTo(matches ? key : null);
      assertThat(results.get(2).getValue(row))
          .as("value of %d", key)
          .isEqualTo(matches ? (Long) (long) Math.floorMod(key, valueCount) : null);
    }
  }

  @Test
  void largeInputWithSparseKeysOrManyValuesStaysAJoin() {
    assertThat(ScanJoin.isApplicable(createJoin(1000, 3))).isFalse();
    assertThat(ScanJoin.isApplicable(createJoin(1, 100_000))).isFalse();
  }
}
