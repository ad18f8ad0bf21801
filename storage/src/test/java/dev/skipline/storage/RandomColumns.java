package dev.skipline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seeded vectors of many shapes, random domains over them, and a row-by-row oracle. */
public final class RandomColumns {
  public static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT);

  private static final long[] EXTREME_LONGS = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };
  private static final double[] SPECIAL_DOUBLES = {
    Double.NaN,
    -0.0,
    0.0,
    Double.NEGATIVE_INFINITY,
    Double.POSITIVE_INFINITY,
    Double.MIN_VALUE,
    -Double.MAX_VALUE
  };
  private static final int[] BOUNDARY_ROW_COUNTS = {
    1, 2, 63, 64, 65, 255, 257, 1023, 1024, 1025, 65535, 65536
  };
  private static final String[] WORDS = {
    "alpha", "https://", "example", ".org/", "größe", "电话", "?id=", " ", "tower"
  };

  private final SplittableRandom random;

  public RandomColumns(long seed) {
    random = new SplittableRandom(seed);
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public int drawRowCount() {
    return random.nextInt(4) == 0
        ? BOUNDARY_ROW_COUNTS[random.nextInt(BOUNDARY_ROW_COUNTS.length)]
        : random.nextInt(1, 6000);
  }

  /** Returns a source of vectors, by row count, that share one value distribution. */
  public IntFunction<Vector> createSource(DataType type) {
    Supplier<?> base =
        switch (type.getRepresentation()) {
          case LONG -> addRepetition(createLongSource());
          case DOUBLE -> addRepetition(createDoubleSource());
          default -> addRepetition(createTextSource());
        };
    return rowCount -> createVector(type, rowCount, base);
  }

  private Vector createVector(DataType type, int rowCount, Supplier<?> values) {
    VectorBuilder builder = new VectorBuilder(type, rowCount + random.nextInt(3));
    for (int row = 0; row < rowCount; row++) {
      Object value = values.get();
      if (value instanceof byte[] text) {
        builder.appendText(text, 0, text.length);
      } else {
        builder.appendValue(value);
      }
    }
    Vector vector = builder.build();
    if (random.nextInt(5) == 0) {
      Vector unsorted = vector;
      int[] order = IntStream.range(0, rowCount).toArray();
      IntArrays.quickSort(order, (left, right) -> compareRows(unsorted, left, unsorted, right));
      vector = vector.selectRows(order, rowCount);
    }
    // NULL rows keep their arbitrary values.
    boolean[] nulls = createNulls(rowCount);
    return switch (vector) {
      case LongVector longs -> new LongVector(rowCount, longs.values(), nulls);
      case DoubleVector doubles -> new DoubleVector(rowCount, doubles.values(), nulls);
      case TextVector text ->
          new TextVector(rowCount, text.bytes(), text.starts(), text.ends(), nulls);
      case ObjectVector _ -> throw new AssertionError();
    };
  }

  private boolean[] createNulls(int rowCount) {
    if (random.nextBoolean()) {
      return null;
    }
    double share = new double[] {0, 0.001, 0.05, 0.5, 0.5, 0.9, 0.995, 1}[random.nextInt(8)];
    int runLength = random.nextInt(4) == 0 ? 1500 : 1;
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = row % runLength == 0 ? random.nextDouble() < share : nulls[row - 1];
    }
    return nulls;
  }

  /** Wraps {@code source} in up to three layers of low cardinality, runs or one frequent value. */
  private <T> Supplier<T> addRepetition(Supplier<T> source) {
    Supplier<T> result = source;
    for (int layer = random.nextInt(4); layer > 0; layer--) {
      Supplier<T> inner = result;
      int period = 2 << random.nextInt(8);
      AtomicReference<T> held = new AtomicReference<>(inner.get());
      result =
          switch (random.nextInt(3)) {
            case 0 -> {
              List<T> pool =
                  Stream.generate(inner)
                      .limit(1 + random.nextInt(2 << random.nextInt(10)))
                      .toList();
              yield () -> pool.get(random.nextInt(pool.size()));
            }
            case 1 -> () -> random.nextInt(period) == 0 ? held.getAndSet(inner.get()) : held.get();
            default -> () -> random.nextInt(period) == 0 ? inner.get() : held.get();
          };
    }
    return result;
  }

  private Supplier<Long> createLongSource() {
    int shift = random.nextInt(Long.SIZE);
    long base =
        random.nextBoolean() ? drawExtreme() : random.nextLong() >> random.nextInt(Long.SIZE);
    long divisor = random.nextInt(1, 100_000);
    return switch (random.nextInt(6)) {
      case 0 -> () -> base + (random.nextLong() >>> shift);
      case 1 -> () -> base - (random.nextLong() >>> shift);
      case 2 ->
          () ->
              base
                  + divisor * random.nextInt(5000)
                  + (random.nextInt(20_000) == 0 ? divisor / 2 : 0);
      case 3 -> () -> base + (long) Math.exp(3 + 2.5 * random.nextGaussian());
      case 4 -> () -> random.nextInt(200) == 0 ? drawExtreme() : base - random.nextInt(9);
      default -> this::drawExtreme;
    };
  }

  private long drawExtreme() {
    return EXTREME_LONGS[random.nextInt(EXTREME_LONGS.length)];
  }

  private Supplier<Double> createDoubleSource() {
    double power = Math.pow(10, random.nextInt(8));
    long range = 1L << random.nextInt(1, 54);
    Supplier<Double> finite =
        switch (random.nextInt(5)) {
          case 0 -> () -> (double) random.nextLong(-range, range) / power;
          case 1 -> () -> (double) (float) (random.nextInt(-2000, 20_000) / power);
          case 2 -> () -> (double) (float) random.nextGaussian();
          case 3 -> random::nextDouble;
          default -> () -> Double.longBitsToDouble(random.nextLong());
        };
    int specialCount = random.nextInt(1, SPECIAL_DOUBLES.length + 1);
    return random.nextInt(3) > 0
        ? finite
        : () ->
            random.nextInt(30) == 0 ? SPECIAL_DOUBLES[random.nextInt(specialCount)] : finite.get();
  }

  private Supplier<byte[]> createTextSource() {
    String prefix = "p".repeat(new int[] {0, 0, 3, 20, 62, 70}[random.nextInt(6)]);
    int maxLength = 2 << random.nextInt(7);
    Supplier<String> strings =
        switch (random.nextInt(5)) {
          case 0 -> () -> Long.toString(310_000_000_000_000L + random.nextLong(1_000_000_000L));
          case 1 -> () -> Long.toString(random.nextLong() >>> random.nextInt(Long.SIZE));
          case 2 -> () -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 3 ->
              () ->
                  new UUID(random.nextInt(16) * 0x1111111111111111L, random.nextLong()).toString();
          default ->
              () ->
                  random
                      .ints(random.nextInt(maxLength), 0, WORDS.length)
                      .mapToObj(i -> WORDS[i])
                      .collect(Collectors.joining());
        };
    if (random.nextInt(4) > 0) {
      return () -> (prefix + strings.get()).getBytes(UTF_8);
    }
    int minByte = new int[] {0, 0, 1, 254}[random.nextInt(4)];
    int maxByte = minByte == 0 && random.nextBoolean() ? 2 : 256;
    return () -> {
      byte[] bytes = new byte[random.nextInt(maxLength)];
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) random.nextInt(minByte, maxByte);
      }
      return bytes;
    };
  }

  /** Returns a domain whose boundaries are at or next to values of {@code vector}. */
  public Domain createDomain(Vector vector) {
    int count = random.nextInt(4) == 0 ? random.nextInt(200) : random.nextInt(4);
    boolean isPoints = random.nextBoolean();
    Domain domain;
    if (vector instanceof TextVector text) {
      NavigableSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
      Stream.generate(() -> drawNearbyString(text)).limit(count).forEach(bounds::add);
      domain =
          isPoints
              ? TextDomain.ofStrings(List.copyOf(bounds))
              : new TextDomain(bounds.toArray(byte[][]::new), false);
    } else {
      long[] keys =
          LongStream.generate(() -> drawNearbyKey(vector))
              .limit(count)
              .sorted()
              .distinct()
              .toArray();
      domain =
          isPoints
              ? LongDomain.ofKeys(keys)
              : new LongDomain(Arrays.copyOf(keys, keys.length & -2), false);
    }
    return (random.nextInt(3) == 0 ? domain.complement() : domain).withNull(random.nextInt(3) == 0);
  }

  private long drawNearbyKey(Vector vector) {
    return random.nextInt(10) == 0
        ? drawExtreme()
        : getSortKey(vector, random.nextInt(vector.size())) + random.nextInt(-2, 3) / 2;
  }

  private byte[] drawNearbyString(TextVector text) {
    byte[] value = getBytes(text, random.nextInt(text.size()));
    if (random.nextBoolean()) {
      return value;
    }
    byte[] nearby =
        Arrays.copyOf(
            value, random.nextBoolean() ? value.length + 1 : random.nextInt(value.length + 3));
    if (nearby.length > 0 && random.nextBoolean()) {
      nearby[random.nextInt(nearby.length)] =
          new byte[] {0, 1, '/', '5', ':', 'z', -1}[random.nextInt(7)];
    }
    return nearby;
  }

  public static boolean matchesRow(Domain domain, Vector vector, int row) {
    if (vector.isNull(row)) {
      return domain.includesNull();
    }
    return vector instanceof TextVector text
        ? ((TextDomain) domain).contains(text.bytes(), text.starts()[row], text.ends()[row])
        : ((LongDomain) domain).contains(getSortKey(vector, row));
  }

  public static int compareRows(Vector left, int leftRow, Vector right, int rightRow) {
    return left instanceof TextVector text
        ? Arrays.compareUnsigned(getBytes(text, leftRow), getBytes((TextVector) right, rightRow))
        : Long.compare(getSortKey(left, leftRow), getSortKey(right, rightRow));
  }

  /** Returns whether two rows are both NULL or hold the same value, telling -0.0 from 0.0. */
  public static boolean areIdentical(Vector left, int leftRow, Vector right, int rightRow) {
    if (left instanceof TextVector && !left.isNull(leftRow) && !right.isNull(rightRow)) {
      return compareRows(left, leftRow, right, rightRow) == 0;
    }
    return Objects.equals(left.getValue(leftRow), right.getValue(rightRow));
  }

  /**
   * Checks {@code unit} of {@code synopses} against the rows {@code from..to} of {@code vector}.
   */
  public static void checkSynopsis(
      Synopses synopses, int unit, Domain domain, Vector vector, int from, int to) {
    int matchCount = 0;
    for (int row = from; row < to; row++) {
      matchCount += matchesRow(domain, vector, row) ? 1 : 0;
    }
    if (synopses.findPossibleMatches(domain, unit, 1) == 0) {
      assertThat(matchCount).as("matches of %s in a pruned unit", domain).isZero();
    }
    if (synopses.findFullMatches(domain, unit, 1) != 0) {
      assertThat(matchCount).as("matches of %s in a full unit", domain).isEqualTo(to - from);
    }
  }

  /** Checks the NULL count and the extremes of {@code unit}, where the synopses report them. */
  public static void checkStatistics(Synopses synopses, int unit, Vector vector, int from, int to) {
    List<Integer> rows =
        IntStream.range(from, to).filter(row -> !vector.isNull(row)).boxed().toList();
    assertThat(synopses.getNullCount(unit, to - from)).isIn(-1L, (long) to - from - rows.size());
    Vector extremes = synopses.getExtremes(unit);
    if (extremes == null) {
      return;
    }
    assertThat(List.of(extremes.isNull(0), extremes.isNull(1))).containsOnly(rows.isEmpty());
    if (!rows.isEmpty()) {
      Comparator<Integer> order = (left, right) -> compareRows(vector, left, vector, right);
      assertThat(compareRows(extremes, 0, vector, Collections.min(rows, order)))
          .as("minimum")
          .isZero();
      assertThat(compareRows(extremes, 1, vector, Collections.max(rows, order)))
          .as("maximum")
          .isZero();
    }
  }

  private static long getSortKey(Vector vector, int row) {
    return vector instanceof DoubleVector doubles
        ? SortKeys.fromDouble(doubles.values()[row])
        : ((LongVector) vector).values()[row];
  }

  private static byte[] getBytes(TextVector text, int row) {
    return Arrays.copyOfRange(text.bytes(), text.starts()[row], text.ends()[row]);
  }
}
