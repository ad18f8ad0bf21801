package dev.skipline.storage.segment;

import dev.skipline.storage.encoding.ChunkDecoder;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;

/**
 * Where the chunks of one column are in their segment. Adjacent text chunks may share a dictionary,
 * which precedes the first of them.
 *
 * @param starts for each chunk, the start of its own data
 * @param dictionaryStarts for each chunk, the start of its dictionary; that of its data if it has
 *     none
 */
@SuppressWarnings("ArrayRecordComponent") // Extents are never compared.
record ColumnExtents(int[] starts, int[] ends, int[] dictionaryStarts, int[] dictionaryEnds) {
  /** Lays out chunks whose data ends at {@code endOffset}. Offsets may be a few bytes off. */
  static ColumnExtents create(List<ChunkDecoder.Placement> chunks, int endOffset) {
    int count = chunks.size();
    ColumnExtents extents =
        new ColumnExtents(new int[count], new int[count], new int[count], new int[count]);
    for (int end = count, position = endOffset, first; end > 0; end = first) {
      int dictionaryId = chunks.get(end - 1).dictionaryId();
      int groupStart = position;
      first = end;
      do {
        ChunkDecoder.Placement chunk = chunks.get(--first);
        groupStart -= chunk.byteCount();
        extents.ends[first] = position;
        position = dictionaryId < 0 ? groupStart : Math.min(position, chunk.codesOffset());
        extents.starts[first] = position;
      } while (dictionaryId >= 0
          && first > 0
          && chunks.get(first - 1).dictionaryId() == dictionaryId);
      for (int chunk = first; chunk < end; chunk++) {
        extents.dictionaryStarts[chunk] = groupStart;
        extents.dictionaryEnds[chunk] = position;
      }
      position = groupStart;
    }
    return extents;
  }

  /**
   * Returns whether {@code offset} is in a range of at most {@code maxBytes} that a chunk needs.
   */
  boolean isInRange(int offset, BitSet chunks, long maxBytes) {
    return chunks.stream()
        .anyMatch(chunk ->
            contains(starts[chunk], ends[chunk], offset, maxBytes)
                || contains(dictionaryStarts[chunk], dictionaryEnds[chunk], offset, maxBytes));
  }

  /** Appends the start and the end of each such range, ascending. */
  void addRanges(BitSet chunks, long maxBytes, IntList bounds) {
    int lastDictionaryStart = -1;
    for (int chunk = chunks.nextSetBit(0); chunk >= 0; chunk = chunks.nextSetBit(chunk + 1)) {
      if (dictionaryStarts[chunk] != lastDictionaryStart) {
        lastDictionaryStart = dictionaryStarts[chunk];
        addRange(lastDictionaryStart, dictionaryEnds[chunk], maxBytes, bounds);
      }
      addRange(starts[chunk], ends[chunk], maxBytes, bounds);
    }
  }

  private static boolean contains(int start, int end, int offset, long maxBytes) {
    return offset >= start && offset < end && end - start <= maxBytes;
  }

  private static void addRange(int start, int end, long maxBytes, IntList bounds) {
    if (start < end && end - start <= maxBytes) {
      bounds.add(start);
      bounds.add(end);
    }
  }
}
