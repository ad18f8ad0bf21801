package dev.skipline.cluster.write;

import com.google.common.primitives.Longs;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.write.WriteProtocol.Sample;
import dev.skipline.cluster.write.WriteProtocol.Selection;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** One projection's rows of one piece, sorted by slot and key, in a mapped temporary file. */
final class Run {
  /** Sorting needs memory per row, so even a narrow row counts as this many bytes. */
  private static final int MIN_ROW_WEIGHT = 64;

  private static final int SAMPLE_WEIGHT = 128 << 10;
  private static final int MIN_SAMPLE_COUNT = 32;

  /** A prefix of a key divides rows as validly as a whole key does. */
  private static final int MAX_SAMPLE_KEY_BYTES = 512;

  private final long id;
  private final int rowCount;
  private final MemorySegment file;
  private final long[] columnOffsets;
  private final RunColumn slots;
  private final List<RunColumn> keyColumns = new ArrayList<>();
  private final List<Column> keys;

  /**
   * @param columnOffsets the offset in {@code file} of each of the layout's run columns
   */
  Run(long id, ProjectionLayout layout, int rowCount, MemorySegment file, long[] columnOffsets) {
    this.id = id;
    this.rowCount = rowCount;
    this.file = file;
    this.columnOffsets = columnOffsets;
    keys = layout.keys();
    slots = new RunColumn(file, columnOffsets[0], rowCount);
    for (Column key : keys) {
      keyColumns.add(
          new RunColumn(file, columnOffsets[1 + layout.columns().indexOf(key)], rowCount));
    }
  }

  /**
   * Returns bytes whose unsigned order is the order of rows within a slot. They end with the run ID
   * and the row, so that even rows with equal key columns can be divided among segments.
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
    key.writeBytes(Longs.toByteArray(id));
    key.writeBytes(Longs.toByteArray(row));
    return key.toByteArray();
  }

  /**
   * Returns evenly spaced rows from a random start, which makes estimates over many runs unbiased.
   */
  List<Sample> takeSamples() {
    long weight = Math.max(file.byteSize(), (long) rowCount * MIN_ROW_WEIGHT);
    int count = (int) Math.min(rowCount, Math.max(MIN_SAMPLE_COUNT, weight / SAMPLE_WEIGHT));
    int start = ThreadLocalRandom.current().nextInt(rowCount);
    // A few long values can hold most of the bytes, so large text columns are weighed exactly.
    List<RunColumn> largeColumns =
        LongStream.of(columnOffsets)
            .mapToObj(offset -> new RunColumn(file, offset, rowCount))
            .filter(column -> column.countTextBytesBefore(rowCount) > weight / 8)
            .toList();
    LongUnaryOperator sumTextBytes =
        end ->
            largeColumns.stream()
                .mapToLong(column -> column.countTextBytesBefore((int) (end * rowCount / count)))
                .sum();
    long evenWeight = (weight - sumTextBytes.applyAsLong(count)) / count;
    List<Sample> samples = new ArrayList<>(count);
    for (long i = 0; i < count; i++) {
      int row = (int) ((i * rowCount + start) / count);
      samples.add(
          new Sample(
              slots.readNumber(row),
              readKeyPrefix(row),
              evenWeight + sumTextBytes.applyAsLong(i + 1) - sumTextBytes.applyAsLong(i)));
    }
    return samples;
  }

  /** Returns the location of this run of write {@code writeId}, which is on {@code node}. */
  WriteProtocol.RunLocation createLocation(long writeId, NodeAddress node) {
    NavigableSet<byte[]> boundKeys = new TreeSet<>(Arrays::compareUnsigned);
    for (int row = 0; row < rowCount; ) {
      boundKeys.add(readKeyPrefix(row));
      row = findSlot(slots.readNumber(row) + 1);
      boundKeys.add(readKeyPrefix(row - 1));
    }
    return new WriteProtocol.RunLocation(
        new WriteProtocol.RunId(writeId, id),
        node,
        TimeSlots.toDay(slots.readNumber(0)),
        TimeSlots.toDay(slots.readNumber(rowCount - 1)),
        boundKeys.first(),
        boundKeys.last().length < MAX_SAMPLE_KEY_BYTES ? boundKeys.last() : null);
  }

  private byte[] readKeyPrefix(int row) {
    byte[] key = readKey(row);
    return Arrays.copyOf(key, Math.min(key.length, MAX_SAMPLE_KEY_BYTES));
  }

  PackedRows copyRows(Selection selection, BitOutput output) {
    int[] rowBounds = findRowBounds(selection);
    int selectedCount = 0;
    for (int i = 0; i < rowBounds.length; i += 2) {
      selectedCount += rowBounds[i + 1] - rowBounds[i];
    }
    int[] offsets = new int[selectedCount == 0 ? 0 : columnOffsets.length];
    output.clear();
    output.reserveBits(file.byteSize() / rowCount * selectedCount * (Byte.SIZE + 1));
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = output.alignToByte();
      new RunColumn(file, columnOffsets[column], rowCount)
          .copyRows(rowBounds, selectedCount, output);
    }
    return new PackedRows(selectedCount, offsets, output.toPaddedArray());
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
