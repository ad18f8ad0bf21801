package dev.skipline.engine.collect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupValuesTest {
  private static final int GROUP_COUNT = 3;
  private static final int[] ALL_GROUPS = Vectors.createSequence(0, GROUP_COUNT);

  private static GroupValues createSets(DataType type, MemoryBudget budget) {
    GroupValues sets =
        GroupValues.create(type.equals(DataType.TEXT), true, new MemoryReservation(budget));
    sets.ensureCapacity(GROUP_COUNT);
    return sets;
  }

  /** Ranges of changing width, density and position turn runs into bitmaps and back. */
  private static List<Object> generateValues(Random random, DataType type, int maxCountBits) {
    long base =
        TestRows.pickElement(
            random, List.of(0L, 0L, 0L, 0L, -5000L, 100_000L, Long.MAX_VALUE - 50, Long.MIN_VALUE));
    long stride =
        TestRows.pickElement(random, List.of(1L, 1L, 1L, 1L, 7L, 85L, 1_000_003L, 1L << 50));
    return random
        .longs(random.nextInt(1 << random.nextInt(maxCountBits)), 0, 1L << random.nextInt(1, 22))
        .<Object>mapToObj(
            value -> type.equals(DataType.TEXT) ? formatValue((int) value) : base + stride * value)
        .toList();
  }

  /** Strings have lengths and characters on both sides of the limits of {@link NumericText}. */
  private static String formatValue(int value) {
    String filler = "*+9:é+9".substring(value % 7, value % 7 + 1);
    return "0".repeat(value % 100 == 0 ? 253 : value % 13)
        + filler.repeat(value % 3)
        + (value < 40 ? "" : value);
  }

  @Test
  void mergedAndSplitSetsHoldEachValueOnce() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 200); seed++) {
      Random random = new Random(seed);
      DataType type = seed % 5 == 0 ? DataType.TEXT : DataType.BIGINT;
      List<Set<Object>> expected =
          Stream.<Set<Object>>generate(HashSet::new).limit(GROUP_COUNT).toList();
      List<GroupValues> partitions =
          Stream.generate(() -> createSets(type, TestRows.createBudget()))
              .limit(1 + seed % 3)
              .toList();
      for (int node = random.nextInt(3); node < 3; node++) {
        GroupValues sets = createSets(type, TestRows.createBudget());
        for (int batch = random.nextInt(2); batch < 2; batch++) {
          List<Object> values = generateValues(random, type, seed % 4 == 0 ? 20 : 17);
          int[] groupIds = random.ints(values.size(), 0, random.nextInt(GROUP_COUNT) + 1).toArray();
          sets.addValues(groupIds, VectorBuilder.buildVector(type, values));
          for (int row = 0; row < groupIds.length; row++) {
            expected.get(groupIds[row]).add(values.get(row));
          }
        }
        distributeSets(sets.serializeGroups(0, GROUP_COUNT), partitions, seed / 3 % 2 == 0);
      }
      for (int group = 0; group < GROUP_COUNT; group++) {
        long count = 0;
        Set<Object> actual = new HashSet<>();
        for (GroupValues partition : partitions) {
          count += partition.countValues(group);
          actual.addAll(Vectors.boxValues(partition.readValues(group, type)));
        }
        assertThat(count).as("seed %d", seed).isEqualTo(expected.get(group).size());
        assertThat(actual.equals(expected.get(group))).as("seed %d", seed).isTrue();
      }
    }
  }

  private static void distributeSets(
      List<Vector> states, List<GroupValues> partitions, boolean usesStripes) {
    long[] keyHashes = usesStripes ? new Random(1).longs(GROUP_COUNT).toArray() : null;
    for (int partition = 0; partition < partitions.size(); partition++) {
      List<Vector> shares = new ArrayList<>(states);
      for (int state = 0; state < states.size() && partitions.size() > 1; state++) {
        shares.set(
            state,
            SetSplitter.splitSets(
                    (TextVector) states.get(state), state, partitions.size(), keyHashes)
                .get(partition));
      }
      partitions.get(partition).addSerialized(ALL_GROUPS, shares);
    }
  }

  /** Reading a set can change its form, so each way to read it must also be the first. */
  @Test
  void everyReadIsCompleteNearDensityThresholds() {
    for (int seed = 0; seed < 10 * Integer.getInteger("seeds", 200); seed++) {
      Random random = new Random(seed);
      int count = (int) Math.pow(2, random.nextDouble(7, seed % 10 == 0 ? 18 : 15));
      double meanGap =
          TestRows.pickElement(random, List.of(8, 64, 64, 160, 512, 16_384))
              * random.nextDouble(0.6, 1.6);
      long[] values = random.longs(count, -1000, (long) (count * meanGap)).toArray();
      if (seed % 7 == 0) {
        Arrays.sort(values);
      }
      GroupValues sets = createSets(DataType.BIGINT, TestRows.createBudget());
      for (int from = 0, to = 0; from < count; from = to) {
        to = Math.min(count, from + 1 + random.nextInt(count));
        long[] part = Arrays.copyOfRange(values, from, to);
        if (random.nextBoolean()) {
          sets.addValues(new int[part.length], LongVector.of(part));
        } else {
          distributeSets(
              serializeSet(part), Collections.nCopies(1 + random.nextInt(3), sets), seed % 2 == 0);
        }
      }
      long[] expected = Arrays.stream(values).sorted().distinct().toArray();
      for (int read = seed; read < seed + 3; read++) {
        GroupValues source = sets;
        if (read % 3 == 0) {
          assertThat(sets.countValues(0)).as("seed %d", seed).isEqualTo(expected.length);
        } else if (read % 3 == 1) {
          source = createSets(DataType.BIGINT, TestRows.createBudget());
          source.addSerialized(ALL_GROUPS, sets.serializeGroups(0, GROUP_COUNT));
        }
        assertThat(Arrays.equals(listSorted(source), expected)).as("seed %d", seed).isTrue();
      }
    }
  }

  /**
   * The range grows from a bitmap to blocks, some of which fill up, and may then become too wide.
   */
  @Test
  void setsOfWideRangesHoldEachValueOnce() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 200) / 4; seed++) {
      Random random = new Random(seed);
      long base =
          TestRows.pickElement(
              random,
              List.of(-3_000_000L, 1_000_000_000L, Long.MIN_VALUE, Long.MAX_VALUE - (1L << 28)));
      GroupValues sets = createSets(DataType.BIGINT, TestRows.createBudget());
      List<GroupValues> partitions =
          Stream.generate(() -> createSets(DataType.BIGINT, TestRows.createBudget()))
              .limit(3)
              .toList();
      LongStream.Builder added = LongStream.builder();
      for (int batch = 0; batch < 5; batch++) {
        long span = 1L << random.nextInt(12, batch == 0 ? 23 : 28);
        long first = base + random.nextLong(batch == 0 ? 1 : 1L << random.nextInt(28));
        long[] values = random.longs(1 << random.nextInt(8, 19), first, first + span).toArray();
        values[0] = random.nextInt(30) == 0 ? random.nextLong() : values[0];
        for (int repeat = random.nextInt(3); repeat >= 0; repeat--) {
          if (random.nextBoolean()) {
            sets.addValues(new int[values.length], LongVector.of(values));
          } else {
            sets.addSerialized(ALL_GROUPS, serializeSet(values));
          }
        }
        distributeSets(serializeSet(values), partitions, true);
        Arrays.stream(values).forEach(added);
      }
      long[] expected = added.build().sorted().distinct().toArray();
      GroupValues copy = createSets(DataType.BIGINT, TestRows.createBudget());
      copy.addSerialized(ALL_GROUPS, sets.serializeGroups(0, GROUP_COUNT));
      distributeSets(sets.serializeGroups(0, GROUP_COUNT), partitions, true);
      assertThat(partitions.stream().mapToLong(partition -> partition.countValues(0)).sum())
          .as("seed %d", seed)
          .isEqualTo(expected.length);
      for (GroupValues actual : List.of(sets, copy)) {
        assertThat(actual.countValues(0)).as("seed %d", seed).isEqualTo(expected.length);
        assertThat(Arrays.equals(listSorted(actual), expected)).as("seed %d", seed).isTrue();
      }
    }
  }

  @Test
  void denseValuesOfWideRangeTravelAsBitmap() {
    List<Vector> states = serializeSet(new Random(1).longs(1_000_000, -70, 5_000_000).toArray());
    assertThat(((TextVector) states.getFirst()).getLength(0)).isLessThan(650_000);
    GroupValues merged = createSets(DataType.BIGINT, TestRows.createBudget());
    merged.addSerialized(ALL_GROUPS, serializeSet(new long[] {-9_000_000}));
    merged.addSerialized(ALL_GROUPS, states);
    assertThat(listSorted(merged))
        .isEqualTo(
            LongStream.concat(
                    LongStream.of(-9_000_000), new Random(1).longs(1_000_000, -70, 5_000_000))
                .sorted()
                .distinct()
                .toArray());
  }

  private static long[] listSorted(GroupValues sets) {
    return Arrays.stream(Vectors.toSortKeys(sets.readValues(0, DataType.BIGINT)))
        .sorted()
        .toArray();
  }

  @Test
  void sparseValuesReplaceBitmapDuringMerge() {
    GroupValues merged = createSets(DataType.BIGINT, TestRows.createBudget());
    merged.addSerialized(ALL_GROUPS, serializeSet(LongStream.range(0, 5000).toArray()));
    merged.addSerialized(ALL_GROUPS, serializeSet(new Random(1).longs(2000).toArray()));
    assertThat(merged.countValues(0)).isEqualTo(7000);
  }

  @Test
  void valuesOfNarrowRangeTakeAtMostTwoBytes() {
    for (int gap : new int[] {1, 9, 100, 254, 255, 256, 510, 9000}) {
      // The two large gaps are the greatest codes of each width.
      long[] values =
          LongStream.range(0, 5000)
              .map(i -> i * gap - (i < 7 ? 65_535 - gap : 0) + (i > 9 ? 255 - gap : 0))
              .toArray();
      List<Vector> states = serializeSet(values);
      assertThat(((TextVector) states.getFirst()).getLength(0)).isLessThan(2 * values.length + 50);
      GroupValues merged = createSets(DataType.BIGINT, TestRows.createBudget());
      merged.addSerialized(ALL_GROUPS, states);
      assertThat(listSorted(merged)).isEqualTo(values);
    }
  }

  private static List<Vector> serializeSet(long[] values) {
    GroupValues sets = createSets(DataType.BIGINT, TestRows.createBudget());
    sets.addValues(new int[values.length], LongVector.of(values));
    return sets.serializeGroups(0, GROUP_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"9223372036854775807, 24", "60000000, 3"})
  void memoryFollowsDistinctValuesAndNotInput(long span, int limitMebibytes) {
    GroupValues sets =
        createSets(DataType.BIGINT, new MemoryBudget("query", limitMebibytes << 20, null));
    Vector values = LongVector.of(new Random(1).longs(0, span).distinct().limit(100_000).toArray());
    int[] groupIds = new int[values.size()];
    for (int round = 0; round < 100; round++) {
      sets.addValues(groupIds, values);
    }
    assertThat(sets.countValues(0)).isEqualTo(values.size());
  }
}
