package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Concatenated strings, optionally compressed by a {@link SymbolTable}, and the end offset of each.
 */
final class HeapText implements TextSequence {
  /** A gather reads its whole span if it needs at least one string in this many. */
  private static final int MAX_BULK_SPARSITY = 4;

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
    TextVector text = decodeStrings(stored, new int[] {stored.length});
    return Arrays.copyOf(text.bytes(), text.getLength(0));
  }

  @Override
  public TextVector readRange(int from, int to) {
    int count = to - from;
    int start = getStart(from);
    int[] ends = new int[count];
    endOffsets.readInts(from, to, ends, 0);
    for (int i = 0; i < count; i++) {
      ends[i] -= start;
    }
    return decodeStrings(
        file.readBytes(heapOffset + start, count == 0 ? 0 : ends[count - 1]), ends);
  }

  @Override
  public TextVector gatherStrings(int[] indexes, int count) {
    if (count > 1 && count * MAX_BULK_SPARSITY > indexes[count - 1] - indexes[0]) {
      int[] relative = new int[count];
      for (int i = 0; i < count; i++) {
        relative[i] = indexes[i] - indexes[0];
      }
      return readRange(indexes[0], indexes[count - 1] + 1).selectRows(relative, count);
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
    byte[] stored = new byte[(int) byteCount];
    for (int i = 0, start = 0; i < count; start = ends[i++]) {
      file.copyBytes(heapOffset + offsets[i], ends[i] - start, stored, start);
    }
    return decodeStrings(stored, ends);
  }

  private int getStart(int index) {
    return index == 0 ? 0 : (int) endOffsets.get(index - 1);
  }

  /**
   * Returns the consecutive strings of {@code stored} that end at {@code ends}, reusing both
   * arrays.
   */
  private TextVector decodeStrings(byte[] stored, int[] ends) {
    byte[] bytes = stored;
    if (symbolTableOffset != 0 && stored.length > 0) {
      if (symbolTable == null) {
        symbolTable = SymbolTable.readTable(file, symbolTableOffset);
      }
      bytes = symbolTable.decompressStrings(stored, ends);
    }
    int[] starts = new int[ends.length];
    if (ends.length > 0) {
      System.arraycopy(ends, 0, starts, 1, ends.length - 1);
    }
    int signs = 0;
    for (int i = 0; i < ends.length; i++) {
      signs |= ends[i] | (ends[i] - starts[i]);
    }
    Corruption.check(signs >= 0, "string offsets descend");
    return new TextVector(ends.length, bytes, starts, ends, null);
  }

  @Override
  public String toString() {
    return symbolTableOffset == 0 ? "heap" : "symbols";
  }
}
