package dev.skipline.formats;

/** Counts the text of one column of a {@linkplain RangedRows range} while it is decoded. */
public final class ColumnLimit {
  /**
   * Longer values count even if they share their bytes with others, because runs store them without
   * a dictionary. The size of a run then bounds the decoded size of its rows.
   */
  public static final int MAX_SHORT_TEXT_BYTES = 256;

  private static final long MIN_BYTES = 4 << 20;
  private static final long MAX_BYTES = 64 << 20;

  /** The part of a task's memory per row that one column's text may take. */
  private static final int TEXT_BYTES_PER_ROW = 32;

  /** Asks for a shorter range. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int fittingRowCount;

    private ExceededException(int fittingRowCount) {
      super("a column's byte limit allows " + fittingRowCount + " rows", null, false, false);
      this.fittingRowCount = fittingRowCount;
    }

    /** Returns a positive count that is less than the range's. */
    int getFittingRowCount() {
      return fittingRowCount;
    }
  }

  private final long maxBytes;
  private long longValueBytes;

  /**
   * @param sourceBytes what is known of the column's size, as for {@link #computeReservedBytes}
   */
  public ColumnLimit(long sourceBytes, long sourceRowCount) {
    maxBytes =
        Math.clamp(
            Math.max(sourceBytes, sourceRowCount * TEXT_BYTES_PER_ROW), MIN_BYTES, MAX_BYTES);
  }

  /** Returns the bytes of one copy of a column, beyond its task's memory per row. */
  public static long computeReservedBytes(long sourceBytes) {
    return Math.clamp(sourceBytes, MIN_BYTES, MAX_BYTES);
  }

  long getMaxBytes() {
    return maxBytes;
  }

  /** Counts the rows {@code [from, to)} of the range, each {@code start << 32 | end}. */
  public void addValues(long[] ranges, int from, int to) {
    for (int row = from; row < to; row++) {
      int length = (int) ranges[row] - (int) (ranges[row] >>> Integer.SIZE);
      if (length > MAX_SHORT_TEXT_BYTES) {
        longValueBytes += length;
        checkBytes(longValueBytes, row);
      }
    }
  }

  /** Ends the range before {@code row}, unless that is its first, if it needs too many bytes. */
  public void checkBytes(long byteCount, int row) {
    if (byteCount > maxBytes && row > 0) {
      throw new ExceededException(row);
    }
  }
}
