package dev.skipline.engine.histogram;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupHistogramsTest {
  private static GroupHistograms createHistograms(DataType type, int groupCount) {
    GroupHistograms histograms =
        GroupHistograms.create(type, new MemoryReservation(TestRows.createBudget()));
    histograms.ensureCapacity(groupCount);
    return histograms;
  }

  private static GroupHistograms collectValues(DataType type, Vector values) {
    GroupHistograms histograms = createHistograms(type, 1);
    histograms.addValues(new int[values.size()], values, null);
    return histograms;
  }

  private static LongSupplier createGenerator(Random random) {
    long base = random.nextBoolean() ? 0 : random.nextLong() >> 1;
    long span = 1L << random.nextInt(1, 62);
    return switch (random.nextInt(4)) {
      case 0 -> () -> base + random.nextLong(span);
      case 1 -> () -> random.nextLong() >> random.nextInt(Long.SIZE);
      case 2 -> () -> base + (long) (300 * random.nextExponential());
      default -> () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE - random.nextInt(3);
    };
  }

  @Test
  void mergedHistogramsEqualSortedValues() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int rowCount = random.nextInt(1 << random.nextInt(1, 17)) + 1;
      long[] values = LongStream.generate(createGenerator(random)).limit(rowCount).toArray();
      if (seed % 5 == 0) {
        checkValues(DataType.TEXT, "%016x"::formatted, values, random);
      } else {
        checkValues(DataType.BIGINT, value -> value ^ Long.MIN_VALUE, values, random);
      }
    }
  }

  /**
   * Values leave the window of the counters on both sides, and groups appear after it was chosen.
   */
  @Test
  void countedValuesWithNullsAndOutliersStayExact() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      long base =
          TestRows.pickElement(random, List.of(0L, -400L, Long.MIN_VALUE, Long.MAX_VALUE - 500));
      GroupHistograms histograms = createHistograms(DataType.BIGINT, 0);
      List<LongStream.Builder> added = Stream.generate(LongStream::builder).limit(9).toList();
      for (int block = 0; block < 40; block++) {
        int groupCount = Math.min(added.size(), 1 + block / 3);
        int spread = block % 13 == 12 ? 20_000 : 100;
        int[] groupIds = random.ints(1000, 0, groupCount).toArray();
        VectorBuilder values = new VectorBuilder(DataType.BIGINT, groupIds.length);
        for (int group : groupIds) {
          long value = base + (long) (spread * random.nextExponential()) - block;
          if (seed % 2 == 0 && random.nextInt(9) == 0) {
            values.appendNull();
          } else {
            values.appendLong(value);
            added.get(group).add(value);
          }
        }
        histograms.ensureCapacity(groupCount);
        histograms.addValues(groupIds, values.build(), null);
      }
      for (int group = 0; group < added.size(); group++) {
        long[] expected = added.get(group).build().sorted().toArray();
        Distribution distribution = histograms.readDistribution(group);
        assertThat(distribution.countValues()).isEqualTo(expected.length);
        assertThat(
                Vectors.boxValues(
                    distribution.selectRanks(LongStream.range(0, expected.length).toArray())))
            .isEqualTo(Arrays.stream(expected).boxed().toList());
      }
    }
  }

  @Test
  void moreDistinctValuesThanTheCounterHoldsStayExact() {
    Random random = new Random(1);
    long[] values = random.longs(2_000_000, 0, 3_000_000).toArray();
    checkValues(DataType.BIGINT, value -> value ^ Long.MIN_VALUE, values, random);
  }

  /** {@code converter} maps the unsigned order of {@code values} to the order of {@code type}. */
  private static void checkValues(
      DataType type, LongFunction<Object> converter, long[] values, Random random) {
    int groupCount = random.nextInt(1, 3);
    int group = groupCount - 1;
    GroupHistograms merged = createHistograms(type, groupCount);
    LongStream.Builder occurrences = LongStream.builder();
    for (int from = 0, to; from < values.length; from = to) {
      to = Math.min(values.length, from + 1 + random.nextInt(values.length));
      long[] counts = random.nextInt(3) == 0 ? random.longs(to - from, 1, 4).toArray() : null;
      VectorBuilder vector = new VectorBuilder(type, to - from);
      for (int row = from; row < to; row++) {
        vector.appendValue(converter.apply(values[row]));
        for (int i = 0; i < (counts == null ? 1 : counts[row - from]); i++) {
          occurrences.add(values[row] ^ Long.MIN_VALUE);
        }
      }
      GroupHistograms target = random.nextBoolean() ? merged : createHistograms(type, groupCount);
      target.addValues(Vectors.repeatValue(group, to - from), vector.build(), counts);
      if (!target.equals(merged)) {
        merged.addSerialized(
            Vectors.createSequence(0, groupCount), target.serializeGroups(0, groupCount));
      }
    }
    long[] sorted = occurrences.build().sorted().map(value -> value ^ Long.MIN_VALUE).toArray();
    long[] ranks =
        LongStream.concat(LongStream.of(0, sorted.length - 1), random.longs(20, 0, sorted.length))
            .sorted()
            .toArray();
    Distribution distribution = merged.readDistribution(group);
    assertThat(distribution.countValues()).isEqualTo(sorted.length);
    assertThat(Vectors.boxValues(distribution.selectRanks(ranks)))
        .isEqualTo(
            Arrays.stream(ranks).map(rank -> sorted[(int) rank]).mapToObj(converter).toList());
    for (boolean descending : new boolean[] {false, true}) {
      assertThat(merged.readDistribution(group).findMode(descending))
          .isEqualTo(converter.apply(findMode(sorted, descending)));
    }
  }

  private static long findMode(long[] sorted, boolean prefersLast) {
    long mode = 0;
    for (int i = 0, runLength = 0, modeCount = 0; i < sorted.length; i++) {
      runLength = i > 0 && sorted[i] == sorted[i - 1] ? runLength + 1 : 1;
      if (runLength > modeCount || (prefersLast && runLength == modeCount)) {
        mode = sorted[i];
        modeCount = runLength;
      }
    }
    return mode;
  }

  @Test
  void stateSizeFollowsTheDistinctValues() {
    Vector values = LongVector.of(new Random(1).longs(2_000_000, 0, 1000).toArray());
    assertThat(collectValues(DataType.BIGINT, values).serializeGroups(0, 1).getLength(0))
        .isLessThan(4100);
  }

  @Test
  void bothZerosCountAsOneMode() {
    Vector values = new DoubleVector(7, new double[] {-1, -1, -1, 0.0, 0.0, -0.0, -0.0}, null);
    assertThat(
            (double) collectValues(DataType.DOUBLE, values).readDistribution(0).findMode(false)
                + 0.0)
        .isZero();
  }

  @Test
  void storedFormatsKeepTheirMeaning() {
    Distribution numbers =
        decodeState(DataType.BIGINT, "02000101feffffffffffffff" + "0700" + "0002");
    assertThat(numbers.countValues()).isEqualTo(4);
    assertThat(Vectors.boxValues(numbers.selectRanks(new long[] {2, 3})))
        .isEqualTo(List.of(-2L, 5L));
    Distribution text = decodeState(DataType.TEXT, "01620100000000000000" + "01610200000000000000");
    assertThat(text.countValues()).isEqualTo(3);
    assertThat(Vectors.boxValues(text.selectRanks(new long[] {1, 2}))).isEqualTo(List.of("a", "b"));
  }

  private static Distribution decodeState(DataType type, String hexBytes) {
    byte[] bytes = HexFormat.of().parseHex(hexBytes);
    GroupHistograms histograms = createHistograms(type, 1);
    histograms.addSerialized(
        new int[1], new TextVector(1, bytes, new int[1], new int[] {bytes.length}, null));
    return histograms.readDistribution(0);
  }
}
