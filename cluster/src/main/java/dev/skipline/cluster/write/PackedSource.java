package dev.skipline.cluster.write;

import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.cluster.input.NullBits;
import dev.skipline.cluster.input.PackedBits;
import dev.skipline.cluster.input.VectorBuffer;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The concatenation of {@link PackedRows} that all have the same columns. */
final class PackedSource implements ColumnSource {
  private final Map<Integer, Integer> indexesByColumnId = new HashMap<>();
  private final List<PackedRows> slices;
  private final int rowCount;

  PackedSource(List<Column> columns, List<PackedRows> slices) {
    columns.forEach(column -> indexesByColumnId.put(column.id(), indexesByColumnId.size()));
    this.slices = slices.stream().filter(slice -> slice.rowCount() > 0).toList();
    rowCount = Math.toIntExact(slices.stream().mapToLong(PackedRows::rowCount).sum());
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
    Integer index = indexesByColumnId.get(column.id());
    if (index == null) {
      return null;
    }
    Representation representation = column.type().getRepresentation();
    long[] words = buffer.getLongs(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    boolean hasNulls = false;
    int firstRow = 0;
    int textLength = 0;
    for (PackedRows slice : slices) {
      int offset = slice.columnOffsets()[index];
      PackedColumn header = PackedColumn.read(slice.bytes(), offset);
      unpackNumbers(slice, offset, header, words, firstRow);
      if (representation == Representation.TEXT) {
        byte[] text =
            buffer.getBytes((long) textLength + header.textLength() + PackedBits.PADDING_BYTES);
        System.arraycopy(
            slice.bytes(),
            offset + header.getTextOffset(slice.rowCount()),
            text,
            textLength,
            header.textLength());
        resolveRanges(slice, offset, header, textLength, words, firstRow);
        textLength += header.textLength();
      }
      if (header.hasValidity(slice.rowCount())) {
        NullBits.unpackFlags(
            slice.bytes(), offset + PackedColumn.HEADER_BYTES, nulls, firstRow, slice.rowCount());
      } else {
        Arrays.fill(nulls, firstRow, firstRow + slice.rowCount(), header.valueCount() == 0);
      }
      if (header.valueCount() < slice.rowCount()) {
        hasNulls = true;
        PackedBits.scatterValues(words, nulls, firstRow, header.valueCount(), slice.rowCount());
      }
      firstRow += slice.rowCount();
    }
    return buffer.convertWords(representation, rowCount, hasNulls ? nulls : null);
  }

  private static void unpackNumbers(
      PackedRows slice, int offset, PackedColumn header, long[] words, int from) {
    int shift = header.shift();
    long base = header.base();
    int end = from + header.valueCount();
    PackedBits.unpackValues(
        slice.bytes(),
        offset + header.getCodesOffset(slice.rowCount()),
        header.width(),
        shift == 0 ? base : 0,
        words,
        from,
        header.valueCount());
    if (shift > 0) {
      for (int i = from; i < end; i++) {
        words[i] = base + (words[i] << shift);
      }
    }
  }

  /** Replaces lengths or entry indexes with ranges of a text that starts at {@code textStart}. */
  private static void resolveRanges(
      PackedRows slice, int offset, PackedColumn header, int textStart, long[] words, int from) {
    int end = from + header.valueCount();
    if (header.entryCount() == 0) {
      long position = textStart;
      for (int i = from; i < end; i++) {
        long next = position + words[i];
        words[i] = (position << Integer.SIZE) | next;
        position = next;
      }
      return;
    }
    int entriesOffset = offset + header.getEntriesOffset(slice.rowCount());
    long[] ranges = new long[header.entryCount()];
    long range = textStart;
    for (int entry = 0; entry < ranges.length; entry++) {
      range =
          (range << Integer.SIZE)
              | (textStart
                  + PackedBits.readInt(slice.bytes(), entriesOffset + entry * Integer.BYTES));
      ranges[entry] = range;
    }
    for (int i = from; i < end; i++) {
      words[i] = ranges[(int) words[i]];
    }
  }
}
