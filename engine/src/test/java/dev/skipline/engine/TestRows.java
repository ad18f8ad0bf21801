package dev.skipline.engine;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random batches, and the row-wise views of them that reference computations use. */
public final class TestRows {
  public static final Comparator<Object> VALUE_ORDER = Comparator.nullsLast(ValueOrder::compare);

  private static final double[] SPECIAL_DOUBLES = {
    Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, 0.0
  };

  private TestRows() {}

  public static MemoryBudget createBudget() {
    return new MemoryBudget("test", 1L << 30, null);
  }

  /** Returns a batch whose columns each have a random cardinality, range and NULL share. */
  public static Batch generateBatch(Random random, List<DataType> types, int rowCount) {
    List<Vector> columns = new ArrayList<>();
    for (DataType type : types) {
      int shift = random.nextBoolean() ? random.nextInt(52, 64) : random.nextInt(3) * 20;
      List<Object> pool =
          Stream.generate(() -> generateValue(random, type, shift))
              .limit(1L << random.nextInt(13))
              .toList();
      double nullShare = new double[] {0, 0, 0, 0.05, 0.05, 0.9, 1}[random.nextInt(7)];
      List<Object> values = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        values.add(random.nextDouble() < nullShare ? null : pickElement(random, pool));
      }
      if (random.nextInt(4) == 0) {
        values.sort(VALUE_ORDER);
      }
      columns.add(VectorBuilder.buildVector(type, values));
    }
    return new Batch(rowCount, columns);
  }

  /** Returns phone numbers, among which there may be NULLs and strings of other forms. */
  public static Vector generateNumericTexts(Random random, int rowCount, int cardinality) {
    List<String> others =
        Arrays.asList(
            null,
            "",
            "0",
            "00",
            "+",
            "999999999999999",
            "9999999999999999",
            "12345678901234567",
            "anonymous",
            "+3538é");
    double otherShare = pickElement(random, List.of(0.0, 0.0, 0.02, 0.7));
    List<String> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      values.add(
          random.nextDouble() < otherShare
              ? pickElement(random, others)
              : "+3538" + 37L * random.nextInt(cardinality));
    }
    return VectorBuilder.buildVector(DataType.TEXT, values);
  }

  private static Object generateValue(Random random, DataType type, int shift) {
    long number = random.nextLong() >> shift;
    return switch (type.kind()) {
      case BOOLEAN -> number & 1;
      case SMALLINT -> (long) (short) number;
      case INTEGER -> (long) (int) number;
      case DECIMAL -> number % 1_000_000_000_000_000_000L;
      case TIMESTAMP, TIMESTAMPTZ -> random.nextLong(-1000, 1000) * (1L << random.nextInt(18, 30));
      case NUMERIC -> BigDecimal.valueOf(number, random.nextInt(3));
      case DOUBLE ->
          shift == 0 && random.nextInt(8) == 0
              ? SPECIAL_DOUBLES[random.nextInt(5)]
              : (int) number / 4.0;
      case TEXT ->
          List.of("", "é", "a shared prefix ").get(random.nextInt(3))
              + Long.toString(number, 36).substring(1);
      default -> shift == 0 && random.nextInt(8) == 0 ? Long.MAX_VALUE + random.nextInt(2) : number;
    };
  }

  public static <T> T pickElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public static List<List<Object>> listRows(List<Batch> batches) {
    List<List<Object>> rows = new ArrayList<>();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        List<Object> values = new ArrayList<>();
        for (Vector column : batch.columns()) {
          Object value = column.getValue(row);
          values.add(value instanceof Double number ? (Object) (number + 0.0) : value);
        }
        rows.add(values);
      }
    }
    return rows;
  }

  public static List<SortKey> generateOrder(Random random, int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  public static Comparator<List<Object>> createComparator(List<SortKey> order) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : order) {
      Comparator<Object> values = key.descending() ? VALUE_ORDER.reversed() : VALUE_ORDER;
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return comparator;
  }
}
