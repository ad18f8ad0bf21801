package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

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

  static SymbolTable readTable(ChecksummedFile file, int offset) {
    long[] symbols = new long[CODE_COUNT];
    byte[] stored = ReadBuffers.get().packed;
    file.copyBytes(offset, BYTE_COUNT, stored, 0);
    for (int code = 0; code < CODE_COUNT; code++) {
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
  byte[] decompressStrings(byte[] codes, int[] ends) {
    // Decoding ignores string boundaries, so short strings cause no branch misprediction.
    int[] outputOffsets = new int[codes.length + 1];
    int length = 0;
    int index = 0;
    while (index < codes.length) {
      outputOffsets[index] = length;
      int code = codes[index++] & 0xFF;
      if (code == ESCAPE) {
        index++;
        length++;
      } else {
        length += lengths[code] & 0xF;
      }
    }
    outputOffsets[codes.length] = length;
    byte[] output = new byte[length + Long.BYTES];
    index = 0;
    while (index < codes.length) {
      int offset = outputOffsets[index];
      int code = codes[index++] & 0xFF;
      LittleEndian.putLong(output, offset, code == ESCAPE ? codes[index++] : symbols[code]);
    }
    for (int i = 0; i < ends.length; i++) {
      ends[i] = outputOffsets[ends[i]];
    }
    return output;
  }
}
