package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.synopsis.Synopsis;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DictionaryTextChunk} or a {@link DirectTextChunk}. Consecutive chunks with
 * similar values share a dictionary, so they are held as provisional IDs until it is complete.
 */
final class TextEncoder {
  private static final int MAX_PENDING_CHUNKS = 64;
  private static final int MAX_SHARED_DICTIONARY_BYTES = 4 << 20;

  /** A dictionary stays uncompressed, and faster to read, below one byte per this many rows. */
  private static final int ROWS_PER_PLAIN_BYTE = 8;

  /** A chunk with at most this many descending neighbors counts as sorted. */
  private static final int MAX_DESCENTS = 16;

  /** A chunk as the dictionary ID of each value. */
  private record PendingChunk(char[] ids, ValueRows rows) {}

  private final ChunkOutput output;
  private final TextSequenceEncoder strings;
  private final TextDictionary dictionary = new TextDictionary();
  private final List<PendingChunk> pendingChunks = new ArrayList<>();
  private final Deque<char[]> freeIdArrays = new ArrayDeque<>();
  private final long[] codes;

  /** The number of dictionary entries that the pending chunks use. */
  private int pendingEntryCount;

  private int nextDictionaryId;

  TextEncoder(ChunkOutput output, int maxRowCount) {
    this.output = output;
    strings = new TextSequenceEncoder(output);
    codes = new long[maxRowCount];
  }

  /** Writes or queues a text chunk that has at least one value. */
  ChunkStatistics writeChunk(ChunkValues chunk) {
    TextVector text = (TextVector) chunk.values();
    ValueRows rows = chunk.rows();
    char[] ids = freeIdArrays.isEmpty() ? new char[codes.length] : freeIdArrays.pop();
    if (!dictionary.addValues(chunk, ids, new DistinctLimit(text.size()))) {
      flushDictionary();
      TextPattern pattern = strings.chooseEncoding(text, 0);
      // A heap has no page bounds, which a sort key needs.
      if (pattern != null || rows.rowCount() <= ColumnChunk.PAGE_ROWS || !isNearlySorted(text)) {
        freeIdArrays.push(ids);
        return new ChunkStatistics(writeDirect(text, rows, pattern), rows, text, text.size());
      }
      dictionary.addValues(chunk, ids, null);
    }
    int[] usedIds = findUsedIds(ids, text.size());
    if (!pendingChunks.isEmpty() && !sharesDictionary(usedIds.length, rows.rowCount())) {
      flushDictionary();
      dictionary.addValues(chunk, ids, null);
      usedIds = findUsedIds(ids, text.size());
    }
    pendingChunks.add(new PendingChunk(ids, rows.copy()));
    pendingEntryCount = dictionary.size();
    TextVector values = dictionary.getEntries(usedIds);
    Synopsis synopsis =
        Synopsis.keepsValueSet(usedIds.length, rows.rowCount())
            ? Synopsis.ofTextSet(values, rows.getNullCount())
            : Synopsis.ofTextRange(values, rows.getNullCount());
    return new ChunkStatistics(synopsis, rows, text, usedIds.length);
  }

  void finishColumn() {
    flushDictionary();
    strings.discardSymbols();
  }

  /** Writes the dictionary and the chunks that share it, and starts an empty one. */
  void flushDictionary() {
    if (!pendingChunks.isEmpty()) {
      int[] sortedIds = dictionary.sortIds(pendingEntryCount);
      int dataStart = output.data.getPosition();
      byte[] entriesDescriptor = writeEntries(dictionary.getEntries(sortedIds));
      int sharedByteCount = (output.data.getPosition() - dataStart) / pendingChunks.size();
      int[] codesById = new int[pendingEntryCount];
      for (int code = 0; code < pendingEntryCount; code++) {
        codesById[sortedIds[code]] = code;
      }
      for (PendingChunk chunk : pendingChunks) {
        convertIds(chunk.ids(), chunk.rows().valueCount(), codesById, codes);
        output.beginChunk(ChunkDecoder.DICTIONARY_TEXT_TAG);
        output.rowCodes.writeCodes(codes, chunk.rows(), pendingEntryCount);
        output.descriptor.writeBytes(entriesDescriptor, 0, entriesDescriptor.length);
        output.endChunk(sharedByteCount);
        freeIdArrays.push(chunk.ids());
      }
      pendingChunks.clear();
    }
    dictionary.clear();
  }

