package dev.skipline.ingest.worker;

import dev.skipline.core.vector.TextVector;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.Validity;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.DoubleFormat;

/** Decodes the {@link PackedColumn} at {@code offset} in the bytes of some {@link ShuffledRows}. */
record SliceColumn(PackedColumn header, byte[] bytes, int offset, int rowCount) {
  static SliceColumn of(ShuffledRows slice, int columnIndex) {
    int offset = slice.columnOffsets()[columnIndex];
    return new SliceColumn(
        PackedColumn.read(slice.bytes(), offset), slice.bytes(), offset, slice.rowCount());
  }

  int getValidityOffset() {
    return offset + PackedColumn.HEADER_BYTES;
  }

  /** Stores the coded numbers of the rows that are not NULL at {@code words[from..)}. */
  void unpackNumbers(long[] words, int from) {
    int shift = header.shift();
    long base = header.base();
    PackedBits.unpackValues(
        bytes,
        offset + header.getCodesOffset(rowCount),
        header.width(),
        shift == 0 ? base : 0,
        words,
        from,
        header.valueCount());
    if (shift > 0) {
      for (int i = from, end = from + header.valueCount(); i < end; i++) {
        words[i] = base + (words[i] << shift);
      }
    }
  }

  /** Returns the same numbers as {@link ShortCodes}, with {@code base} in place of the header's. */
  byte[] unpackCodes(int base, VectorBuffer buffer) {
    byte[] values = buffer.getValueCodes(header.valueCount());
    ShortCodes.unpackCodes(
        bytes,
        offset + header.getCodesOffset(rowCount),
        header.width(),
        header.shift(),
        base,
        values,
        0,
        header.valueCount());
    return values;
  }

  /** Appends this slice's rows to {@code validity}, and its {@code values} to {@code codes}. */
  void appendCodes(byte[] values, Validity validity, byte[] codes) {
    ShortCodes.copyCodes(values, header.valueCount(), codes, validity.getValueCount());
    validity.appendRows(rowCount, header.valueCount(), bytes, getValidityOffset());
  }

  /** Replaces unpacked keys with the bits of their doubles. */
  void decodeDoubles(long[] words, int from) {
    DoubleFormat format = DoubleFormat.fromByte(header.doubleFormat());
    for (int i = from, end = from + header.valueCount(); i < end; i++) {
      words[i] = Double.doubleToRawLongBits(format.decodeKey(words[i]));
    }
  }

  TextVector readEntries() {
    int[] starts = new int[header.entryCount()];
    int[] ends = new int[starts.length];
    int entriesOffset = offset + header.getEntriesOffset(rowCount);
    int textOffset = offset + header.getTextOffset(rowCount);
    for (int entry = 0, start = textOffset; entry < starts.length; start = ends[entry++]) {
      starts[entry] = start;
      ends[entry] = textOffset + PackedBits.readInt(bytes, entriesOffset + entry * Integer.BYTES);
    }
    return new TextVector(starts.length, bytes, starts, ends, null);
  }

  /**
   * Copies the text to {@code text[textStart..)}, and replaces unpacked lengths or entry indexes
   * with {@code start << 32 | end} of their ranges there.
   */
  void resolveRanges(byte[] text, int textStart, long[] words, int from) {
    int textOffset = offset + header.getTextOffset(rowCount);
    System.arraycopy(bytes, textOffset, text, textStart, header.textLength());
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
    TextVector entries = readEntries();
    long distance = (long) textStart - textOffset;
    for (int i = from; i < end; i++) {
      int entry = (int) words[i];
      words[i] =
          ((entries.starts()[entry] + distance) << Integer.SIZE)
              | (entries.ends()[entry] + distance);
    }
  }
}
