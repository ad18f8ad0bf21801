package dev.skipline.broker.topgroups;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Chooses the values at which a text key is divided, from the groups of a sample. They include each
 * value that may be in a group of at least {@code threshold} rows, and leave gaps whose groups are
 * well below that.
 *
 * @param sample the keys and then the row count of each group
 */
record RangeSplitter(Batch sample, long threshold) {
  /** Allows for the errors of the sample, and for differences between days and hours. */
  private static final int SAFETY_FACTOR = 4;

  /** The threshold is the count of the group at {@code rank}, or 0 if there are fewer groups. */
  static RangeSplitter atRank(Batch sample, int rank) {
    long[] counts = Arrays.copyOf(getCounts(sample), sample.rowCount());
    Arrays.sort(counts);
    return new RangeSplitter(sample, counts.length < rank ? 0 : counts[counts.length - rank]);
  }

  private static long[] getCounts(Batch sample) {
    return ((LongVector) sample.columns().getLast()).values();
  }

  /** Returns ascending values of the key at {@code keyIndex}. */
  TextVector chooseValues(int keyIndex) {
    TextVector text = (TextVector) sample.getColumn(keyIndex);
    long[] counts = getCounts(sample);
    int[] rows = IntStream.range(0, sample.rowCount()).filter(row -> !text.isNull(row)).toArray();
    IntArrays.unstableSort(rows, text::compareRows);
    IntArrayList valueRows = new IntArrayList();
    long[] totals = new long[rows.length];
    long[] maxima = new long[rows.length];
    for (int row : rows) {
      if (valueRows.isEmpty() || text.compareRows(valueRows.topInt(), row) != 0) {
        valueRows.add(row);
      }
      int value = valueRows.size() - 1;
      totals[value] += counts[row];
      maxima[value] = Math.max(maxima[value], counts[row]);
    }
    // The share of a value's rows in its largest group, which only frequent values show.
    double frequentTotal = 1;
    double frequentMaxima = 1;
    for (int value = 0; value < valueRows.size(); value++) {
      if (totals[value] >= threshold) {
        frequentTotal += totals[value];
        frequentMaxima += maxima[value];
      }
    }
    double maxWeight = (double) threshold / SAFETY_FACTOR;
    IntArrayList chosenRows = new IntArrayList();
    double gapWeight = 0;
    for (int value = 0; value < valueRows.size(); value++) {
      gapWeight += totals[value] * frequentMaxima / frequentTotal;
      if (gapWeight >= maxWeight || maxima[value] >= maxWeight) {
        chosenRows.add(valueRows.getInt(value));
        gapWeight = 0;
      }
    }
    return (TextVector)
        Vectors.compactText(text.selectRows(chosenRows.elements(), chosenRows.size()));
  }
}
