package dev.skipline.engine.partition;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.vector.TextDictionary;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Radix-partitions a batch into {@link PackedRows}. Every node assigns a key to the same partition.
 */
public final class RowPacker {
  /** The row numbers ordered by partition. */
  private final int[] rows;

  /** The end in {@link #rows} of each partition that has any. */
  private final IntArrayList ends = new IntArrayList();

  private final LongArrayList headers = new LongArrayList();

  private RowPacker(int partition, int rowCount) {
    rows = Vectors.createSequence(0, rowCount);
    ends.add(rowCount);
    headers.add(((long) partition << 32) + rowCount);
  }

  private RowPacker(long[] hashes) {
    int[] offsets = new int[PackedRows.PARTITION_COUNT];
    rows = sortByPartition(hashes, offsets);
    for (int partition = 0, start = 0; partition < offsets.length; start = offsets[partition++]) {
      if (offsets[partition] > start) {
        ends.add(offsets[partition]);
        headers.add(((long) partition << 32) + offsets[partition] - start);
      }
    }
  }

  /**
   * Returns the packed form of {@code batch}, whose first {@code keyCount} columns are its keys.
   */
  public static Batch packBatch(Batch batch, int keyCount) {
    return packBatch(
        batch, KeyHashes.hashRows(batch.columns().subList(0, keyCount), batch.rowCount()));
  }

  /** Returns a hash of {@code partition}, for rows that are not assigned by their keys. */
  public static long toHash(int partition) {
    return (long) partition << (Long.SIZE - PackedRows.PARTITION_BITS);
  }

  /** Packs each row into the partition of its hash. Rows keep their order within a partition. */
  public static Batch packBatch(Batch batch, long[] hashes) {
    return new RowPacker(hashes).packColumns(batch.columns().stream().map(ColumnLayout::of).toList());
  }

  /**
   * Packs all rows, at least one, into one cell of {@code partition}.
   *
   * @param types the column types; longs in a TEXT column are strings as {@link NumericText} packs
   *     them
   * @param compactsText whether every reader of the cell knows the forms of protocol 5
   */
  public static PackedRows packCell(
      int partition, Batch batch, List<DataType> types, boolean compactsText) {
    List<ColumnLayout> columns = new ArrayList<>(types.size());
    for (Vector column : batch.columns()) {
      boolean isText = types.get(columns.size()).getRepresentation() == Representation.TEXT;
      columns.add(isText ? ColumnLayout.ofText(column, compactsText) : ColumnLayout.of(column));
    }
    return new PackedRows(new RowPacker(partition, batch.rowCount()).packColumns(columns), 0);
  }

