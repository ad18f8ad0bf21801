package dev.skipline.benchmark.micro;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Simulates min/max pruning of one generated load under several row orders and unit sizes, and
 * prints the mean number of rows left to read. Argument: rows per load.
 */
public final class LayoutStudy {
  private static final int[] UNIT_SIZES = {256, 1024, 4096, 16_384, 65_536};
  private static final int QUERY_COUNT = 200;
  private static final int TOWERS_PER_QUERY = 81;
  private static final int CURVE_BITS = 16;

  private LayoutStudy() {}

  public static void main(String[] arguments) {
    int rowCount = Integer.parseInt(arguments[0]);
    Dataset dataset = SampleRows.createDataset(Dataset.MIN_COLUMN_COUNT, rowCount);
    int[] towers = generateOffsets(dataset, CallFields.TOWER_ID);
    int[] subscribers = generateOffsets(dataset, CallFields.SUBSCRIBER_ID);
    IntUnaryOperator x = scaleToCurve(towers);
    IntUnaryOperator y = scaleToCurve(subscribers);
    Map<String, IntToLongFunction> orders = new LinkedHashMap<>();
    orders.put("arrival", _ -> 0);
    orders.put("tower", row -> towers[row]);
    orders.put("subscriber", row -> subscribers[row]);
    orders.put(
        "Z-order",
        row ->
            Long.expand(x.applyAsInt(row), 0xAAAAAAAAL)
                | Long.expand(y.applyAsInt(row), 0x55555555L));
    orders.put("Hilbert", row -> computeHilbertIndex(x.applyAsInt(row), y.applyAsInt(row)));
    System.out.println(
        "matching rows, then rows read with units of " + Arrays.toString(UNIT_SIZES));
    long[] sortedRows = new long[rowCount];
    orders.forEach((name, key) -> {
      Arrays.setAll(sortedRows, row -> (key.applyAsLong(row) << 31) | row);
      Arrays.sort(sortedRows);
      System.out.printf(
          "%-10s  towers %s  subscriber %s%n",
          name,
          countRowsRead(towers, sortedRows, TOWERS_PER_QUERY),
          countRowsRead(subscribers, sortedRows, 1));
    });
  }

  private static int[] generateOffsets(Dataset dataset, Field field) {
    long[] codes = SampleRows.generateCodes(dataset, field);
    long minimum = Arrays.stream(codes).min().orElseThrow();
    return Arrays.stream(codes).mapToInt(code -> (int) (code - minimum)).toArray();
  }

  private static IntUnaryOperator scaleToCurve(int[] values) {
    long range = Arrays.stream(values).max().orElseThrow() + 1L;
    return row -> (int) (((long) values[row] << CURVE_BITS) / range);
  }

  private static long computeHilbertIndex(int column, int row) {
    int x = column;
    int y = row;
    long index = 0;
    for (int bit = CURVE_BITS - 1; bit >= 0; bit--) {
      int right = (x >>> bit) & 1;
      int top = (y >>> bit) & 1;
      index = 4 * index + ((3 * right) ^ top);
      if (top == 0) {
        int reflectedX = x ^ -right;
        x = y ^ -right;
        y = reflectedX;
      }
    }
    return index;
  }

  /** Queries uniformly drawn ranges of {@code rangeLength} values. */
  private static List<Long> countRowsRead(int[] values, long[] sortedRows, int rangeLength) {
    int[] ordered =
        Arrays.stream(sortedRows).mapToInt(row -> values[(int) row & Integer.MAX_VALUE]).toArray();
    int[] histogram = new int[Arrays.stream(values).max().orElseThrow() + 1];
    Arrays.stream(values).forEach(value -> histogram[value]++);
    int[] lows =
        new SplittableRandom(1).ints(QUERY_COUNT, 0, histogram.length - rangeLength).toArray();
    List<Long> means = new ArrayList<>();
    means.add(
        Arrays.stream(lows)
                .flatMap(low -> Arrays.stream(histogram, low, low + rangeLength))
                .asLongStream()
                .sum()
            / QUERY_COUNT);
    for (int unitSize : UNIT_SIZES) {
      long total = 0;
      for (int from = 0; from < ordered.length; from += unitSize) {
        var unit =
            Arrays.stream(ordered, from, Math.min(ordered.length, from + unitSize))
                .summaryStatistics();
        for (int low : lows) {
          total += unit.getMax() >= low && unit.getMin() < low + rangeLength ? unit.getCount() : 0;
        }
      }
      means.add(total / QUERY_COUNT);
    }
    return means;
  }
}
