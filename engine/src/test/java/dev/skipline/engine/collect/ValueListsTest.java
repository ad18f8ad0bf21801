package dev.skipline.engine.collect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueListsTest {
  private static final int GROUP_COUNT = 3;

  private static ValueLists createSets(DataType type) {
    ValueLists sets =
        new ValueLists(
            type.equals(DataType.TEXT), true, new MemoryReservation(TestRows.createBudget()));
    sets.ensureCapacity(GROUP_COUNT);
    return sets;
  }

  /** Ranges of changing width and position turn lists into bitmaps and back. */
  private static List<Object> generateValues(Random random, DataType type) {
    long base =
        TestRows.pickElement(
            random, List.of(0L, 0L, 0L, 0L, -5000L, 100_000L, Long.MAX_VALUE - 50));
    return random
        .longs(1L << random.nextInt(16), 0, 1L << random.nextInt(1, 22))
        .<Object>mapToObj(value ->
            type.equals(DataType.TEXT)
                ? "x".repeat(value % 100 == 0 ? 253 : (int) (value % 17)) + value
                : base + value)
        .toList();
  }

  @Test
  void mergedSetsHoldEachValueOnce() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      DataType type = seed % 5 == 0 ? DataType.TEXT : DataType.BIGINT;
      List<Set<Object>> expected =
          Stream.<Set<Object>>generate(HashSet::new).limit(GROUP_COUNT).toList();
      ValueLists merged = createSets(type);
      for (int node = 0; node < 3; node++) {
        ValueLists sets = createSets(type);
        for (int batch = 0; batch < 2; batch++) {
          List<Object> values = generateValues(random, type);
          int[] groupIds = random.ints(values.size(), 0, random.nextInt(GROUP_COUNT) + 1).toArray();
          sets.addValues(groupIds, VectorBuilder.buildVector(type, values));
          for (int row = 0; row < groupIds.length; row++) {
            expected.get(groupIds[row]).add(values.get(row));
          }
        }
        merged.addLists(
            Vectors.createSequence(0, GROUP_COUNT), sets.serializeLists(0, GROUP_COUNT));
      }
      for (int group = 0; group < GROUP_COUNT; group++) {
        assertThat(merged.countValues(group))
            .as("seed %d", seed)
            .isEqualTo(expected.get(group).size());
        assertThat(
                new HashSet<>(Vectors.boxValues(merged.readValues(group, type)))
                    .equals(expected.get(group)))
            .as("seed %d", seed)
            .isTrue();
      }
    }
  }
}
