package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_ROWS;
import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;

import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Concatenated strings, optionally compressed by a {@link SymbolTable}, and the end offset of each.
 */
final class HeapText implements TextSequence {
  /** A gather reads its whole span if it needs at least one string in this many. */
  private static final int MAX_BULK_SPARSITY = 4;

  /** A page is searched in its compressed form if at least one row in this many is selected. */
  private static final int MAX_SEARCH_SPARSITY = 12;

  private static final int MAX_SEARCHED_PAGE_BYTES = 1 << 20;

  private final ChecksummedFile file;
  private final LongSequence endOffsets;
  private final int heapOffset;

  /** 0 if the strings are not compressed. */
  private final int symbolTableOffset;

  private @Nullable SymbolTable symbolTable;

  HeapText(ChecksummedFile file, ByteCursor descriptor, int length) {
    this(
        file,
        LongSequence.open(file, descriptor, length),
        descriptor.readVarInt(),
        descriptor.readVarInt());
  }

  HeapText(ChecksummedFile file, LongSequence endOffsets, int heapOffset, int symbolTableOffset) {
    this.file = file;
    this.endOffsets = endOffsets;
    this.heapOffset = heapOffset;
    this.symbolTableOffset = symbolTableOffset;
  }

  @Override
  public byte[] get(int index) {
    int start = getStart(index);
    byte[] stored = file.readBytes(heapOffset + start, (int) endOffsets.get(index) - start);
    if (symbolTableOffset == 0) {
      return stored;
    }
    TextVector text = decodeStrings(stored, new int[] {stored.length}, 1);
    return Arrays.copyOf(text.bytes(), text.getLength(0));
  }

  @Override
  public long estimateBytes(int from, int to) {
    long storedBytes = getStart(to) - (long) getStart(from);
    return symbolTableOffset == 0 ? storedBytes : storedBytes * Long.BYTES;
  }

  @Override
  public TextVector readRange(int from, int to) {
    int count = to - from;
    int start = getStart(from);
    int[] ends = ScratchArrays.takeUninitializedInts(count);
    endOffsets.readInts(from, to, ends, 0);
    for (int i = 0; i < count; i++) {
      ends[i] -= start;
    }
    return decodeStrings(readStored(start, count == 0 ? 0 : ends[count - 1]), ends, count);
  }

  private byte[] readStored(int start, int byteCount) {
    Corruption.check(
        byteCount >= 0 && byteCount < file.getByteCount(), "string offsets are out of range");
    byte[] stored = ScratchArrays.takeUninitializedBytes(byteCount);
    file.copyBytes(heapOffset + start, byteCount, stored, 0);
    return stored;
  }

  /** See {@link ColumnChunk#retainPossibleSuperstrings}. */
  long retainPossibleSuperstrings(RequiredBytes required, long pages, long[] bitmap, int rowCount) {
    if (symbolTableOffset == 0 || required.sets().isEmpty()) {
      return pages;
    }
    SymbolSearch search = null;
    int[] ends = ReadBuffers.get().ints;
    long remainingPages = pages;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      int page = Long.numberOfTrailingZeros(rest);
      int from = page * PAGE_ROWS;
      int to = Math.min(rowCount, from + PAGE_ROWS);
      int start = getStart(from);
      int end = getStart(to);
      if (BitmapKernels.countPageRows(bitmap, page) * MAX_SEARCH_SPARSITY < to - from
          || end - start > MAX_SEARCHED_PAGE_BYTES) {
        continue;
      }
      Corruption.check(start <= end, "string offsets descend");
      search = search == null ? new SymbolSearch(getSymbolTable(), required) : search;
      IntList matches = search.findMatches(file, heapOffset + start, end - start);
      if (!matches.isEmpty()) {
        endOffsets.readInts(from, to, ends, 0);
      }
      long[] candidates = new long[PAGE_WORDS];
      for (int index = 0, row = 0; index < matches.size(); index++) {
        int offset = start + matches.getInt(index);
        while (row < to - from - 1 && ends[row] <= offset) {
          row++;
        }
        candidates[row / Long.SIZE] |= 1L << row;
      }
      long remainingRows = 0;
      for (int word = 0; word < PAGE_WORDS; word++) {
        bitmap[page * PAGE_WORDS + word] &= candidates[word];
        remainingRows |= bitmap[page * PAGE_WORDS + word];
      }
      remainingPages &= remainingRows == 0 ? ~(1L << page) : -1L;
      if (matches.size() * MAX_BULK_SPARSITY > to - from) {
        // Strings this frequent are decoded together with all others.
        break;
      }
    }
    return remainingPages;
  }

  @Override
  public TextVector gatherStrings(int[] indexes, int count) {
    if (count > 1
        && count * MAX_BULK_SPARSITY > indexes[count - 1] - indexes[0]
        && estimateBytes(indexes[0], indexes[count - 1] + 1) <= ColumnChunk.MAX_READ_BYTES) {
      int[] relative = ScratchArrays.takeUninitializedInts(count);
      for (int i = 0; i < count; i++) {
        relative[i] = indexes[i] - indexes[0];
      }
      return (TextVector)
          ScratchArrays.selectRows(readRange(indexes[0], indexes[count - 1] + 1), relative, count);
    }
    int[] offsets = new int[count];
    int[] ends = new int[count];
    long byteCount = 0;
    for (int i = 0; i < count; i++) {
      offsets[i] = getStart(indexes[i]);
      byteCount += (int) endOffsets.get(indexes[i]) - offsets[i];
      ends[i] = (int) byteCount;
    }
    Corruption.check(
        byteCount >= 0 && byteCount < file.getByteCount(), "string offsets are out of range");
    byte[] stored = ScratchArrays.takeUninitializedBytes((int) byteCount);
    for (int i = 0, start = 0; i < count; start = ends[i++]) {
      file.copyBytes(heapOffset + offsets[i], ends[i] - start, stored, start);
    }
    return decodeStrings(stored, ends, count);
  }

  /** Returns a bit for each of up to a page of strings from {@code from}, set if it is empty. */
  long[] findEmptyStrings(int from, int to) {
    int[] offsets = new int[to - from + 1];
    offsets[0] = getStart(from);
    endOffsets.readInts(from, to, offsets, 1);
    long[] words = new long[PAGE_WORDS];
    for (int index = 0; index < to - from; index++) {
      words[index / Long.SIZE] |= (offsets[index] == offsets[index + 1] ? 1L : 0) << index;
    }
    return words;
  }

  private int getStart(int index) {
    return index == 0 ? 0 : (int) endOffsets.get(index - 1);
  }

  /**
   * Returns the consecutive strings of {@code stored} that end at {@code ends}, reusing both
   * arrays.
   */
  private TextVector decodeStrings(byte[] stored, int[] ends, int count) {
    byte[] bytes = stored;
    if (symbolTableOffset != 0 && count > 0 && ends[count - 1] > 0) {
      bytes = getSymbolTable().decompressStrings(stored, ends, count);
    }
    int[] starts = ScratchArrays.takeUninitializedInts(count);
    if (count > 0) {
      starts[0] = 0;
      System.arraycopy(ends, 0, starts, 1, count - 1);
    }
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= ends[i] | (ends[i] - starts[i]);
    }
    Corruption.check(signs >= 0, "string offsets descend");
    return new TextVector(count, bytes, starts, ends, null);
  }

  private SymbolTable getSymbolTable() {
    if (symbolTable == null) {
      symbolTable = SymbolTable.readTable(file, symbolTableOffset);
    }
    return symbolTable;
  }

  @Override
  public String toString() {
    return symbolTableOffset == 0 ? "heap" : "symbols";
  }
}
