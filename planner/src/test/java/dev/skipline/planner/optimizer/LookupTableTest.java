package dev.skipline.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.LookupTable;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.operator.LookupTableBuilder;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Evaluates the expressions that replace a join on inputs too large for lists of keys. */
class LookupTableTest {
  private static final int ROW_COUNT = 200_000;
  private static final int BATCH_ROWS = 10_000;
  private static final long MAX_BYTES = 16 << 20;
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final ColumnReference PROBE_KEY = new ColumnReference(1, DataType.BIGINT);
  private static final ColumnReference KEY = new ColumnReference(2, DataType.BIGINT);
  private static final ColumnReference VALUE = new ColumnReference(3, DataType.INTEGER);

  private final MemoryBudget memory = new MemoryBudget("statement", Long.MAX_VALUE, null);

  private static long[] createKeys(long firstKey, int step) {
    return LongStream.range(0, ROW_COUNT).map(row -> firstKey + row * step).toArray();
  }

  /** The batches arrive in the order of {@code seed}. */
  private @Nullable LookupTable buildTable(long[] keys, int valueCount, int seed) {
    long[] values = Arrays.stream(keys).map(key -> Math.floorMod(key, valueCount)).toArray();
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < keys.length; from += BATCH_ROWS) {
      batches.add(
          new Batch(
              BATCH_ROWS,
              List.of(
                  LongVector.of(values).sliceRows(from, BATCH_ROWS),
                  LongVector.of(keys).sliceRows(from, BATCH_ROWS))));
    }
    Collections.shuffle(batches, new Random(seed));
    return LookupTableBuilder.tryBuildTable(
        BatchCursor.of(batches), List.of(VALUE.type(), KEY.type()), 1, MAX_BYTES, memory);
  }

  private static Plan rewriteJoin(LookupTable table, JoinKind kind) {
    var join =
        new Plan.Join(
            kind,
            new Plan.Scan("fact", 0, List.of(PROBE_KEY)),
            new Plan.Scan("dimension", 1, List.of(VALUE, KEY)),
            List.of(FACTORY.createCall("=", PROBE_KEY, KEY)));
    return new LookupJoin(table).rewriteJoin(join, List.of(VALUE, KEY), FACTORY);
  }

  private static Vector evaluateFilter(Plan selection, Vector keys) {
    return ExpressionEvaluator.evaluate(
        Expressions.combineConjuncts(((Plan.Selection) selection).conjuncts()),
        _ -> keys,
        keys.size());
  }

  @ParameterizedTest
  @CsvSource({
    "-77, 1, 1",
    "-77, 1, 3",
    "65535, 3, 14",
    "-9223372036854775800, 2, 255",
    "9223372036854575808, 1, 5000",
    "0, 1, 65535"
  })
  void findsTheValueOfEachKey(long firstKey, int step, int valueCount) {
    LookupTable table = buildTable(createKeys(firstKey, step), valueCount, 1);
    assertThat(memory.getReservedBytes()).isEqualTo(table.estimateBytes());
    assertThat(LookupTable.fromRow(buildTable(createKeys(firstKey, step), valueCount, 2).toRow()))
        .isEqualTo(table);

    var project = (Plan.Project) rewriteJoin(table, JoinKind.LEFT);
    long lastKey = firstKey + (ROW_COUNT - 1L) * step;
    long[] probes =
        Stream.of(
                LongStream.range(-70, (long) ROW_COUNT * step + 70)
                    .map(offset -> firstKey + offset),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 32, firstKey))
            .flatMapToLong(keys -> keys)
            .toArray();
    boolean[] nulls = new boolean[probes.length];
    nulls[probes.length - 1] = true;
    Vector input = new LongVector(probes.length, probes, nulls);
    List<Vector> results =
        project.expressions().stream()
            .map(expression -> ExpressionEvaluator.evaluate(expression, _ -> input, probes.length))
            .toList();
    Vector semiMatches = evaluateFilter(rewriteJoin(table, JoinKind.SEMI), input);
    Vector antiMatches = evaluateFilter(rewriteJoin(table, JoinKind.ANTI), input);
    for (int row = 0; row < probes.length; row++) {
      long key = probes[row];
      boolean matches =
          !nulls[row] && key >= firstKey && key <= lastKey && (key - firstKey) % step == 0;
      assertThat(results.get(1).getValue(row))
          .as("value of %d", key)
          .isEqualTo(matches ? (Long) (long) Math.floorMod(key, valueCount) : null);
      assertThat(results.get(2).getValue(row)).as("key %d", key).isEqualTo(matches ? key : null);
      assertThat(Long.valueOf(1).equals(semiMatches.getValue(row))).isEqualTo(matches);
      assertThat(Long.valueOf(1).equals(antiMatches.getValue(row))).isEqualTo(!matches);
    }
  }

  @Test
  void refusesSparseKeysRepeatedKeysAndManyValues() {
    assertThat(buildTable(createKeys(0, 1000), 3, 1)).isNull();
    assertThat(buildTable(createKeys(0, 1), 65_536, 1)).isNull();
    long[] keys = createKeys(0, 1);
    keys[0] = Long.MIN_VALUE;
    assertThat(buildTable(keys, 3, 1)).isNull();
    keys[0] = keys[ROW_COUNT - 1];
    assertThat(buildTable(keys, 3, 1)).isNull();
    assertThat(memory.getReservedBytes()).isZero();
  }
}
