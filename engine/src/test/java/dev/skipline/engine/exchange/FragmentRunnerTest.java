package dev.skipline.engine.exchange;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillSpace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FragmentRunnerTest {
  private static final int GROUP_COUNT = 400_000;
  private static final int SOURCE_COUNT = 3;

  /** Under the lower limit, the groups of a run outgrow its table and move to sub-buckets. */
  @ParameterizedTest
  @ValueSource(longs = {24 << 20, 1 << 30})
  void mergesLargeRunsWholeOrInSubBuckets(long limitBytes) {
    ColumnReference key = new ColumnReference(0, DataType.BIGINT);
    GroupMerge merge =
        new GroupMerge(
            new ScanOutput.Groups(List.of(key), List.of(createAggregate("count"))),
            GroupSelection.ALL,
            0);
    long[] keys = LongStream.range(0, GROUP_COUNT).toArray();
    Batch partial = new Batch(GROUP_COUNT, List.of(LongVector.of(keys), LongVector.of(keys)));
    var input = Fragment.createInput(0, List.of(key, new ColumnReference(1, DataType.BIGINT)));
    Fragment fragment =
        new Fragment(input, input, new Partitioning.Single(), List.of(List.<Expression>of(key)));
    MemoryBudget budget = new MemoryBudget("task", limitBytes, null);
    try (TaskOutput source = createOutput();
        TaskOutput result = createOutput()) {
      for (int index = 0; index < SOURCE_COUNT; index++) {
        merge.packPartial(partial).forEach(source::addPacked);
      }
      source.seal();
      new FragmentRunner(
              fragment, new OperatorContext(budget, new Cancellation(), SpillSpace.NONE, Map.of()))
          .runOnBuckets(
              List.of(new FragmentRunner.Input(source.openReader(1 << 16), merge)),
              new FragmentRunner.Runs(new int[] {0, 16, 256, Partitioning.BUCKET_COUNT}, 4),
              result);
      result.seal();
      assertThat(
              Arrays.mismatch(
                  readCounts(result),
                  Arrays.stream(keys).map(count -> SOURCE_COUNT * count).toArray()))
          .isEqualTo(-1);
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  /** Sub-buckets would hold the 16 MB of the group's set a second time. */
  @Test
  void mergesASoleLargeGroupWithoutSubBuckets() {
    ColumnReference key = new ColumnReference(0, DataType.BIGINT);
    ColumnReference value = new ColumnReference(1, DataType.BIGINT);
    ScanOutput.Groups groups =
        new ScanOutput.Groups(List.of(key), List.of(createDistinct("count", value)));
    GroupMerge merge = new GroupMerge(groups, GroupSelection.ALL, 0);
    var input = Fragment.createInput(0, List.of(key, value));
    Fragment fragment =
        new Fragment(input, input, new Partitioning.Single(), List.of(List.<Expression>of(key)));
    MemoryBudget budget = new MemoryBudget("task", 24 << 20, null);
    Random random = new Random(1);
    try (TaskOutput source = createOutput();
        TaskOutput result = createOutput()) {
      for (int index = 0; index < 20; index++) {
        List<Vector> columns =
            List.of(
                LongVector.of(new long[100_000]), LongVector.of(random.longs(100_000).toArray()));
        try (Aggregator table = new Aggregator(groups, TestRows.createBudget())) {
          table.addInput(columns::get, 100_000);
          merge.packPartials(table.buildPartialBatches()).forEach(source::addPacked);
        }
      }
      source.seal();
      new FragmentRunner(
              fragment, new OperatorContext(budget, new Cancellation(), SpillSpace.NONE, Map.of()))
          .runOnBuckets(
              List.of(new FragmentRunner.Input(source.openReader(1 << 16), merge)),
              new FragmentRunner.Runs(new int[] {0, Partitioning.BUCKET_COUNT}, 4),
              result);
      result.seal();
      assertThat(readCounts(result)[0]).isEqualTo(2_000_000);
    }
  }

  private static TaskOutput createOutput() {
    return new TaskOutput(new OutputSpace(SpillSpace.NONE, 0), TestRows.createBudget(), 0);
  }

  /** Returns the last count of each key. */
  private static long[] readCounts(TaskOutput result) {
    long[] counts = new long[GROUP_COUNT];
    BatchCursor rows =
        result
            .openReader(1 << 16)
            .openRows(List.of(DataType.BIGINT, DataType.BIGINT), 0, Partitioning.BUCKET_COUNT);
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        counts[(int) ((LongVector) batch.getColumn(0)).values()[row]] =
            ((LongVector) batch.getColumn(1)).values()[row];
      }
    }
    return counts;
  }
}
