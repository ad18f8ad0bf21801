package dev.skipline.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowUnpacker;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.spill.SpillSpace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes random rows of every representation with each partitioning, and reads them back. */
class TaskOutputTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT, DataType.NUMERIC);
  private static final int SEED_COUNT = 12;

  @TempDir Path directory;

  private final MemoryBudget memory = TestRows.createBudget();

  /** Random rows, in an output that is in memory, spilled, or partly both. */
  private final class Fixture implements AutoCloseable {
    final Random random;
    final List<DataType> types;
    final List<ColumnReference> columns = new ArrayList<>();
    final List<Batch> batches = new ArrayList<>();
    final SpillSpace spillSpace;
    final TaskOutput output;

    Fixture(int seed) {
      random = new Random(seed);
      // A small quota ends the spilling in the middle of the buckets.
      spillSpace = new SpillSpace(directory, seed % 2 == 0 ? 1 << 30 : 30_000);
      types =
          Stream.generate(() -> TestRows.pickElement(random, TYPES)).limit(1 + seed % 3).toList();
      types.forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
      for (int index = 0; index < 6; index++) {
        batches.add(TestRows.generateBatch(random, types, random.nextInt(3000)));
      }
      output =
          new TaskOutput(
              new OutputSpace(spillSpace, Long.MAX_VALUE),
              memory,
              List.of(0L, 60_000L, Long.MAX_VALUE).get(seed / 3 % 3));
    }

    void writeRows(Partitioning partitioning) {
      var context = new OperatorContext(memory, new Cancellation(), spillSpace, Map.of());
      for (Batch batch : batches) {
        try (OutputWriter writer = new OutputWriter(output, columns, partitioning, context)) {
          writer.writeAll(BatchCursor.of(List.of(batch)));
        }
      }
      output.seal();
    }

    List<List<Object>> readRows(PageRange range) {
      List<Batch> read = new ArrayList<>();
      for (PageRange remaining = range; !remaining.isEmpty(); ) {
        TaskOutput.Page page = output.readPage(remaining, 1 + random.nextInt(5000));
        read.add(RowUnpacker.unpackBatch(types, page.cells()));
        remaining = page.next();
      }
      return TestRows.listRows(read);
    }

    List<List<Object>> readBucket(int bucket) {
      return readRows(PageRange.ofBuckets(bucket, bucket + 1));
    }

    void assertHasAllRows(List<List<Object>> rows) {
      assertThat(HashMultiset.create(rows).equals(HashMultiset.create(TestRows.listRows(batches))))
          .as("rows of %s", types)
          .isTrue();
    }

    @Override
    public void close() {
      output.close();
      assertThat(memory.getReservedBytes()).isZero();
      assertThat(spillSpace.getUsedBytes()).isZero();
    }
  }

  @Test
  void singleBucketKeepsRowOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (Fixture fixture = new Fixture(seed)) {
        fixture.writeRows(new Partitioning.Single());
        assertThat(fixture.readBucket(0)).isEqualTo(TestRows.listRows(fixture.batches));
      }
    }
  }

  @Test
  void outputsWithoutDiskSpaceTakeOnlyTheirShareOfMemory() {
    try (Fixture fixture = new Fixture(0);
        TaskOutput output =
            new TaskOutput(new OutputSpace(new SpillSpace(directory, 1), 0), memory, 0)) {
      var context = new OperatorContext(memory, new Cancellation(), SpillSpace.NONE, Map.of());
      assertThatThrownBy(
              () -> {
                for (Batch batch : fixture.batches) {
                  try (var writer =
                      new OutputWriter(
                          output, fixture.columns, new Partitioning.Single(), context)) {
                    writer.writeAll(BatchCursor.of(List.of(batch)));
                  }
                }
              })
          .hasMessageContaining("spill quota");
    }
  }

  @Test
  void slicesTogetherHaveEachRowOnce() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (Fixture fixture = new Fixture(seed)) {
        fixture.writeRows(new Partitioning.RoundRobin());
        List<List<Object>> rows = new ArrayList<>();
        for (int slice = 0; slice < 4; slice++) {
          rows.addAll(
              fixture.readRows(
                  new PageRange(0, 0, Partitioning.BUCKET_COUNT, slice, 4).rotateSlice(seed)));
        }
        fixture.assertHasAllRows(rows);
      }
    }
  }

  @Test
  void equalKeysShareABucket() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (Fixture fixture = new Fixture(seed)) {
        fixture.writeRows(
            new Partitioning.Hash(
                List.of(fixture.columns.getFirst()), Partitioning.NullKeys.GROUP));
        Map<Object, Integer> bucketsByKey = new TreeMap<>(TestRows.VALUE_ORDER);
        for (int bucket = 0; bucket < Partitioning.BUCKET_COUNT; bucket++) {
          for (List<Object> row : fixture.readBucket(bucket)) {
            assertThat(bucketsByKey.merge(row.getFirst(), bucket, (first, _) -> first))
                .isEqualTo(bucket);
          }
        }
        fixture.assertHasAllRows(fixture.readRows(PageRange.ALL));
      }
    }
  }

  @Test
  void rangesAscendWithTheirBuckets() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (Fixture fixture = new Fixture(seed)) {
        List<SortKey> order = TestRows.generateOrder(fixture.random, fixture.types.size());
        Batch sample = TestRows.generateBatch(fixture.random, fixture.types, 100);
        fixture.writeRows(
            new Partitioning.Range(
                order, sample.selectRows(RowSorter.sortRows(sample, order), 100)));
        Comparator<List<Object>> comparator = TestRows.createComparator(order);
        List<List<Object>> rows = new ArrayList<>();
        for (int bucket = 0; bucket < Partitioning.BUCKET_COUNT; bucket++) {
          rows.addAll(fixture.readBucket(bucket).stream().sorted(comparator).toList());
        }
        assertThat(rows).isSortedAccordingTo(comparator);
        fixture.assertHasAllRows(rows);
      }
    }
  }

  @Test
  void nullKeysAreDroppedOrSpread() {
    boolean[] nulls = new boolean[5000];
    Arrays.fill(nulls, 100, nulls.length, true);
    long[] values = LongStream.range(0, nulls.length).toArray();
    Batch batch =
        new Batch(
            nulls.length,
            List.of(new LongVector(nulls.length, values, nulls), LongVector.of(values)));
    List<ColumnReference> columns =
        List.of(new ColumnReference(0, DataType.BIGINT), new ColumnReference(1, DataType.BIGINT));
    Function<Partitioning.NullKeys, IntSummaryStatistics> summarizeBuckets =
        nullKeys ->
            PackedRows.listAll(
                    new RowPartitioner(
                            new Partitioning.Hash(List.of(columns.getFirst()), nullKeys),
                            columns,
                            new OperatorContext(
                                memory, new Cancellation(), SpillSpace.NONE, Map.of()))
                        .packRows(batch))
                .stream()
                .mapToInt(PackedRows::getRowCount)
                .summaryStatistics();
    assertThat(summarizeBuckets.apply(Partitioning.NullKeys.GROUP).getMax())
        .isGreaterThanOrEqualTo(4900);
    assertThat(summarizeBuckets.apply(Partitioning.NullKeys.DROP).getSum()).isEqualTo(100);
    assertThat(summarizeBuckets.apply(Partitioning.NullKeys.SPREAD).getSum()).isEqualTo(5000);
    assertThat(summarizeBuckets.apply(Partitioning.NullKeys.SPREAD).getMax()).isLessThan(50);
  }
}
