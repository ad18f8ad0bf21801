package dev.skipline.engine.histogram;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;

/** The distribution of a histogram of reversible sort keys. */
final class SortKeyDistribution implements Distribution {
  private static final long NEGATIVE_ZERO_KEY = SortKeys.fromDoubleWithSignedZero(-0.0);

  private final DataType type;
  private final Histogram histogram;
  private final HistogramSearch search;

  SortKeyDistribution(DataType type, Histogram histogram) {
    this.type = type;
    this.histogram = histogram;
    search = new HistogramSearch(histogram);
  }

  @Override
  public long countValues() {
    return search.countValues();
  }

  @Override
  public Vector selectRanks(long[] ranks) {
    return Vectors.fromSortKeys(type, ranks.length, search.selectRanks(ranks), null);
  }

  @Override
  public Object findMode(boolean descending) {
    ModeFinder finder = new ModeFinder(type.kind().isFloatingPoint(), descending);
    HistogramSearch.readDistinctEntries(
        histogram,
        (values, counts, entryCount) -> {
          for (int i = 0; i < entryCount; i++) {
            finder.addKey(values[i], counts == null ? 1 : counts[i]);
          }
        });
    return requireNonNull(
        Vectors.fromSortKeys(type, 1, new long[] {finder.modeKey}, null).getValue(0));
  }

  private static final class ModeFinder {
    private final boolean isFloatingPoint;
    private final boolean descending;
    private long modeKey;
    private long modeCount;

    /** 0.0 and -0.0 are equal values with different keys. */
    private long zeroCount;

    ModeFinder(boolean isFloatingPoint, boolean descending) {
      this.isFloatingPoint = isFloatingPoint;
      this.descending = descending;
    }

    void addKey(long key, long keyCount) {
      long count = keyCount;
      if (isFloatingPoint && (key == 0 || key == NEGATIVE_ZERO_KEY)) {
        zeroCount += keyCount;
        count = zeroCount;
      }
      if (count > modeCount || (count == modeCount && (key > modeKey) == descending)) {
        modeKey = key;
        modeCount = count;
      }
    }
  }
}
