package dev.skipline.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
      Map<List<Object>, Integer> expected = new LinkedHashMap<>();
      try (GroupTable table = new GroupTable(types, TestRows.createBudget())) {
        for (int round = 0; round < 3; round++) {
          Batch batch = TestRows.generateBatch(random, types, random.nextInt(3000));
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
