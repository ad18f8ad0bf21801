package dev.skipline.engine.collect;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.TextVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/** The bytes {@code [start, end)} of a serialized list or set. */
public record ByteRange(byte[] bytes, int start, int end) {
  private static final long MAX_BYTES = 1 << 30;

  int getLength() {
    return end - start;
  }

  public static int checkSize(long byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY, "values collected by an aggregate exceed 1 GiB");
    }
    return (int) byteCount;
  }

  static long sumLengths(List<ByteRange> ranges) {
    long byteCount = 0;
    for (ByteRange range : ranges) {
      byteCount += range.getLength();
    }
    return byteCount;
  }

  static byte[] concatenate(List<ByteRange> ranges) {
    byte[] target = new byte[checkSize(sumLengths(ranges))];
    int offset = 0;
    for (ByteRange range : ranges) {
      System.arraycopy(range.bytes, range.start, target, offset, range.getLength());
      offset += range.getLength();
    }
    return target;
  }

  /**
   * Returns a vector with the concatenated ranges of each row.
   *
   * @param charge accounts for bytes while they are copied; its arguments add up to 0
   */
  public static TextVector concatenateRows(
      int rowCount, IntFunction<List<ByteRange>> rangesByRow, LongConsumer charge) {
    return concatenateRows(rowCount, _ -> 0, rangesByRow, charge);
  }

  /** Also leaves {@code prefixBytesByRow} at the start of each row, for the caller to write. */
  static TextVector concatenateRows(
      int rowCount,
      IntToLongFunction prefixBytesByRow,
      IntFunction<List<ByteRange>> rangesByRow,
      LongConsumer charge) {
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    List<ByteRange> allRanges = new ArrayList<>();
    IntArrayList offsets = new IntArrayList();
    int byteCount = 0;
    int chargedBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      starts[row] = byteCount;
      byteCount = checkSize(byteCount + prefixBytesByRow.applyAsLong(row));
      List<ByteRange> ranges = rangesByRow.apply(row);
      if (!ranges.isEmpty()) {
        for (ByteRange range : ranges) {
          allRanges.add(range);
          offsets.add(byteCount);
          byteCount = checkSize((long) byteCount + range.getLength());
        }
        charge.accept(byteCount - chargedBytes);
        chargedBytes = byteCount;
      }
      ends[row] = byteCount;
    }
    charge.accept(byteCount - chargedBytes);
    byte[] bytes = new byte[byteCount];
    for (int i = 0; i < allRanges.size(); i++) {
      ByteRange range = allRanges.get(i);
      System.arraycopy(range.bytes, range.start, bytes, offsets.getInt(i), range.getLength());
    }
    charge.accept(-byteCount);
    return new TextVector(rowCount, bytes, starts, ends, null);
  }
}