  private static int[] sortByPartition(long[] hashes, int[] offsets) {
    for (long hash : hashes) {
      offsets[PackedRows.selectPartition(hash)]++;
    }
    Vectors.convertCountsToOffsets(offsets);
    int[] sorted = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      sorted[offsets[PackedRows.selectPartition(hashes[row])]++] = row;
    }
    return sorted;
  }

  private int getStart(int cell) {
    return cell == 0 ? 0 : ends.getInt(cell - 1);
  }

  /** {@code dictionary} precedes the numbers in each cell, as do the strings of {@code text}. */
  private record ColumnLayout(
      @Nullable TextVector text,
      byte[] dictionary,
      boolean @Nullable [] nulls,
      long[] numbers,
      long base,
      int width,
      int format) {
    static ColumnLayout of(Vector original) {
      return of(
          original instanceof ObjectVector objects ? ObjectCodec.encodeValues(objects) : original,
          ByteArrays.EMPTY_ARRAY,
          0);
    }

    static ColumnLayout ofText(Vector column, boolean compactsText) {
      if (column instanceof LongVector packed) {
        return compactsText
            ? of(packed, ByteArrays.EMPTY_ARRAY, PackedRows.PACKED_TEXT)
            : of(NumericText.unpackRows(packed));
      }
      TextDictionary dictionary =
          compactsText ? TextDictionary.find((TextVector) column, column.size()) : null;
      return dictionary == null
          ? of(column)
          : of(
              new LongVector(
                  column.size(), Vectors.widenToLongs(dictionary.codes()), column.nulls()),
              encodeDictionary(dictionary.values()),
              PackedRows.DICTIONARY);
    }

    private static ColumnLayout of(Vector column, byte[] dictionary, int textFormat) {
      long[] numbers = toNumbers(column);
      long base = DenseKernels.findGreatest(numbers, column.size(), -1);
      long range = DenseKernels.findGreatest(numbers, column.size(), 0) - base;
      return new ColumnLayout(
          column instanceof TextVector text ? text : null,
          dictionary,
          column.nulls(),
          numbers,
          base,
          Long.BYTES - Long.numberOfLeadingZeros(range) / Byte.SIZE,
          textFormat | (column.nulls() == null ? 0 : PackedRows.HAS_NULLS));
    }
  }

  private static byte[] encodeDictionary(TextVector values) {
    ByteBuffer buffer =
        ByteBuffer.allocate(
                (int) Vectors.countTextBytes(values) + Character.BYTES * (values.size() + 1))
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int code = 0; code < values.size(); code++) {
      buffer.put(values.bytes(), values.starts()[code], values.getLength(code));
    }
    for (int code = 0; code < values.size(); code++) {
      buffer.putChar((char) values.getLength(code));
    }
    return buffer.putChar((char) values.size()).array();
  }

  private Batch packColumns(List<ColumnLayout> columns) {
    int cellCount = ends.size();
    int[] starts = new int[cellCount];
    long byteCount = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      starts[cell] = (int) byteCount;
      for (ColumnLayout column : columns) {
        byteCount += countBytes(column, getStart(cell), ends.getInt(cell));
      }
    }
    byte[] bytes = new byte[Math.toIntExact(byteCount)];
    int[] offsets = starts.clone();
    // One column at a time, so that the source of the random reads stays in the cache.
    for (ColumnLayout column : columns) {
      for (int cell = 0; cell < cellCount; cell++) {
        offsets[cell] =
            writeColumn(column, getStart(cell), ends.getInt(cell), bytes, offsets[cell]);
      }
    }
    Vector cells = new TextVector(cellCount, bytes, starts, offsets, null);
    Vector counts = LongVector.of(headers.toLongArray());
    return new Batch(
        cellCount, columns.size() == 2 ? List.of(cells, counts, counts) : List.of(cells, counts));
  }

  private long countBytes(ColumnLayout column, int from, int to) {
    long byteCount =
        PackedRows.TRAILER_BYTES + column.dictionary.length + (to - from) * (column.width + (column.nulls == null ? 0L : 1L));
    for (int i = from; column.text != null && i < to; i++) {
      byteCount += column.numbers[rows[i]];
    }
    return byteCount;
  }

  private int writeColumn(ColumnLayout column, int from, int to, byte[] target, int offset) {
    int end = column.text == null ? offset : writeText(column.text, from, to, target, offset);
    if (column.dictionary.length > 0) {
      System.arraycopy(column.dictionary, 0, target, end, column.dictionary.length);
      end += column.dictionary.length;
    }
    for (int i = from; column.nulls != null && i < to; i++) {
      target[end++] = (byte) (column.nulls[rows[i]] ? 1 : 0);
    }
    if (column.width > 0) {
      end = writeNumbers(column.numbers, from, to, column.base, column.width, target, end);
    }
    LittleEndian.putLong(target, end, column.base);
    target[end + Long.BYTES] = (byte) column.width;
    target[end + Long.BYTES + 1] = (byte) column.format;
    return end + PackedRows.TRAILER_BYTES;
  }

  static long[] toNumbers(Vector column) {
    if (column instanceof LongVector longs) {
      return longs.values();
    }
    long[] numbers = new long[column.size()];
    if (column instanceof TextVector text) {
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] = text.getLength(row);
      }
    } else {
      double[] values = ((DoubleVector) column).values();
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] = Double.doubleToRawLongBits(values[row]);
      }
    }
    return numbers;
  }

  private int writeText(TextVector text, int from, int to, byte[] target, int offset) {
    int end = offset;
    for (int i = from; i < to; i++) {
      int length = text.getLength(rows[i]);
      Vectors.copyText(text.bytes(), text.starts()[rows[i]], target, end, length);
      end += length;
    }
    return end;
  }

  private int writeNumbers(
      long[] numbers, int from, int to, long base, int width, byte[] target, int offset) {
    for (int i = from; i < to; i++) {
      LittleEndian.putLong(target, offset + (i - from) * width, numbers[rows[i]] - base);
    }
    return offset + (to - from) * width;
  }
}
