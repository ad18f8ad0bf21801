package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;

import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;

/**
 * Up to 255 strings of one to eight bytes, each replaced by a one-byte code, as in FSST (Boncz,
 * Neumann and Leis, 2020). Code 255 escapes the byte after it.
 *
 * @param symbols the bytes of each code, first byte lowest, padded with zeros
 * @param lengths the length of each code's string; 0 for unused codes
 */
record SymbolTable(long[] symbols, byte[] lengths) {
  static final int ESCAPE = 255;
  static final int CODE_COUNT = 256;
  static final int BYTE_COUNT = CODE_COUNT * (Long.BYTES + 1);

  /** The codes whose offsets are held at a time. */
  static final int BLOCK_CODES = 1024;

  static SymbolTable readTable(ChecksummedFile file, int offset) {
    long[] symbols = new long[CODE_COUNT];
    byte[] stored = ReadBuffers.get().symbolTableBytes;
    file.copyBytes(offset, BYTE_COUNT, stored, 0);
    for (int code = 0; code < CODE_COUNT; code++) {
      Corruption.check(
          stored[code] >= 0 && stored[code] <= Long.BYTES, "a symbol has an invalid length");
      symbols[code] = LittleEndian.getLong(stored, CODE_COUNT + code * Long.BYTES);
    }
    return new SymbolTable(symbols, Arrays.copyOf(stored, CODE_COUNT));
  }

  void writeTable(ByteSink sink) {
    sink.writeBytes(lengths, 0, CODE_COUNT);
    for (long symbol : symbols) {
      sink.writeLong(symbol);
    }
  }

  /**
   * Decompresses consecutive strings, and replaces their {@code ends} by the ends in the result.
   */
  byte[] decompressStrings(byte[] codes, int[] ends, int count) {
    int codeCount = ends[count - 1];
    // Decoding ignores string boundaries, so short strings cause no branch misprediction.
    int[] outputOffsets = ReadBuffers.get().symbolOffsets;
    byte[] output =
        ScratchArrays.takeUninitializedBytes(
            Math.toIntExact(
                Math.min((long) Long.BYTES * codeCount, Long.BYTES * BLOCK_CODES) + Long.BYTES));
    int length = 0;
    int string = 0;
    for (int from = 0, to; from < codeCount; from = to) {
      to = Math.min(codeCount, from + BLOCK_CODES);
      if (output.length - length < Long.BYTES * (to - from + 1)) {
        long expectedBytes = (long) length * codeCount / from;
        byte[] grown =
            ScratchArrays.takeUninitializedBytes(
                Math.toIntExact(
                    expectedBytes + expectedBytes / 32 + Long.BYTES * (BLOCK_CODES + 1)));
        System.arraycopy(output, 0, grown, 0, length);
        output = grown;
      }
      int index = from;
      while (index < to) {
        int escape = findEscape(codes, index, to);
        length = decodeSymbols(codes, index, escape, output, length, outputOffsets, index - from);
        index = escape;
        if (escape < to) {
          outputOffsets[escape - from] = length;
          output[length++] = codes[escape + 1];
          index += 2;
        }
      }
      to = index;
      for (; string < count && ends[string] < to; string++) {
        ends[string] = outputOffsets[ends[string] - from];
      }
    }
    Arrays.fill(ends, string, count, length);
    return length < Long.BYTES * BLOCK_CODES && output.length > 2 * length + Long.BYTES
        ? Arrays.copyOf(output, length + Long.BYTES)
        : output;
  }

  /** Decodes codes that hold no escape, records where each starts, and returns the end. */
  private int decodeSymbols(
      byte[] codes,
      int from,
      int to,
      byte[] output,
      int start,
      int[] outputOffsets,
      int firstOffset) {
    long[] words = symbols;
    byte[] wordLengths = lengths;
    int offset = start;
    for (int index = 0; index < to - from; index++) {
      int code = codes[from + index] & 0xFF;
      outputOffsets[firstOffset + index] = offset;
      LittleEndian.putLong(output, offset, words[code & (words.length - 1)]);
      offset += wordLengths[code & (wordLengths.length - 1)];
    }
    return offset;
  }

  /** Returns the index of the first escape in {@code codes[from..to)}, or {@code to}. */
  static int findEscape(byte[] codes, int from, int to) {
    int index = from;
    for (; index < to && index <= codes.length - BYTE_LANES; index += BYTE_LANES) {
      long escapes = ByteVector.fromArray(BYTES, codes, index).eq((byte) ESCAPE).toLong();
      if (escapes != 0) {
        return Math.min(to, index + Long.numberOfTrailingZeros(escapes));
      }
    }
    while (index < to && codes[index] != (byte) ESCAPE) {
      index++;
    }
    return Math.min(to, index);
  }
}
