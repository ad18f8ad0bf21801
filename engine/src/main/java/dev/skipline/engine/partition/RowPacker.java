package dev.skipline.engine.partition;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Radix-partitions a batch into {@link PackedRows}. Every node assigns a key to the same partition.
 */
public final class RowPacker {
  private static final int[] ASCENDING_ROWS = Vectors.createSequence(0, 1 << 12);

  private static final int MAX_COPY_DISTANCE = 8;

  /**
   * How a column's numbers are written.
   *
   * @param width the width in the trailer
   * @param formatBits {@link PackedRows#BIT_PACKED}, {@link PackedRows#COPY} or 0
   */
  private record NumberForm(int width, int formatBits, @Nullable BitPacking packing) {
    long countBytes(int rowCount) {
      return packing != null
          ? packing.countBytes(rowCount)
          : formatBits == 0 ? (long) rowCount * width : 0;
    }
  }

  /** The row numbers ordered by partition. */
  private final int[] rows;

  /** The end in {@link #rows} of each partition that has any. */
  private final IntArrayList ends = new IntArrayList();

  private final LongArrayList headers = new LongArrayList();

  private RowPacker(int partition, int rowCount) {
    rows = rowCount <= ASCENDING_ROWS.length ? ASCENDING_ROWS : Vectors.createSequence(0, rowCount);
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
    return new RowPacker(hashes)
        .packColumns(batch.columns().stream().map(CellColumn::of).toList(), false);
  }

  /**
   * Packs {@code rowCount} rows, at least one, into one cell of {@code partition}.
   *
   * @param isCompact whether the numbers may have the forms of protocol 5
   */
  public static PackedRows packCell(
      int partition, int rowCount, List<CellColumn> columns, boolean isCompact) {
    return new PackedRows(new RowPacker(partition, rowCount).packColumns(columns, isCompact), 0);
  }

  private static NumberForm chooseCompactForm(List<CellColumn> columns, int index, int rowCount) {
    CellColumn column = columns.get(index);
    for (int distance = 1;
        column.width > 0 && distance <= MAX_COPY_DISTANCE && index + distance < columns.size();
        distance++) {
      if (column.equalsNumbers(columns.get(index + distance), rowCount)) {
        return new NumberForm(distance, PackedRows.COPY, null);
      }
    }
    BitPacking packing =
        BitPacking.choosePacking(column.numbers, rowCount, column.base, column.range, column.width);
    return packing == null
        ? new NumberForm(column.width, 0, null)
        : new NumberForm(packing.bitCount(), PackedRows.BIT_PACKED, packing);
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

  /** Only a sole cell can be compact. */
  private Batch packColumns(List<CellColumn> columns, boolean isCompact) {
    NumberForm[] forms = new NumberForm[columns.size()];
    Arrays.setAll(
        forms,
        index ->
            isCompact
                ? chooseCompactForm(columns, index, ends.getInt(0))
                : new NumberForm(columns.get(index).width, 0, null));
    int cellCount = ends.size();
    int[] starts = new int[cellCount];
    long byteCount = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      starts[cell] = (int) byteCount;
      for (int column = 0; column < forms.length; column++) {
        byteCount +=
            countBytes(columns.get(column), forms[column], getStart(cell), ends.getInt(cell));
      }
    }
    byte[] bytes = new byte[Math.toIntExact(byteCount)];
    int[] offsets = starts.clone();
    // One column at a time, so that the source of the random reads stays in the cache.
    for (int column = 0; column < forms.length; column++) {
      for (int cell = 0; cell < cellCount; cell++) {
        offsets[cell] =
            writeColumn(
                columns.get(column),
                forms[column],
                getStart(cell),
                ends.getInt(cell),
                bytes,
                offsets[cell]);
      }
    }
    Vector cells = new TextVector(cellCount, bytes, starts, offsets, null);
    Vector counts = LongVector.of(headers.toLongArray());
    return new Batch(
        cellCount, columns.size() == 2 ? List.of(cells, counts, counts) : List.of(cells, counts));
  }

  private long countBytes(CellColumn column, NumberForm form, int from, int to) {
    long byteCount =
        PackedRows.TRAILER_BYTES
            + column.dictionary.length
            + form.countBytes(to - from)
            + (column.nulls == null ? 0 : to - from);
    for (int i = from; column.text != null && i < to; i++) {
      byteCount += column.numbers[rows[i]];
    }
    return byteCount;
  }

  private int writeColumn(
      CellColumn column, NumberForm form, int from, int to, byte[] target, int offset) {
    int end = column.text == null ? offset : writeText(column.text, from, to, target, offset);
    if (column.dictionary.length > 0) {
      System.arraycopy(column.dictionary, 0, target, end, column.dictionary.length);
      end += column.dictionary.length;
    }
    for (int i = from; column.nulls != null && i < to; i++) {
      target[end++] = (byte) (column.nulls[rows[i]] ? 1 : 0);
    }
    if (form.packing != null) {
      end = form.packing.writeNumbers(column.numbers, to, column.base, target, end);
    } else if (form.formatBits == 0 && form.width > 0) {
      end = writeNumbers(column.numbers, from, to, column.base, column.width, target, end);
    }
    LittleEndian.putLong(target, end, column.base);
    target[end + Long.BYTES] = (byte) form.width;
    target[end + Long.BYTES + 1] = (byte) (column.format | form.formatBits);
    return end + PackedRows.TRAILER_BYTES;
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
    // The rows of a sole cell are in their original order.
    if (ends.size() == 1) {
      CellKernels.writeNumbers(numbers, to, base, width, target, offset);
    } else {
      for (int i = from; i < to; i++) {
        LittleEndian.putLong(target, offset + (i - from) * width, numbers[rows[i]] - base);
      }
    }
    return offset + (to - from) * width;
  }
}
