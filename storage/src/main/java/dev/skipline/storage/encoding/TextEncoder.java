package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.synopsis.Synopsis;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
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

  /** A chunk as the dictionary ID plus one of each row, and 0 for NULL. */
  private record PendingChunk(int[] ids, int rowCount, int nullCount) {}

  private final ChunkOutput output;
  private final TextSequenceEncoder strings;
  private final TextDictionary dictionary = new TextDictionary();
  private final List<PendingChunk> pendingChunks = new ArrayList<>();
  private final Deque<int[]> freeIdArrays = new ArrayDeque<>();
  private final long[] codes;
  private final int[] valueRows;

  /** The number of dictionary entries that the pending chunks use. */
  private int pendingEntryCount;

  private int nextDictionaryId;

  TextEncoder(ChunkOutput output, int maxRowCount) {
    this.output = output;
    strings = new TextSequenceEncoder(output, maxRowCount);
    codes = new long[maxRowCount];
    valueRows = new int[maxRowCount];
  }

  /** Writes or queues {@code text}, which has a non-NULL row. */
  ChunkStatistics writeChunk(TextVector text, int nullCount) {
    int valueCount = ArrayKernels.findValueRows(text.nulls(), text.size(), valueRows);
    int[] ids = freeIdArrays.isEmpty() ? new int[codes.length] : freeIdArrays.pop();
    if (nullCount > 0) {
      Arrays.fill(ids, 0, text.size(), 0);
    }
    if (!dictionary.addStrings(text, valueRows, valueCount, ids, new DistinctLimit(valueCount))) {
      flushDictionary();
      TextPattern pattern = strings.chooseEncoding(text, valueRows, valueCount, 0);
      // A heap has no page bounds, which a sort key needs.
      if (pattern != null
          || text.size() <= ColumnChunk.PAGE_ROWS
          || !isNearlySorted(text, valueCount)) {
        freeIdArrays.push(ids);
        return new ChunkStatistics(writeDirect(text, valueCount, pattern), valueCount);
      }
      dictionary.addStrings(text, valueRows, valueCount, ids, null);
    }
    int[] usedIds = findUsedIds(ids, text.size());
    if (!pendingChunks.isEmpty() && !sharesDictionary(usedIds.length, text.size())) {
      flushDictionary();
      dictionary.addStrings(text, valueRows, valueCount, ids, null);
      usedIds = findUsedIds(ids, text.size());
    }
    pendingChunks.add(new PendingChunk(ids, text.size(), nullCount));
    pendingEntryCount = dictionary.size();
    TextVector values = dictionary.getEntries(usedIds);
    Synopsis synopsis =
        Synopsis.keepsValueSet(usedIds.length, text.size())
            ? Synopsis.ofTextSet(values, nullCount)
            : Synopsis.ofTextRange(values, nullCount);
    return new ChunkStatistics(synopsis, usedIds.length);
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
      int[] codesById = new int[pendingEntryCount + 1];
      codesById[0] = pendingEntryCount;
      for (int code = 0; code < pendingEntryCount; code++) {
        codesById[sortedIds[code] + 1] = code;
      }
      for (PendingChunk chunk : pendingChunks) {
        int[] ids = chunk.ids();
        for (int row = 0; row < chunk.rowCount(); row++) {
          codes[row] = codesById[ids[row]];
        }
        output.beginChunk(ChunkDecoder.DICTIONARY_TEXT_TAG);
        output.rowCodes.writeCodes(codes, chunk.rowCount(), chunk.nullCount(), pendingEntryCount);
        output.descriptor.writeBytes(entriesDescriptor, 0, entriesDescriptor.length);
        output.endChunk(sharedByteCount);
        freeIdArrays.push(ids);
      }
      pendingChunks.clear();
    }
    dictionary.clear();
  }

  private boolean sharesDictionary(int usedCount, int rowCount) {
    int newCount = dictionary.size() - pendingEntryCount;
    return 2 * newCount <= usedCount
        && dictionary.size() <= Math.min(4 * usedCount, rowCount)
        && dictionary.getByteCount() <= MAX_SHARED_DICTIONARY_BYTES
        && pendingChunks.size() < MAX_PENDING_CHUNKS;
  }

  private int[] findUsedIds(int[] ids, int rowCount) {
    if (pendingChunks.isEmpty()) {
      return IntStream.range(0, dictionary.size()).toArray();
    }
    byte[] isUsed = new byte[dictionary.size() + 1];
    for (int row = 0; row < rowCount; row++) {
      isUsed[ids[row]] = 1;
    }
    int[] usedIds = new int[dictionary.size()];
    int count = 0;
    for (int id = 0; id < usedIds.length; id++) {
      usedIds[count] = id;
      count += isUsed[id + 1];
    }
    return Arrays.copyOf(usedIds, count);
  }

  /** Writes the sorted {@code entries} and returns their descriptor. */
  private byte[] writeEntries(TextVector entries) {
    int count = entries.size();
    int[] indexes = IntStream.range(0, count).toArray();
    long rowCount = pendingChunks.stream().mapToLong(PendingChunk::rowCount).sum();
    TextPattern pattern =
        strings.chooseEncoding(entries, indexes, count, rowCount / ROWS_PER_PLAIN_BYTE);
    output.descriptor.writeVarLong(nextDictionaryId++);
    output.descriptor.writeByte(
        pattern == null ? ChunkDecoder.HEAP_TEXT_TAG : ChunkDecoder.PATTERN_TEXT_TAG);
    if (pattern == null) {
      strings.writeHeap(count);
    } else {
      strings.encodeFirstWords(pattern, entries, indexes, count, codes);
      output.sequences.writeSequence(codes, count);
      strings.writeRemainingWords(pattern, entries, indexes, count, codes);
    }
    return output.takeDescriptor();
  }

  private Synopsis writeDirect(TextVector text, int valueCount, @Nullable TextPattern pattern) {
    int rowCount = text.size();
    int nullCount = rowCount - valueCount;
    if (pattern == null) {
      Arrays.fill(codes, 0, rowCount, 0);
    } else {
      strings.encodeFirstWords(pattern, text, valueRows, valueCount, codes);
    }
    long[] bounds = new long[2];
    ArrayKernels.findBounds(codes, 0, rowCount, bounds, 0);
    ArrayKernels.replaceNulls(codes, text.nulls(), rowCount, bounds[1] + 1);
    IntArrayList extremeRows = new IntArrayList();
    for (int row = 0; row < rowCount; row++) {
      if (codes[row] == bounds[0] || codes[row] == bounds[1]) {
        extremeRows.add(row);
      }
    }
    output.beginChunk(pattern == null ? ChunkDecoder.HEAP_TEXT_TAG : ChunkDecoder.PATTERN_TEXT_TAG);
    output.rowCodes.writeCodes(codes, rowCount, nullCount, bounds[1] + 1);
    if (pattern == null) {
      strings.writeHeap(rowCount);
    } else {
      strings.writeRemainingWords(pattern, text, valueRows, valueCount, codes);
    }
    output.endChunk(0);
    return Synopsis.ofTextRange(
        text.selectRows(extremeRows.elements(), extremeRows.size()), nullCount);
  }

  private boolean isNearlySorted(TextVector text, int valueCount) {
    int descentCount = 0;
    for (int i = 1; i < valueCount && descentCount <= MAX_DESCENTS; i++) {
      if (text.compareRows(valueRows[i - 1], valueRows[i]) > 0) {
        descentCount++;
      }
    }
    return descentCount <= MAX_DESCENTS;
  }
}
