package dev.skipline.engine.vector;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Conversions and copies of vectors that several operators share. */
public final class Vectors {
  /** The most rows that an operator puts in one output batch. */
  public static final int MAX_OUTPUT_ROWS = 1 << 15;

  private Vectors() {}

  /** Whether {@link #toSortKeys} accepts vectors of {@code type}. */
  public static boolean hasSortKeys(DataType type) {
    return type.getRepresentation() == Representation.LONG
        || type.getRepresentation() == Representation.DOUBLE;
  }

  /** Returns the sort keys of a LONG or DOUBLE vector. The caller must not modify them. */
  public static long[] toSortKeys(Vector vector) {
    return convertToSortKeys(vector, false);
  }

  /** Like {@link #toSortKeys}, but -0.0 precedes 0.0, so that {@link #fromSortKeys} restores it. */
  public static long[] toReversibleSortKeys(Vector vector) {
    return convertToSortKeys(vector, true);
  }

  private static long[] convertToSortKeys(Vector vector, boolean keepsSignedZero) {
    if (vector instanceof LongVector longs) {
      return longs.values();
    }
    double[] values = ((DoubleVector) vector).values();
    long[] keys = new long[vector.size()];
    DenseKernels.convertToSortKeys(values, keys.length, keepsSignedZero, keys);
    return keys;
  }

  /** The inverse of {@link #toReversibleSortKeys}; the result may share {@code keys}. */
  public static Vector fromSortKeys(
      DataType type, int size, long[] keys, boolean @Nullable [] nulls) {
    if (type.getRepresentation() == Representation.LONG) {
      return new LongVector(size, keys, nulls);
    }
    double[] values = new double[size];
    for (int row = 0; row < size; row++) {
      values[row] = SortKeys.toDouble(keys[row]);
    }
    return new DoubleVector(size, values, nulls);
  }

  /** Whether {@code row} holds 0.0 or -0.0, which a sort key or a synopsis does not tell apart. */
  public static boolean isFloatingPointZero(Vector vector, int row) {
    return vector instanceof DoubleVector doubles
        && !doubles.isNull(row)
        && doubles.values()[row] == 0;
  }

