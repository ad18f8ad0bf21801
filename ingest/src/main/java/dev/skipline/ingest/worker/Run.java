package dev.skipline.ingest.worker;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.ingest.worker.WriteProtocol.Sample;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.rpc.NodeAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** One projection's rows of one split, sorted by slot and key, in a mapped temporary file. */
final class Run {
  /** Sorting needs memory per row, so even a narrow row counts as this many bytes. */
  private static final int MIN_ROW_WEIGHT = 64;

  private static final int SAMPLE_WEIGHT = 128 << 10;

  /**
   * Hashes divide an index, so its samples only weigh the buckets. The coordinator holds them all.
   */
  private static final int INDEX_SAMPLE_WEIGHT = 512 << 10;

  private static final int MIN_SAMPLE_COUNT = 32;

  /** Rows whose key columns agree in this many bytes are divided as if they were equal. */
  private static final int MAX_KEY_COLUMN_BYTES = 512;

  /** A slice exceeds this only if it has one row. */
  static final int MAX_SLICE_BYTES = 8 << 20;

  /** Some rows of a selection, and whether they are its last. */
  record Slice(ShuffledRows rows, boolean isLast) {}

  private final long id;
  private final int rowCount;
  private final int minRowWeight;
  private final int sampleWeight;
  private final CheckedRange file;
  private final long[] columnOffsets;
  private final RunColumn slots;
  private final List<RunColumn> keyColumns = new ArrayList<>();
  private final List<Column> keys;

  /** A few long values can hold most of the bytes, so these columns are weighed exactly. */
  private final List<RunColumn> largeColumns;

  /**
   * @param columnOffsets the offset in {@code file} of each of the layout's run columns
   */
  Run(long id, ProjectionLayout layout, int rowCount, CheckedRange file, long[] columnOffsets) {
    this.id = id;
    this.rowCount = rowCount;
    this.file = file;
    this.columnOffsets = columnOffsets;
    // A rollup's columns are decoded all at once; see SegmentBuilder.estimateMemoryBytes.
    minRowWeight =
        Math.max(
            MIN_ROW_WEIGHT, layout.rollup() == null ? 0 : columnOffsets.length * Long.BYTES / 2);
    sampleWeight = layout.isIndex() ? INDEX_SAMPLE_WEIGHT : SAMPLE_WEIGHT;
    keys = layout.listRunKeys();
    largeColumns =
        LongStream.of(columnOffsets)
            .mapToObj(offset -> new RunColumn(file, offset, rowCount))
            .filter(column -> column.hasLargeText(file.getByteCount()))
            .toList();
    slots = new RunColumn(file, columnOffsets[0], rowCount);
    for (Column key : keys) {
      keyColumns.add(
          new RunColumn(file, columnOffsets[layout.listRunColumns().indexOf(key)], rowCount));
    }
  }

  /**
   * Returns bytes whose unsigned order is the order of this run's rows within a slot. They end with
   * the run ID and the row, so that even rows with equal key columns can be divided among segments.
   */
  byte[] readKey(int row) {
    ByteArrayOutputStream key = new ByteArrayOutputStream(48);
    for (int i = 0; i < keys.size(); i++) {
      RunColumn column = keyColumns.get(i);
      if (column.isNull(row)) {
        key.write(1);
        continue;
      }
      key.write(0);
      Representation representation = keys.get(i).type().getRepresentation();
      if (representation == Representation.TEXT) {
        key.writeBytes(column.readText(row));
        key.write(0); // Text never contains NUL.
      } else {
        long sortKey =
            representation == Representation.DOUBLE
                ? SortKeys.fromDouble(column.readDouble(row))
                : column.readNumber(row);
        key.writeBytes(Longs.toByteArray(sortKey ^ Long.MIN_VALUE));
      }
    }
    return Bytes.concat(
        Arrays.copyOf(key.toByteArray(), Math.min(key.size(), MAX_KEY_COLUMN_BYTES)),
        Longs.toByteArray(id),
        Longs.toByteArray(row));
  }

  /** Returns the least {@linkplain #readKey key} of an index's rows with this hash. */
  static byte[] encodeHash(int hash) {
    return Bytes.concat(new byte[1], Longs.toByteArray(hash ^ Long.MIN_VALUE));
  }

  /** Returns the hash in the {@linkplain #readKey key} of an index's row. */
  static int decodeHash(byte[] key) {
    return (int) ByteBuffer.wrap(key).getLong(1);
  }

  /**
   * Returns evenly spaced rows from a random start, which makes estimates over many runs unbiased.
   */
  List<Sample> takeSamples() {
    long weight = Math.max(file.getByteCount(), (long) rowCount * minRowWeight);
    int count = (int) Math.min(rowCount, Math.max(MIN_SAMPLE_COUNT, weight / sampleWeight));
    int start = ThreadLocalRandom.current().nextInt(rowCount);
    LongUnaryOperator sumTextBytes = end -> countLargeTextBefore((int) (end * rowCount / count));
    long evenWeight = (weight - sumTextBytes.applyAsLong(count)) / count;
    List<Sample> samples = new ArrayList<>(count);
    for (long i = 0; i < count; i++) {
      int row = (int) ((i * rowCount + start) / count);
      samples.add(
          new Sample(
              slots.readNumber(row),
              readKey(row),
              evenWeight + sumTextBytes.applyAsLong(i + 1) - sumTextBytes.applyAsLong(i)));
    }
    return samples;
  }