  private static void convertIds(char[] ids, int count, int[] codesById, long[] codes) {
    for (int i = 0; i < count; i++) {
      codes[i] = codesById[ids[i]];
    }
  }

  private boolean sharesDictionary(int usedCount, int rowCount) {
    int newCount = dictionary.size() - pendingEntryCount;
    return 4 * newCount <= 3 * usedCount
        && dictionary.size() <= Math.min(6 * usedCount, rowCount)
        && dictionary.getByteCount() <= MAX_SHARED_DICTIONARY_BYTES
        && pendingChunks.size() < MAX_PENDING_CHUNKS;
  }

  private int[] findUsedIds(char[] ids, int count) {
    int[] usedIds = new int[dictionary.size()];
    byte[] isUsed = new byte[dictionary.size()];
    Arrays.fill(isUsed, pendingChunks.isEmpty() ? 0 : pendingEntryCount, isUsed.length, (byte) 1);
    int scannedCount = 0;
    while (true) {
      int usedCount = 0;
      for (int id = 0; id < usedIds.length; id++) {
        usedIds[usedCount] = id;
        usedCount += isUsed[id];
      }
      if (usedCount == usedIds.length || scannedCount == count) {
        return Arrays.copyOf(usedIds, usedCount);
      }
      // The first rows usually hold every entry of a small dictionary.
      for (int end = Math.min(count, 4 * scannedCount + 64 * usedIds.length);
          scannedCount < end;
          scannedCount++) {
        isUsed[ids[scannedCount]] = 1;
      }
    }
  }

  /** Writes the sorted {@code entries} and returns their descriptor. */
  private byte[] writeEntries(TextVector entries) {
    int count = entries.size();
    ValueRows rows = new ValueRows(count, count, null);
    long rowCount = pendingChunks.stream().mapToLong(chunk -> chunk.rows().rowCount()).sum();
    TextPattern pattern = strings.chooseEncoding(entries, rowCount / ROWS_PER_PLAIN_BYTE);
    output.descriptor.writeVarLong(nextDictionaryId++);
    output.descriptor.writeByte(
        pattern == null ? ChunkDecoder.HEAP_TEXT_TAG : ChunkDecoder.PATTERN_TEXT_TAG);
    if (pattern == null) {
      strings.writeHeap(rows);
    } else {
      strings.encodeFirstWords(pattern, entries, codes);
      output.sequences.writeSequence(codes, count);
      strings.writeRemainingWords(pattern, entries, rows, codes);
    }
    return output.takeDescriptor();
  }

  private Synopsis writeDirect(TextVector text, ValueRows rows, @Nullable TextPattern pattern) {
    if (pattern == null) {
      Arrays.fill(codes, 0, text.size(), 0);
      output.beginChunk(ChunkDecoder.HEAP_TEXT_TAG);
      output.rowCodes.writeCodes(codes, rows, 1);
      strings.writeHeap(rows);
      output.endChunk(0);
      return Synopsis.ofTextRange(text, rows.getNullCount());
    }
    strings.encodeFirstWords(pattern, text, codes);
    long[] bounds = new long[2];
    ArrayKernels.findBounds(codes, 0, text.size(), bounds, 0);
    IntArrayList extremeRows = new IntArrayList();
    for (long bound : bounds) {
      for (int row = ArrayKernels.findValue(codes, 0, text.size(), bound);
          row < text.size();
          row = ArrayKernels.findValue(codes, row + 1, text.size(), bound)) {
        extremeRows.add(row);
      }
    }
    output.beginChunk(ChunkDecoder.PATTERN_TEXT_TAG);
    output.rowCodes.writeCodes(codes, rows, bounds[1] + 1);
    strings.writeRemainingWords(pattern, text, rows, codes);
    output.endChunk(0);
    return Synopsis.ofTextRange(
        text.selectRows(extremeRows.elements(), extremeRows.size()), rows.getNullCount());
  }

  private boolean isNearlySorted(TextVector text) {
    int descentCount = 0;
    for (int i = 1; i < text.size() && descentCount <= MAX_DESCENTS; i++) {
      if (text.compareRows(i - 1, i) > 0) {
        descentCount++;
      }
    }
    return descentCount <= MAX_DESCENTS;
  }
}