  public static List<DataType> getTypes(List<? extends Expression> expressions) {
    List<DataType> types = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      types.add(expression.type());
    }
    return types;
  }

  /** Returns {@code from, from + 1, ...} with {@code count} elements. */
  public static int[] createSequence(int from, int count) {
    int[] sequence = new int[count];
    for (int i = 0; i < count; i++) {
      sequence[i] = from + i;
    }
    return sequence;
  }

  public static int[] repeatValue(int value, int count) {
    int[] repeated = new int[count];
    Arrays.fill(repeated, value);
    return repeated;
  }

  public static long[] widenToLongs(int[] values) {
    long[] widened = new long[values.length];
    for (int i = 0; i < values.length; i++) {
      widened[i] = values[i];
    }
    return widened;
  }

  /** Replaces each count by the sum of the counts before it, as a counting sort needs. */
  public static void convertCountsToOffsets(int[] counts) {
    int offset = 0;
    for (int i = 0; i < counts.length; i++) {
      int count = counts[i];
      counts[i] = offset;
      offset += count;
    }
  }

  /**
   * Like {@link System#arraycopy}, which costs several times as much for the 8 to 16 bytes of a
   * typical identifier.
   */
  public static void copyText(byte[] source, int start, byte[] target, int offset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      long tail = LittleEndian.getLong(source, start + length - Long.BYTES);
      LittleEndian.putLong(target, offset, LittleEndian.getLong(source, start));
      LittleEndian.putLong(target, offset + length - Long.BYTES, tail);
    } else {
      System.arraycopy(source, start, target, offset, length);
    }
  }

  /** Like {@link Arrays#equals}, but without a branch on the length from 8 to 32 bytes. */
  public static boolean areBytesEqual(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    if (length < Long.BYTES || length > 4 * Long.BYTES) {
      return Arrays.equals(
          left, leftStart, leftStart + length, right, rightStart, rightStart + length);
    }
    int span = length - Long.BYTES;
    int step = Math.min(span, Long.BYTES);
    return (findDifferences(left, leftStart, right, rightStart, span)
            | findDifferences(left, leftStart + step, right, rightStart + step, span - 2 * step))
        == 0;
  }

  /** Compares the longs at the offsets, and those {@code distance} bytes from them. */
  private static long findDifferences(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int distance) {
    return (LittleEndian.getLong(left, leftOffset) ^ LittleEndian.getLong(right, rightOffset))
        | (LittleEndian.getLong(left, leftOffset + distance)
            ^ LittleEndian.getLong(right, rightOffset + distance));
  }

  public static int countNulls(Vector vector) {
    return vector.nulls() == null ? 0 : DenseKernels.countFlags(vector.nulls(), vector.size());
  }

  /** Returns the total length of the rows, counting shared bytes once per row. */
  public static long countTextBytes(TextVector text) {
    long byteCount = 0;
    for (int row = 0; row < text.size(); row++) {
      byteCount += text.getLength(row);
    }
    return byteCount;
  }

  public static List<@Nullable Object> boxValues(Vector vector) {
    List<@Nullable Object> values = new ArrayList<>(vector.size());
    for (int row = 0; row < vector.size(); row++) {
      values.add(vector.getValue(row));
    }
    return values;
  }

  /** Returns {@code batch} with copies of the text columns that retain mostly unused bytes. */
  public static Batch compactText(Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    columns.replaceAll(Vectors::compactText);
    return new Batch(batch.rowCount(), columns);
  }

  public static Vector compactText(Vector vector) {
    if (!(vector instanceof TextVector text)) {
      return vector;
    }
    long usedBytes = countTextBytes(text);
    if (2 * usedBytes >= text.bytes().length) {
      return text;
    }
    byte[] bytes = new byte[(int) usedBytes];
    int[] starts = new int[text.size()];
    int[] ends = new int[text.size()];
    int offset = 0;
    for (int row = 0; row < text.size(); row++) {
      copyText(text.bytes(), text.starts()[row], bytes, offset, text.getLength(row));
      starts[row] = offset;
      offset += text.getLength(row);
      ends[row] = offset;
    }
    return new TextVector(text.size(), bytes, starts, ends, text.nulls());
  }

  /** Copies the rows of all {@code batches} into one batch. */
  public static Batch concatenateBatches(List<DataType> types, List<Batch> batches) {
    int rowCount = 0;
    for (Batch batch : batches) {
      rowCount = Math.addExact(rowCount, batch.rowCount());
    }
    List<Vector> columns = new ArrayList<>(types.size());
    for (int column = 0; column < types.size(); column++) {
      int index = column;
      columns.add(
          VectorConcatenation.concatenateVectors(
              types.get(column),
              batches.stream()
                  .filter(batch -> batch.rowCount() > 0)
                  .map(batch -> batch.getColumn(index))
                  .toList(),
              rowCount));
    }
    return new Batch(rowCount, columns);
  }

  /** Returns the rows of {@code dictionary} that {@code codes} index, in scratch arrays. */
  public static Vector selectByCodes(Vector dictionary, LongVector codes) {
    long[] values = codes.values();
    int[] rows = ScratchArrays.takeUninitializedInts(codes.size());
    for (int row = 0, count = codes.size(); row < count; row++) {
      rows[row] = (int) values[row];
    }
    return ScratchArrays.selectRows(dictionary, rows, codes.size());
  }

  /** Returns the {@code rows} of a nonempty vector, and NULL for each negative index. */
  public static Vector selectRowsOrNull(Vector values, int[] rows) {
    int[] indexes = new int[rows.length];
    boolean[] nulls = new boolean[rows.length];
    for (int i = 0; i < rows.length; i++) {
      indexes[i] = Math.max(0, rows[i]);
      nulls[i] = rows[i] < 0 || values.isNull(indexes[i]);
    }
    return switch (values.selectRows(indexes, rows.length)) {
      case LongVector longs -> new LongVector(rows.length, longs.values(), nulls);
      case DoubleVector doubles -> new DoubleVector(rows.length, doubles.values(), nulls);
      case TextVector text ->
          new TextVector(rows.length, text.bytes(), text.starts(), text.ends(), nulls);
      case ObjectVector objects -> objects.shareValues(rows.length, nulls);
    };
  }
}
