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
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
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
    return value % 4 == 0 ? formatDigits(value / 4) : formatIdentifier(value);
  }

  /** Returns a string of a {@link WordCodec} format, or one that differs from it in one byte. */
  private static String formatIdentifier(int value) {
    SplittableRandom random = new SplittableRandom(value / 32);
    String digits = HexFormat.of().formatHex(generateBytes(random, 40));
    String text =
        switch (random.nextInt(6)) {
          case 0 -> digits.substring(0, 16);
          case 1 -> digits.substring(0, random.nextInt(70));
          case 2 -> digits.substring(0, 24).replaceAll("[a-f]", "7");
          case 3 -> "user." + digits.substring(0, random.nextInt(12)) + "@example.org";
          default -> new UUID(random.nextLong(), random.nextLong()).toString();
        };
    text = value / 4 % 2 == 0 ? text : text.toUpperCase(Locale.ROOT);
    if (value % 4 == 1 || text.isEmpty()) {
      return text;
    }
    random = new SplittableRandom(value);
    int index = random.nextInt(text.length() + 1);
    return text.substring(0, index)
        + "/09:@AFG`afg-\0\1\20é".charAt(random.nextInt(17))
        + text.substring(Math.min(text.length(), index + 1));
  }

  private static byte[] generateBytes(SplittableRandom random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static String formatDigits(int value) {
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
        if ((seed / 5 + node) % 3 > 0) {
          sets.allowCompactSections();
        }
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
                    (TextVector) states.get(state),
                    state,
                    partitions.size(),
                    keyHashes,
                    usesStripes)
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

  /** Each source has most values of the others, and one hash partition exceeds the CPU cache. */
  @ParameterizedTest
  @CsvSource({"8", "16", "32"})
  void largeSetsOfStringsAreCountedExactly(int length) {
    int valueCount = 150_000;
    List<Object> values = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(length);
    for (int value = 0; value < valueCount; value++) {
      String prefix = "%07xf".formatted(value);
      values.add(prefix + HexFormat.of().formatHex(generateBytes(random, length / 2 - 4)));
    }
    GroupValues merged = createSets(DataType.TEXT, TestRows.createBudget());
    for (int source = 0; source < 9; source++) {
      GroupValues sets = createSets(DataType.TEXT, TestRows.createBudget());
      sets.allowCompactSections();
      List<Object> part = values.subList(source, valueCount - 8 + source);
      sets.addValues(new int[part.size()], VectorBuilder.buildVector(DataType.TEXT, part));
      List<Vector> states = sets.serializeGroups(0, GROUP_COUNT);
      assertThat(((TextVector) states.getLast()).getLength(0))
          .isLessThan(Math.max(8, length / 2) * valueCount + 1000);
      merged.addSerialized(ALL_GROUPS, states);
    }
    assertThat(merged.countValues(0)).isEqualTo(valueCount);
    assertThat(new HashSet<>(Vectors.boxValues(merged.readValues(0, DataType.TEXT))))
        .isEqualTo(new HashSet<>(values));
  }

  @Test
  void hashPartitionBeyondTheCpuCacheHoldsEachValueOnce() {
    long[] values =
        new Random(1)
            .longs()
            .filter(value -> LongRun.selectPartition(value) == 7)
            .limit(60_000)
            .toArray();
    GroupValues sets = createSets(DataType.BIGINT, TestRows.createBudget());
    sets.addSerialized(ALL_GROUPS, serializeSet(values));
    sets.addSerialized(ALL_GROUPS, serializeSet(Arrays.copyOf(values, 5000)));
    assertThat(sets.countValues(0)).isEqualTo(values.length);
    assertThat(Arrays.equals(listSorted(sets), Arrays.stream(values).sorted().toArray())).isTrue();
  }

  /** Skewed groups are small or large, change between the two, and are read between additions. */
  @Test
  void manyGroupsOfAllSizesHoldEachValueOnce() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 200) / 8; seed++) {
      Random random = new Random(seed);
      DataType type = seed % 2 == 0 ? DataType.TEXT : DataType.BIGINT;
      int groupCount = 1 + random.nextInt(1 << random.nextInt(4, 16));
      int[] allGroups = Vectors.createSequence(0, groupCount);
      GroupValues sets = createSets(type, TestRows.createBudget());
      Set<List<Object>> expected = new HashSet<>();
      for (int batch = 0; batch < 6; batch++) {
        if (random.nextInt(5) == 0) {
          sets = sets.clearGroups() ? sets : createSets(type, TestRows.createBudget());
          expected.clear();
        }
        sets.ensureCapacity(groupCount);
        List<Object> values = generateValues(random, type, 18);
        int[] groupIds =
            random
                .doubles(values.size())
                .mapToInt(fraction -> (int) (groupCount * Math.pow(fraction, 3)))
                .toArray();
        GroupValues target =
            random.nextBoolean() ? sets : createSets(type, TestRows.createBudget());
        target.ensureCapacity(groupCount);
        target.addValues(groupIds, VectorBuilder.buildVector(type, values));
        if (target != sets) {
          if (random.nextBoolean()) {
            target.allowCompactSections();
          }
          sets.addSerialized(allGroups, target.serializeGroups(0, groupCount));
        }
        for (int row = 0; row < groupIds.length; row++) {
          expected.add(List.of(groupIds[row], values.get(row)));
        }
        if (batch == 5 || random.nextBoolean()) {
          assertSamePairs(sets, type, groupCount, expected, seed);
        }
      }
    }
  }

  private static void assertSamePairs(
      GroupValues sets, DataType type, int groupCount, Set<List<Object>> expected, int seed) {
    long count = 0;
    Set<List<Object>> actual = new HashSet<>();
    for (int group = 0; group < groupCount; group++) {
      count += sets.countValues(group);
      for (Object value : Vectors.boxValues(sets.readValues(group, type))) {
        actual.add(List.of(group, value));
      }
    }
    assertThat(count).as("seed %d", seed).isEqualTo(expected.size());
    assertThat(actual.equals(expected)).as("seed %d", seed).isTrue();
  }

  /** The first word is a hash, so only a comparison of all words tells these rows apart. */
  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4", "9"})
  void rowsWithEqualHashesStayDistinct(int format) {
    int width = WordCodec.getWidth(format);
    MemoryReservation memory = new MemoryReservation(TestRows.createBudget());
    WordSet set = new WordSet(format, memory, new WordDeduplicator(memory));
    Set<List<Long>> expected = new HashSet<>();
    Random random = new Random(format);
    for (int count = 0; count < 200_000; count++) {
      long[] row = new long[width];
      // All rows are in one partition.
      row[0] = (random.nextLong(5000) * 0x9E3779B97F4A7C15L) >>> WordSection.PARTITION_BITS;
      row[random.nextInt(1, width)] = random.nextInt(3);
      set.addRow(row, 0);
      expected.add(Arrays.stream(row).boxed().toList());
    }
    assertThat(set.readDistinctRows(null)).isEqualTo(expected.size());
  }

  @Test
  void memoryOfStringsFollowsDistinctValuesAndNotInput() {
    GroupValues sets = createSets(DataType.TEXT, new MemoryBudget("query", 32 << 20, null));
    Vector values =
        VectorBuilder.buildVector(
            DataType.TEXT,
            LongStream.range(0, 100_000).mapToObj(id -> new UUID(id, -id).toString()).toList());
    for (int round = 0; round < 50; round++) {
      sets.addValues(new int[values.size()], values);
    }
    assertThat(sets.countValues(0)).isEqualTo(values.size());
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
