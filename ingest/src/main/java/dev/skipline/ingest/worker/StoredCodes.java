package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.TextVector;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnLimit;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.Validity;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.LittleEndian;
import dev.skipline.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/** Reads a stored text column through its dictionaries, without decoding a string per row. */
final class StoredCodes {
  /** With fewer rows per entry, merging the dictionaries costs as much as decoding the rows. */
  private static final int MIN_ROWS_PER_ENTRY = 4;

  private final TextDictionary dictionary = new TextDictionary();
  private final Validity validity;
  private final byte[] codes;
  private final int[] chunkCodes;
  private final byte[] chunkValidity;
  private int dictionaryId = ColumnChunk.NO_SHARED_DICTIONARY;

  /** The index in {@code dictionary} of each of the current chunk's entries. */
  private char[] entryTable = {};

  /** The entries that may still be read. */
  private int remainingEntryCount;

  private StoredCodes(int rowCount, VectorBuffer buffer) {
    validity = new Validity(rowCount);
    codes = buffer.getCodes(rowCount);
    chunkCodes = new int[Math.min(rowCount, ColumnChunk.MAX_ROWS)];
    chunkValidity = new byte[chunkCodes.length / Byte.SIZE + PackedBits.PADDING_BYTES];
    remainingEntryCount = rowCount / MIN_ROWS_PER_ENTRY;
  }

  /** Returns null unless every chunk has a small dictionary of short strings, and some a value. */
  static @Nullable CodedColumn readCodes(
      Segment segment, int[][] rowsByChunk, int rowCount, Column column, VectorBuffer buffer) {
    StoredCodes reader = new StoredCodes(rowCount, buffer);
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      if (rowsByChunk[chunk].length > 0
          && !reader.appendRows(
              segment.openColumn(chunk, column.id(), column.type()), rowsByChunk[chunk])) {
        return null;
      }
    }
    return reader.validity.getValueCount() == 0
        ? null
        : new CodedColumn(reader.validity, reader.codes, reader.dictionary.takeEntries());
  }

  private boolean appendRows(ColumnChunk chunk, int[] rows) {
    if (chunk.getNullCount() == chunk.getRowCount()) {
      validity.appendRows(rows.length, 0, chunkValidity, 0);
      return true;
    }
    int entryCount = chunk.getCodeCount() - (chunk.getNullCount() > 0 ? 1 : 0);
    if (entryCount <= 0 || !mergeDictionary(chunk, entryCount)) {
      return false;
    }
    chunk.readCodes(rows, rows.length, chunkCodes);
    int firstValue = validity.getValueCount();
    int end = firstValue;
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      long bits = 0;
      for (int row = first, last = Math.min(rows.length, first + Long.SIZE); row < last; row++) {
        int code = chunkCodes[row];
        int bit = (code - entryCount) >>> (Integer.SIZE - 1);
        ShortCodes.putCode(codes, end, entryTable[code] + 1);
        bits |= (long) bit << row;
        end += bit;
      }
      LittleEndian.putLong(chunkValidity, first / Byte.SIZE, bits);
    }
    validity.appendRows(rows.length, end - firstValue, chunkValidity, 0);
    return true;
  }

  private boolean mergeDictionary(ColumnChunk chunk, int entryCount) {
    if (dictionaryId != ColumnChunk.NO_SHARED_DICTIONARY
        && dictionaryId == chunk.getDictionaryId()) {
      return true;
    }
    remainingEntryCount -= entryCount;
    if (remainingEntryCount < 0 || dictionary.size() + entryCount > CodedColumn.MAX_ENTRY_COUNT) {
      return false;
    }
    TextVector entries = (TextVector) chunk.readDictionary();
    // NULL has the code after the last entry.
    entryTable = new char[entryCount + 1];
    for (int entry = 0; entry < entryCount; entry++) {
      if (entries.getLength(entry) > ColumnLimit.MAX_SHORT_TEXT_BYTES) {
        return false;
      }
      entryTable[entry] =
          (char)
              dictionary.findOrAddEntry(
                  entries.bytes(), entries.starts()[entry], entries.ends()[entry]);
    }
    dictionaryId = chunk.getDictionaryId();
    return true;
  }
}
