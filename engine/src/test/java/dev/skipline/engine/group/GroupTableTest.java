package dev.skipline.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.vector.Vectors;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.TEXT);

  @Test
  void assignsIdsInFirstSeenOrder() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<DataType> types =
          Stream.generate(() -> TestRows.pickElement(random, TYPES)).limit(seed % 5).toList();
      checkBatches(
          types,
          Stream.generate(() -> TestRows.generateBatch(random, types, random.nextInt(3000)))
              .limit(3)
              .toList());
    }
  }

  /** Keys are spread over the expected bounds, clustered in them, repeated, or outside them. */
  @Test
  void assignsTheSameIdsIfItExpectsSortedRows() {
    for (int seed = 0; seed < 48; seed++) {
      Random random = new Random(seed);
      long maxKey = seed % 4 == 3 ? 1L << 60 : 20_000;
      long otherCount = TestRows.pickElement(random, List.of(1L, 3L, 5000L, Long.MAX_VALUE));
      long expectedMax = TestRows.pickElement(random, List.of(0L, maxKey, Long.MAX_VALUE));
      long expectedMin = TestRows.pickElement(random, List.of(0L, 900L, Long.MIN_VALUE));
      List<Batch> batches = new ArrayList<>();
      for (int round = 1; round <= 3; round++) {
        long[] keys = random.longs(3000, 0, maxKey / 3 * round).sorted().toArray();
        long[] others = random.longs(keys.length, 0, otherCount).toArray();
        batches.add(new Batch(keys.length, List.of(LongVector.of(others), LongVector.of(keys))));
      }
      checkBatches(
          List.of(DataType.BIGINT, DataType.BIGINT),
          batches,
          table -> table.expectSortedRows(1, expectedMin, expectedMax));
    }
  }

  private static void checkBatches(List<DataType> types, List<Batch> batches) {
    checkBatches(types, batches, _ -> {});
  }

  private static void checkBatches(
      List<DataType> types, List<Batch> batches, Consumer<GroupTable> initializer) {
    Map<List<Object>, Integer> expected = new LinkedHashMap<>();
    MemoryBudget budget = TestRows.createBudget();
    try (GroupTable table = new GroupTable(types, budget)) {
      initializer.accept(table);
      for (Batch batch : batches) {
        List<List<Object>> rows = TestRows.listRows(List.of(batch));
        int[] ids = new int[rows.size()];
        table.findKeys(batch, ids);
        assertThat(ids)
            .isEqualTo(rows.stream().mapToInt(row -> expected.getOrDefault(row, -1)).toArray());
        table.addKeys(batch, ids);
        rows.forEach(row -> expected.putIfAbsent(row, expected.size()));
        assertThat(ids).isEqualTo(rows.stream().mapToInt(expected::get).toArray());
      }
      assertThat(TestRows.listRows(List.of(table.getKeys(0, table.getGroupCount()))))
          .isEqualTo(List.copyOf(expected.keySet()));
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  /** Each batch has the low bits of the earlier ones, and a further high bit or the other sign. */
  @Test
  void distinguishesKeysThatExceedTheBoundsSoFar() {
    List<Batch> batches = new ArrayList<>();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      long step = 1L << bit;
      LongVector values = LongVector.of(0, 1, step, step + 1, -step, step - 1);
      batches.add(
          new Batch(6, List.of(values, values.selectRows(new int[] {5, 4, 3, 2, 1, 0}, 6))));
    }
    checkBatches(List.of(DataType.BIGINT, DataType.BIGINT), batches);
  }

  @Test
  void keepsIdsBeyondAMillionGroups() {
    int rowCount = 300_000;
    int[] ids = new int[rowCount];
    try (GroupTable table = new GroupTable(List.of(DataType.BIGINT), TestRows.createBudget())) {
      for (int round = 0; round < 8; round++) {
        int first = round % 4 * rowCount;
        long[] keys = LongStream.range(first, first + rowCount).map(key -> 7 * key).toArray();
        table.addKeys(new Batch(rowCount, List.of(LongVector.of(keys))), ids);
        assertThat(Arrays.mismatch(ids, Vectors.createSequence(first, rowCount))).isEqualTo(-1);
      }
    }
  }

  @Test
  void groupsNumericStringsAmongOthers() {
    for (int seed = 0; seed < 24; seed++) {
      Random random = new Random(seed);
      List<DataType> types = Collections.nCopies(1 + seed % 2, DataType.TEXT);
      List<Batch> batches = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        batches.add(
            new Batch(
                700,
                types.stream().map(_ -> TestRows.generateNumericTexts(random, 700, 300)).toList()));
      }
      checkBatches(types, batches);
    }
  }

  /**
   * Rows of a dictionary share bytes, and so do prefixes of different lengths and empty strings.
   */
  @Test
  void groupsStringsThatShareBytes() {
    byte[] bytes = "abcabcé".getBytes(StandardCharsets.UTF_8);
    for (int firstEnd : new int[] {3, 2}) {
      TextVector entries =
          new TextVector(
              7,
              bytes,
              new int[] {0, 0, 3, 3, 6, 0, 8},
              new int[] {firstEnd, 3, 6, 3, 8, 3, 8},
              new boolean[] {false, false, false, false, false, true, false});
      int[] codes = new Random(1).ints(500, 0, entries.size()).toArray();
      checkBatches(
          List.of(DataType.TEXT),
          List.of(new Batch(codes.length, List.of(entries.selectRows(codes, codes.length)))));
    }
  }

  @Test
  void groupsNumericsByValueNotScale() {
    Vector values =
        VectorBuilder.buildVector(
            DataType.NUMERIC,
            Arrays.asList(
                new BigDecimal("1.0"), null, new BigDecimal("1.00"), BigDecimal.TEN, null));
    try (GroupTable table = new GroupTable(List.of(DataType.NUMERIC), TestRows.createBudget())) {
      int[] ids = new int[5];
      table.addKeys(new Batch(5, List.of(values)), ids);
      assertThat(ids).containsExactly(0, 1, 0, 2, 1);
    }
  }
}
