package dev.skipline.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Grouping, hashing and sorting of NUMERIC keys, compared with {@link BigDecimal#compareTo}. */
class NumericKeysTest {
  private static final Comparator<@Nullable BigDecimal> ORDER =
      Comparator.nullsLast(Comparator.<BigDecimal>naturalOrder());

  /** Has NULLs, equal values of different scales, and neighbors that round to one double. */
  private static List<@Nullable BigDecimal> generateValues(int seed) {
    Random random = new Random(seed);
    List<@Nullable BigDecimal> values = new ArrayList<>();
    while (values.size() < 2000) {
      BigInteger unscaled = new BigInteger(random.nextInt(1 + 4 * seed), random);
      int scale = random.nextInt(1 + seed * seed / 3) - seed / 20;
      for (int variant = 0; variant < 4; variant++) {
        BigDecimal value =
            new BigDecimal(unscaled.add(BigInteger.valueOf(random.nextInt(2))), scale)
                .setScale(scale + random.nextInt(1 + seed));
        values.add(
            random.nextInt(50) == 0 ? null : random.nextInt(4) == 0 ? value.negate() : value);
      }
    }
    return values;
  }

  @Test
  void groupsAndHashesEqualValuesAlike() {
    MemoryReservation memory = new MemoryReservation(new MemoryBudget("test", 1 << 30, null));
    NumericInterner interner = new NumericInterner(memory);
    for (int seed = 0; seed < 40; seed++) {
      List<@Nullable BigDecimal> values = generateValues(seed);
      Vector column = VectorBuilder.buildVector(DataType.NUMERIC, values);
      int[] ids = new int[values.size()];
      interner.mapValues(column, ids.length, false, ids);
      assertThat(ids).containsOnly(-1);
      interner.mapValues(column, ids.length, true, ids);
      long[] hashes = KeyHashes.hashRows(List.of(column), ids.length);
      Map<@Nullable BigDecimal, Integer> firstRows = new TreeMap<>(ORDER);
      List<@Nullable Object> distinctValues = Vectors.boxValues(interner.getValues());
      for (int row = 0; row < ids.length; row++) {
        int firstRow = firstRows.merge(values.get(row), row, Math::min);
        assertThat(distinctValues.get(ids[row])).isEqualTo(values.get(firstRow));
        assertThat(hashes[row]).isEqualTo(hashes[firstRow]);
      }
      assertThat(distinctValues).hasSize(firstRows.size());
      interner.clearValues();
      assertThat(memory.getUsedBytes()).isZero();
    }
  }

  @Test
  void sortsStablyByValue() {
    for (int seed = 0; seed < 40; seed++) {
      List<@Nullable BigDecimal> values = generateValues(seed);
      Batch batch =
          new Batch(values.size(), List.of(VectorBuilder.buildVector(DataType.NUMERIC, values)));
      int[] expected =
          IntStream.range(0, values.size())
              .boxed()
              .sorted((left, right) -> ORDER.compare(values.get(left), values.get(right)))
              .mapToInt(row -> row)
              .toArray();
      assertThat(RowSorter.sortRows(batch, List.of(new SortKey(0, false, false))))
          .isEqualTo(expected);
    }
  }
}
