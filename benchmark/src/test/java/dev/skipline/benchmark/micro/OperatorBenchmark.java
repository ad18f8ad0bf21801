package dev.skipline.benchmark.micro;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.collect.GroupValues;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The engine's operators on decoded random keys, in nanoseconds per row. */
@OperationsPerInvocation(OperatorBenchmark.ROW_COUNT)
public class OperatorBenchmark extends Microbenchmark {
  static final int ROW_COUNT = 1 << 18;

  @Param({"BIGINT", "TEXT"})
  public TypeKind keyKind;

  @Param({"1000", "200000"})
  public int keyCount;

  private final MemoryBudget budget = new MemoryBudget("benchmark", Long.MAX_VALUE, null);
  private final int[] groupIds = new int[ROW_COUNT];
  private Batch keys;

  @Setup
  public void generateKeys() {
    List<Object> values =
        new SplittableRandom(1)
            .longs(ROW_COUNT, 0, keyCount)
            .map(key -> key * 1_000_003_019L)
            .<Object>mapToObj(key -> keyKind == TypeKind.TEXT ? Long.toString(key) : key)
            .toList();
    keys = new Batch(ROW_COUNT, List.of(VectorBuilder.buildVector(DataType.of(keyKind), values)));
  }

  @Benchmark
  public int assignGroups() {
    try (GroupTable table = new GroupTable(List.of(DataType.of(keyKind)), budget)) {
      table.addKeys(keys, groupIds);
      return table.getGroupCount();
    }
  }

  @Benchmark
  public long countDistinct() {
    try (MemoryReservation memory = new MemoryReservation(budget)) {
      GroupValues sets = GroupValues.create(keyKind == TypeKind.TEXT, true, memory);
      sets.ensureCapacity(1);
      sets.addValues(groupIds, keys.getColumn(0));
      return sets.countValues(0);
    }
  }

  @Benchmark
  public Batch packRows() {
    return RowPacker.packBatch(keys, 1);
  }

  @Benchmark
  public int[] sortRows() {
    return RowSorter.sortRows(keys, List.of(new SortKey(0, false, false)));
  }
}
