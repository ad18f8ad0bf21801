package dev.skipline.engine.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SorterTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.NUMERIC);

  @Test
  void matchesStableComparisonSort() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<DataType> types =
          Stream.generate(() -> TestRows.pickElement(random, TYPES)).limit(4).toList();
      List<SortKey> order = TestRows.generateOrder(random, random.nextInt(1, 4));
      long limit = random.nextBoolean() ? ScanOutput.NO_LIMIT : random.nextInt(60);
      List<Batch> batches =
          Stream.generate(() -> TestRows.generateBatch(random, types, random.nextInt(400)))
              .limit(3)
              .toList();
      try (Sorter sorter = new Sorter(types, order, limit, TestRows.createBudget())) {
        batches.forEach(sorter::addBatch);
        assertThat(TestRows.listRows(sorter.buildBatches()))
            .as("seed %d", seed)
            .isEqualTo(
                TestRows.listRows(batches).stream()
                    .sorted(TestRows.createComparator(order))
                    .limit(limit)
                    .toList());
      }
    }
  }

  /** Skewed keys leave empty, small and repeatedly divided partitions. */
  @Test
  void partitionedSortIsStable() {
    Random random = new Random(1);
    List<SortKey> order = List.of(new SortKey(0, false, false), new SortKey(1, true, false));
    for (int bitCount : List.of(3, 6, 23, 64)) {
      int rowCount = 200_000;
      long[] skewed =
          random.longs(rowCount).map(bits -> bits >>> -bitCount >>> random.nextInt(12)).toArray();
      Batch batch =
          new Batch(
              rowCount,
              List.of(
                  LongVector.of(skewed), LongVector.of(random.longs(rowCount, 0, 3).toArray())));
      int[] expected = Vectors.createSequence(0, rowCount);
      IntArrays.mergeSort(
          expected, (left, right) -> RowComparator.compareRows(batch, left, batch, right, order));
      assertThat(RowSorter.sortRows(batch, order)).as("%d bits", bitCount).isEqualTo(expected);
    }
  }

  @Test
  void sortsStringsThatDifferInFewBits() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      String alphabet = TestRows.pickElement(random, List.of("0123456789", "\0\1", "ab", "09afé"));
      String prefix = "+".repeat(random.nextInt(random.nextBoolean() ? 3 : 40));
      int minLength = random.nextInt(20);
      int maxLength = minLength + (random.nextBoolean() ? 0 : random.nextInt(20));
      List<Object> strings = new ArrayList<>();
      for (int count = 0; count < 200; count++) {
        StringBuilder string = new StringBuilder(prefix);
        random
            .ints(random.nextInt(minLength, maxLength + 1), 0, alphabet.length())
            // Most strings share their first characters.
            .forEach(index ->
                string.append(
                    alphabet.charAt(string.length() < 15 && random.nextInt(9) > 0 ? 0 : index)));
        strings.add(string.toString());
      }
      Batch batch =
          new Batch(strings.size(), List.of(VectorBuilder.buildVector(DataType.TEXT, strings)));
      int[] order = RowSorter.sortRows(batch, List.of(new SortKey(0, false, false)));
      assertThat(Arrays.stream(order).mapToObj(strings::get).toList())
          .as("seed %d", seed)
          .isEqualTo(strings.stream().sorted(TestRows.VALUE_ORDER).toList());
    }
  }

  @Test
  void memoryIsBoundedByLimit() {
    MemoryBudget budget = new MemoryBudget("query", 1 << 20, null);
    LongConsumer sortRows =
        limit -> {
          try (Sorter sorter =
              new Sorter(
                  List.of(DataType.BIGINT), List.of(new SortKey(0, true, true)), limit, budget)) {
            for (long from = 0; from < 500_000; from += 1000) {
              sorter.addBatch(
                  new Batch(
                      1000, List.of(LongVector.of(LongStream.range(from, from + 1000).toArray()))));
            }
            assertThat(sorter.buildBatches().getFirst().getColumn(0).getValue(0))
                .isEqualTo(499_999L);
          }
        };
    assertThatThrownBy(() -> sortRows.accept(ScanOutput.NO_LIMIT))
        .hasMessageContaining("memory limit");
    sortRows.accept(10);
  }
}