  /** Returns the location of this run of write {@code writeId}, which is on {@code node}. */
  WriteProtocol.RunLocation createLocation(long writeId, NodeAddress node) {
    NavigableSet<byte[]> boundKeys = new TreeSet<>(Arrays::compareUnsigned);
    for (int row = 0; row < rowCount; ) {
      boundKeys.add(readKey(row));
      row = findSlot(slots.readNumber(row) + 1);
      boundKeys.add(readKey(row - 1));
    }
    return new WriteProtocol.RunLocation(
        new WriteProtocol.RunId(writeId, id),
        node,
        TimeSlots.toDay(slots.readNumber(0)),
        TimeSlots.toDay(slots.readNumber(rowCount - 1)),
        boundKeys.first(),
        boundKeys.last());
  }

  /** Returns the selected rows after the first {@code skippedCount}, or a slice's worth of them. */
  Slice copyRows(Selection selection, int skippedCount, BitOutput output) {
    int[] selectedBounds = findRowBounds(selection);
    int remainingCount = countRows(selectedBounds) - skippedCount;
    int[] rowBounds = limitRows(selectedBounds, skippedCount, remainingCount);
    for (long bytes = estimateBytes(rowBounds);
        bytes > MAX_SLICE_BYTES && countRows(rowBounds) > 1;
        bytes = estimateBytes(rowBounds)) {
      int count = (int) Math.max(1, countRows(rowBounds) * (MAX_SLICE_BYTES * 7L / 8) / bytes);
      rowBounds = limitRows(selectedBounds, skippedCount, count);
    }
    ShuffledRows rows = packRows(rowBounds, output);
    return new Slice(rows, rows.rowCount() == remainingCount);
  }

  private static int countRows(int[] rowBounds) {
    int count = 0;
    for (int i = 0; i < rowBounds.length; i += 2) {
      count += rowBounds[i + 1] - rowBounds[i];
    }
    return count;
  }

  /** Returns the bounds of the {@code count} rows that follow the first {@code skippedCount}. */
  private static int[] limitRows(int[] rowBounds, int skippedCount, int count) {
    IntArrayList bounds = new IntArrayList();
    long start = skippedCount;
    for (int i = 0; i < rowBounds.length; i += 2) {
      int length = rowBounds[i + 1] - rowBounds[i];
      int from = Math.clamp(start, 0, length);
      int to = Math.clamp(start + count, 0, length);
      if (from < to) {
        bounds.add(rowBounds[i] + from);
        bounds.add(rowBounds[i] + to);
      }
      start -= length;
    }
    return bounds.toIntArray();
  }

  private long estimateBytes(int[] rowBounds) {
    long bytes =
        (file.getByteCount() - countLargeTextBefore(rowCount)) * countRows(rowBounds) / rowCount;
    for (int i = 0; i < rowBounds.length; i += 2) {
      bytes += countLargeTextBefore(rowBounds[i + 1]) - countLargeTextBefore(rowBounds[i]);
    }
    return bytes;
  }

  private long countLargeTextBefore(int row) {
    return largeColumns.stream().mapToLong(column -> column.countTextBytesBefore(row)).sum();
  }

  private ShuffledRows packRows(int[] rowBounds, BitOutput output) {
    int selectedCount = countRows(rowBounds);
    int[] offsets = new int[selectedCount == 0 ? 0 : columnOffsets.length];
    output.clear();
    output.reserveBits(estimateBytes(rowBounds) * (Byte.SIZE + 1));
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = output.alignToByte();
      new RunColumn(file, columnOffsets[column], rowCount)
          .copyRows(rowBounds, selectedCount, output);
    }
    return new ShuffledRows(selectedCount, offsets, output.toPaddedArray());
  }

  private int[] findRowBounds(Selection selection) {
    IntArrayList bounds = new IntArrayList();
    byte[] lowKey = selection.lowKey();
    byte[] highKey = selection.highKey();
    for (int i = 0; i < selection.slotBounds().length; i += 2) {
      int end = findSlot(selection.slotBounds()[i + 1]);
      for (int start = findSlot(selection.slotBounds()[i]); start < end; ) {
        int slotEnd =
            lowKey == null && highKey == null ? end : findSlot(slots.readNumber(start) + 1);
        int from = lowKey == null ? start : findKey(lowKey, start, slotEnd);
        int to = highKey == null ? slotEnd : findKey(highKey, from, slotEnd);
        if (from < to) {
          bounds.add(from);
          bounds.add(to);
        }
        start = slotEnd;
      }
    }
    return bounds.toIntArray();
  }

  private int findSlot(long slot) {
    return findFirstRow(0, rowCount, row -> slots.readNumber(row) >= slot);
  }

  private int findKey(byte[] key, int from, int to) {
    return findFirstRow(from, to, row -> Arrays.compareUnsigned(readKey(row), key) >= 0);
  }

  /**
   * Returns the first row of {@code [from, to)} that meets a monotonic condition, or {@code to}.
   */
  private static int findFirstRow(int from, int to, IntPredicate condition) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
