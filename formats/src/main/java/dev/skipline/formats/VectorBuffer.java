package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays behind one vector at a time. Loads process a column at a time, and reusing its arrays
 * for the next column keeps them in the CPU cache and off the garbage collector. Each getter
 * returns an array of at least the given length, and keeps its content when it has to grow.
 */
public final class VectorBuffer {
  private static final int MAX_BYTES = 1 << 30;

  private long[] longs = {};
  private double[] doubles = {};
  private int[] starts = {};
  private int[] ends = {};
  private boolean[] nulls = {};
  private byte[] bytes = {};

  private byte[] codes = {};
  private byte[] valueCodes = {};

  public long[] getLongs(int length) {
    longs = LongArrays.grow(longs, length);
    return longs;
  }

  public double[] getDoubles(int length) {
    doubles = DoubleArrays.grow(doubles, length);
    return doubles;
  }

  private int[] getStarts(int length) {
    starts = IntArrays.grow(starts, length);
    return starts;
  }

  private int[] getEnds(int length) {
    ends = IntArrays.grow(ends, length);
    return ends;
  }

  public boolean[] getNulls(int length) {
    nulls = BooleanArrays.grow(nulls, length);
    return nulls;
  }

  /** Returns the {@link ShortCodes} of a whole column. */
  public byte[] getCodes(int count) {
    codes = ByteArrays.grow(codes, ShortCodes.computeCapacity(count));
    return codes;
  }

  /**
   * Returns {@link ShortCodes} for the values of one page or slice, before its NULLs are inserted.
   */
  public byte[] getValueCodes(int count) {
    valueCodes = ByteArrays.grow(valueCodes, ShortCodes.computeCapacity(count));
    return valueCodes;
  }

  public byte[] getBytes(long length) {
    if (length > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "one column of a row group or segment exceeds 1 GiB");
    }
    bytes = ByteArrays.grow(bytes, (int) length);
    return bytes;
  }

  /**
   * Returns the vector whose values are {@code words}: integers, the bits of doubles, or {@code
   * start << 32 | end} of ranges in {@link #getBytes}.
   */
  public Vector convertWords(
      Representation representation, long[] words, int count, boolean @Nullable [] nullFlags) {
    return switch (representation) {
      case LONG -> new LongVector(count, words, nullFlags);
      case DOUBLE -> {
        double[] values = getDoubles(count);
        for (int row = 0; row < count; row++) {
          values[row] = Double.longBitsToDouble(words[row]);
        }
        yield new DoubleVector(count, values, nullFlags);
      }
      case TEXT -> {
        int[] rangeStarts = getStarts(count);
        int[] rangeEnds = getEnds(count);
        for (int row = 0; row < count; row++) {
          rangeStarts[row] = (int) (words[row] >>> Integer.SIZE);
          rangeEnds[row] = (int) words[row];
        }
        yield new TextVector(count, bytes, rangeStarts, rangeEnds, nullFlags);
      }
      case OBJECT -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }

  /** Returns the rows {@code rows[from..from + count)} of {@code source}, backed by this buffer. */
  public Vector selectRows(Vector source, int[] rows, int from, int count) {
    boolean[] sourceNulls = source.nulls();
    boolean[] selectedNulls =
        sourceNulls == null ? null : selectNulls(sourceNulls, rows, from, count);
    return selectValues(source, rows, from, count, selectedNulls);
  }

  /** Does the same with {@code selectedNulls} in place of the source's NULL flags. */
  public Vector selectValues(
      Vector source, int[] rows, int from, int count, boolean @Nullable [] selectedNulls) {
    return switch (source) {
      case LongVector vector ->
          new LongVector(count, selectLongs(vector.values(), rows, from, count), selectedNulls);
      case DoubleVector vector ->
          new DoubleVector(count, selectDoubles(vector.values(), rows, from, count), selectedNulls);
      case TextVector vector ->
          new TextVector(
              count,
              vector.bytes(),
              selectInts(vector.starts(), rows, from, count, getStarts(count)),
              selectInts(vector.ends(), rows, from, count, getEnds(count)),
              selectedNulls);
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }

  private long[] selectLongs(long[] source, int[] rows, int from, int count) {
    long[] selected = getLongs(count);
    for (int i = 0; i < count; i++) {
      selected[i] = source[rows[from + i]];
    }
    return selected;
  }

  private double[] selectDoubles(double[] source, int[] rows, int from, int count) {
    double[] selected = getDoubles(count);
    for (int i = 0; i < count; i++) {
      selected[i] = source[rows[from + i]];
    }
    return selected;
  }

  private static int[] selectInts(int[] source, int[] rows, int from, int count, int[] selected) {
    for (int i = 0; i < count; i++) {
      selected[i] = source[rows[from + i]];
    }
    return selected;
  }

  private boolean[] selectNulls(boolean[] source, int[] rows, int from, int count) {
    boolean[] selected = getNulls(count);
    for (int i = 0; i < count; i++) {
      selected[i] = source[rows[from + i]];
    }
    return selected;
  }
}
