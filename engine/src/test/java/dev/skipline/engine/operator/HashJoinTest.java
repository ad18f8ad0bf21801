package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.engine.vector.Vectors;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares joins of skewed random rows with nested loops, in memory and at several spill sizes. */
class HashJoinTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int CASE_COUNT = 25 * Integer.getInteger("differential.scale", 1);
  private static final List<ColumnReference> LEFT = createColumns(0);
  private static final List<ColumnReference> RIGHT = createColumns(3);

  @TempDir Path directory;

  private static List<ColumnReference> createColumns(int firstId) {
    return IntStream.range(firstId, firstId + 3)
        .mapToObj(id -> new ColumnReference(id, DataType.BIGINT))
        .toList();
  }

  /** The condition {@code left[leftIndex] operator right[rightIndex]}. */
  private record Comparison(int leftIndex, String operator, int rightIndex) {
    Expression toExpression() {
      return new Expression.Call(
          operator, List.of(LEFT.get(leftIndex), RIGHT.get(rightIndex)), DataType.BOOLEAN);
    }

    boolean isTrue(List<Object> left, List<Object> right) {
      return left.get(leftIndex) instanceof Long first
          && right.get(rightIndex) instanceof Long second
          && (operator.equals("<>")
              ? !first.equals(second)
              : operator.contains(first < second ? "<" : first > second ? ">" : "="));
    }
  }

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void returnsTheRowsOfNestedLoops(JoinKind kind) {
    long spilledBytes = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      Random random = new Random(SEED * 1_000_003 + index * 31L + kind.name().hashCode());
      // The steps give keys that index an array, pack into 32 or 64 bits, or do not pack.
      long keyStep = List.of(1L, 1000L, 1L << 40, 1L << 56).get(random.nextInt(4));
      List<List<Object>> left = generateRows(random, keyStep);
      List<List<Object>> right = generateRows(random, keyStep);
      int keyCount = List.of(0, 1, 1, 1, 2).get(random.nextInt(5));
      List<Comparison> conditions = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        conditions.add(
            new Comparison(
                1 + random.nextInt(2),
                List.of("<", "<=", ">", ">=", "<>").get(random.nextInt(5)),
                1 + random.nextInt(2)));
      }
      Plan join =
          new Plan.HashJoin(
              kind,
              new Plan.Source(0, "left", LEFT),
              new Plan.Source(1, "right", RIGHT),
              List.copyOf(LEFT.subList(0, keyCount)),
              List.copyOf(RIGHT.subList(0, keyCount)),
              conditions.stream().map(Comparison::toExpression).toList());
      IntStream.range(0, keyCount).forEach(key -> conditions.add(new Comparison(key, "=", key)));
      Multiset<List<Object>> expected = joinWithNestedLoops(kind, left, right, conditions);
      for (long maxOperatorBytes : new long[] {Long.MAX_VALUE, 4000, 300}) {
        SpillSpace space = new SpillSpace(directory, 1L << 30, maxOperatorBytes);
        assertThat(executeJoin(join, List.of(left, right), space))
            .as("case %d, %s, %d bytes", index, conditions, maxOperatorBytes)
            .isEqualTo(expected);
        assertThat(space.getUsedBytes()).isZero();
        spilledBytes += space.getWrittenBytes();
      }
    }
    assertThat(spilledBytes).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void exceededQuotaFailsAndFreesEverything() {
    List<List<Object>> rows =
        LongStream.range(0, 5000).<List<Object>>mapToObj(key -> List.of(key, key, key)).toList();
    Plan join =
        new Plan.HashJoin(
            JoinKind.INNER,
            new Plan.Source(0, "left", LEFT),
            new Plan.Source(1, "right", RIGHT),
            List.of(LEFT.getFirst()),
            List.of(RIGHT.getFirst()),
            List.of());
    SpillSpace space = new SpillSpace(directory, 10_000, 4000);
    assertThatThrownBy(() -> executeJoin(join, List.of(rows, rows), space))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.DISK_FULL));
    assertThat(space.getUsedBytes()).isZero();
  }

  /** One key and NULL are frequent. */
  private static List<List<Object>> generateRows(Random random, long keyStep) {
    int keyRange = 1 + random.nextInt(200);
    double hotShare = random.nextDouble();
    Supplier<Object> value =
        () -> random.nextInt(12) == 0 ? null : (Object) (long) random.nextInt(30);
    return Stream.<List<Object>>generate(() ->
            Arrays.asList(
                random.nextDouble() < hotShare
                    ? (random.nextInt(4) == 0 ? null : (Object) 7L)
                    : (Object) (keyStep * (random.nextInt(keyRange) - 100)),
                value.get(),
                value.get()))
        .limit(random.nextInt(8) == 0 ? 0 : random.nextInt(250))
        .toList();
  }

  private static Multiset<List<Object>> joinWithNestedLoops(
      JoinKind kind,
      List<List<Object>> left,
      List<List<Object>> right,
      List<Comparison> conditions) {
    Multiset<List<Object>> rows = HashMultiset.create();
    BitSet leftMatches = new BitSet();
    BitSet rightMatches = new BitSet();
    for (int leftRow = 0; leftRow < left.size(); leftRow++) {
      for (int rightRow = 0; rightRow < right.size(); rightRow++) {
        List<Object> first = left.get(leftRow);
        List<Object> second = right.get(rightRow);
        if (conditions.stream().allMatch(condition -> condition.isTrue(first, second))) {
          leftMatches.set(leftRow);
          rightMatches.set(rightRow);
          rows.add(
              concatenate(first, second),
              kind.returnsLeftColumns() && kind.returnsRightColumns() ? 1 : 0);
        }
      }
    }
    List<Object> nulls = Collections.nCopies(3, null);
    for (int row = 0; row < left.size(); row++) {
      rows.add(
          kind.combineColumns(left.get(row), nulls),
          (leftMatches.get(row) ? kind == JoinKind.SEMI : kind.preservesLeft()) ? 1 : 0);
    }
    for (int row = 0; row < right.size(); row++) {
      rows.add(
          kind.combineColumns(nulls, right.get(row)),
          (rightMatches.get(row) ? kind == JoinKind.RIGHT_SEMI : kind.preservesRight()) ? 1 : 0);
    }
    return rows;
  }

  /** Runs the plan as a storage node would receive it. */
  private static Multiset<List<Object>> executeJoin(
      Plan join, List<List<List<Object>>> inputs, SpillSpace space) {
    MemoryBudget memory = new MemoryBudget("test", 1L << 30, null);
    PlanExecutor executor =
        new PlanExecutor(
            new OperatorContext(memory, new Cancellation(), space, Map.of()),
            leaf ->
                BatchCursor.of(
                    Lists.partition(inputs.get(((Plan.Source) leaf).id()), 20).stream()
                        .map(rows -> RowCollector.buildBatch(Vectors.getTypes(LEFT), rows))
                        .toList()));
    Multiset<List<Object>> rows = HashMultiset.create();
    try {
      RowCollector.consumeBatches(
          executor.openCursor(RecordCodec.decode(Plan.class, RecordCodec.encode(Plan.class, join))),
          batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
              int index = row;
              rows.add(batch.columns().stream().map(column -> column.getValue(index)).toList());
            }
          });
    } finally {
      assertThat(memory.getReservedBytes()).isZero();
    }
    return rows;
  }
}
