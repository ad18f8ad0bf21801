package dev.skipline.cluster.input;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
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

  public long[] getLongs(int length) {
    if (longs.length < length) {
      longs = Arrays.copyOf(longs, computeCapacity(longs.length, length));
    }
    return longs;
  }

  public double[] getDoubles(int length) {
    if (doubles.length < length) {
      doubles = Arrays.copyOf(doubles, computeCapacity(doubles.length, length));
    }
    return doubles;
  }

  public int[] getStarts(int length) {
    if (starts.length < length) {
      starts = Arrays.copyOf(starts, computeCapacity(starts.length, length));
    }
    return starts;
  }

  public int[] getEnds(int length) {
    if (ends.length < length) {
      ends = Arrays.copyOf(ends, computeCapacity(ends.length, length));
    }
    return ends;
  }

  public boolean[] getNulls(int length) {
    if (nulls.length < length) {
      nulls = Arrays.copyOf(nulls, computeCapacity(nulls.length, length));
    }
    return nulls;
  }

  public byte[] getBytes(long length) {
    if (length > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "one column of a row group or segment exceeds 1 GiB");
    }
    if (bytes.length < length) {
      bytes = Arrays.copyOf(bytes, computeCapacity(bytes.length, (int) length));
    }
    return bytes;
  }

  /**
   * Returns the vector whose values are the words in {@link #getLongs}: integers, the bits of
   * doubles, or {@code start << 32 | end} of ranges in {@link #getBytes}.
   */
  public Vector convertWords(
      Representation representation, int count, boolean @Nullable [] nullFlags) {
    long[] words = longs;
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
    return switch (source) {
      case LongVector vector -> {
        long[] values = vector.values();
        long[] selected = getLongs(count);
        for (int i = 0; i < count; i++) {
          selected[i] = values[rows[from + i]];
        }
        yield new LongVector(count, selected, selectedNulls);
      }
      case DoubleVector vector -> {
        double[] values = vector.values();
        double[] selected = getDoubles(count);
        for (int i = 0; i < count; i++) {
          selected[i] = values[rows[from + i]];
        }
        yield new DoubleVector(count, selected, selectedNulls);
      }
      case TextVector vector -> {
        int[] selectedStarts = getStarts(count);
        int[] selectedEnds = getEnds(count);
        for (int i = 0; i < count; i++) {
          int row = rows[from + i];
          selectedStarts[i] = vector.starts()[row];
          selectedEnds[i] = vector.ends()[row];
        }
        yield new TextVector(count, vector.bytes(), selectedStarts, selectedEnds, selectedNulls);
      }
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }

  public boolean[] selectNulls(boolean[] source, int[] rows, int from, int count) {
    boolean[] selected = getNulls(count);
    for (int i = 0; i < count; i++) {
      selected[i] = source[rows[from + i]];
    }
    return selected;
  }

  private static int computeCapacity(int capacity, int length) {
    return Math.max(length, capacity + capacity / 2);
  }
}
