package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.RunBuckets;
import dev.skipline.engine.plan.ScanOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that the bucket of each group has a bound of at least its weight. */
class RunBoundsTest extends ScanFixture {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int MAX_VALUE = 299;
  private static final int BUCKET_COUNT = 2048;
  private static final Expression WEIGHT = COLUMNS.get(1);

  @Test
  void boundsCoverEveryGroup() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      clearSegments();
      addSegment(IntStream.range(0, 8).mapToObj(_ -> generateChunk(random)).toList());
      List<Expression> keys = new ArrayList<>(List.of(NUMBER));
      boolean isSeries = seed % 4 > 0;
      if (isSeries) {
        keys.add(seed % 4 == 1 ? TIME : createCall("date_trunc", "hour", TIME));
      }
      List.of(COLUMNS.get(2), COLUMNS.get(3), createCall("%", WEIGHT, 2)).stream()
          .filter(_ -> random.nextInt(3) == 0)
          .forEach(keys::add);
      checkBounds(
          createCall(">", WEIGHT, random.nextBoolean() ? -100 : 4),
          new ScanOutput.GroupBounds(
              keys,
              random.nextInt(3) == 0 ? WEIGHT : new Expression.Constant(1L, DataType.BIGINT),
              false,
              BUCKET_COUNT,
              new RunBuckets(
                  0, 0, MAX_VALUE, random.nextInt(3), isSeries ? 1 : null, HOUR_MICROS, 0.001)));
    }
  }

  private void checkBounds(Expression predicate, ScanOutput.GroupBounds output) {
    BucketBounds bounds = new BucketBounds(BUCKET_COUNT);
    scanRepeatedly(predicate, output, true, 1).partials().getFirst().forEach(bounds::addSerialized);
    Map<List<Object>, Long> weightsByGroup = new HashMap<>();
    for (Batch chunk : chunks) {
      Batch rows = filterRows(chunk, predicate);
      List<Vector> keys = output.keys().stream().map(key -> evaluateRows(key, rows)).toList();
      Vector weights = evaluateRows(output.weight(), rows);
      for (int row = 0; row < rows.rowCount(); row++) {
        List<Object> group = new ArrayList<>();
        for (Vector key : keys) {
          // The sum turns -0 into 0.
          group.add(
              key.getValue(row) instanceof Double number
                  ? (Object) (number + 0.0)
                  : key.getValue(row));
        }
        weightsByGroup.merge(group, (Long) weights.getValue(row), Long::sum);
      }
    }
    RunBuckets runs = output.runs();
    Map<Long, Set<Integer>> bucketsByWeight = new HashMap<>();
    weightsByGroup.forEach((group, weight) -> {
      if (weight > 0 && group.getFirst() instanceof Long value && value <= MAX_VALUE) {
        long period =
            runs.timeKeyIndex() != null && group.get(1) instanceof Long time
                ? time / HOUR_MICROS
                : 0;
        int bucket =
            Math.floorMod(period, BUCKET_COUNT / runs.countRanges()) * runs.countRanges()
                + runs.findRange(value);
        assertThat(
                bucketsByWeight
                    .computeIfAbsent(weight, _ -> selectBuckets(bounds, weight))
                    .contains(bucket))
            .as("group %s of weight %d in %s", group, weight, output)
            .isTrue();
      }
    });
    assertThat(bucketsByWeight).isNotEmpty();
  }

  private static Vector evaluateRows(Expression expression, Batch rows) {
    return ExpressionEvaluator.evaluate(expression, rows::getColumn, rows.rowCount());
  }

  private static Set<Integer> selectBuckets(BucketBounds bounds, long minWeight) {
    Set<Integer> buckets = new HashSet<>();
    LongVector gaps = bounds.selectAtLeast((double) minWeight, 1);
    for (int index = 0, bucket = 0; gaps != null && index < gaps.size(); index++) {
      bucket += (int) gaps.values()[index];
      buckets.add(bucket);
    }
    return buckets;
  }

  /** A chunk has one or two hours, and is sorted or not. A small one has only short runs. */
  private static Batch generateChunk(Random random) {
    int rowCount = random.nextBoolean() ? 9000 : 40;
    long[] values = new long[rowCount];
    Arrays.setAll(values, _ -> (long) Math.pow(MAX_VALUE + 20, random.nextDouble()));
    if (random.nextInt(4) > 0) {
      Arrays.sort(values);
    }
    long lastValue = random.nextInt(4) == 0 ? 1L << 50 : 7;
    int firstHour = 1000 + random.nextInt(8);
    int hourCount = 1 + random.nextInt(2);
    boolean hasNulls = random.nextInt(6) == 0;
    List<IntFunction<Object>> columns =
        List.of(
            row ->
                hasNulls && row % 500 == 3
                    ? null
                    : (Object) (row == rowCount - 1 ? lastValue : values[row]),
            _ -> random.nextLong(-2, 8),
            _ -> random.nextBoolean() ? 0.0 : -0.0,
            _ -> "s" + random.nextInt(3),
            row ->
                hasNulls && row % 3 == 0
                    ? null
                    : (Object) ((firstHour + random.nextInt(hourCount)) * HOUR_MICROS + row % 2));
    return new Batch(
        rowCount,
        IntStream.range(0, columns.size())
            .mapToObj(column ->
                VectorBuilder.buildVector(
                    TYPES.get(column),
                    IntStream.range(0, rowCount).mapToObj(columns.get(column)).toList()))
            .toList());
  }
}
