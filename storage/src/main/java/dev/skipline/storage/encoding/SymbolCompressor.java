package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.SymbolTable.CODE_COUNT;
import static dev.skipline.storage.encoding.SymbolTable.ESCAPE;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Trains a {@link SymbolTable} on a sample, and compresses strings with it. */
final class SymbolCompressor {
  private static final int GENERATION_COUNT = 5;
  private static final int SAMPLE_BYTES_PER_GENERATION = 3 << 10;
  private static final int MAX_SAMPLE_STRING_BYTES = 256;
  private static final int HASH_BITS = 12;

  private record Symbol(long bytes, int length) {
    Symbol append(Symbol next) {
      return new Symbol(
          bytes | (next.bytes << (length * Byte.SIZE)), Math.min(Long.BYTES, length + next.length));
    }
  }

  private final long[] symbols = new long[CODE_COUNT];
  private final byte[] lengths = new byte[CODE_COUNT];

  // Codes by their symbol's first byte, the hash of two bytes, and the hash of the first three.
  private final byte[] singleCodes = createLookupTable(CODE_COUNT);
  private final byte[] pairCodes = createLookupTable(1 << HASH_BITS);
  private final byte[] longCodes = createLookupTable(1 << HASH_BITS);

  /** Adopts the leading {@code candidates} whose lookup slots do not collide. */
  private SymbolCompressor(List<Symbol> candidates) {
    int code = 0;
    for (int i = 0; i < candidates.size() && code < ESCAPE; i++) {
      Symbol symbol = candidates.get(i);
      byte[] table =
          symbol.length() == 1 ? singleCodes : symbol.length() == 2 ? pairCodes : longCodes;
      int slot =
          symbol.length() == 1 ? (int) symbol.bytes() : hashPrefix(symbol.bytes() & 0xFFFFFF);
      if (table[slot] == (byte) ESCAPE) {
        table[slot] = (byte) code;
        symbols[code] = symbol.bytes();
        lengths[code++] = (byte) symbol.length();
      }
    }
  }

  /** Trains on {@code text}, which has a string that is not empty. */
  static SymbolCompressor trainOn(TextVector text) {
    int[] rows = IntStream.range(0, text.size()).filter(row -> text.getLength(row) > 0).toArray();
    SymbolCompressor compressor = new SymbolCompressor(List.of());
    int sample = 0;
    for (int generation = 1; generation <= GENERATION_COUNT; generation++) {
      Map<Symbol, Integer> counts = new LinkedHashMap<>();
      int sampledBytes = 0;
      while (sampledBytes < generation * SAMPLE_BYTES_PER_GENERATION) {
        int row = rows[Sampling.getIndex(sample++, rows.length)];
        int length = Math.min(text.getLength(row), MAX_SAMPLE_STRING_BYTES);
        int start =
            text.starts()[row] + Sampling.getIndex(sample, text.getLength(row) - length + 1);
        compressor.countSymbols(
            text.bytes(), start, start + length, generation < GENERATION_COUNT, counts);
        sampledBytes += length;
      }
      compressor =
          new SymbolCompressor(
              counts.entrySet().stream()
                  .filter(entry -> entry.getValue() > 2 || entry.getKey().length() == 1)
                  .sorted(
                      Comparator.comparingInt(
                          entry -> -computeGain(entry.getKey(), entry.getValue())))
                  .map(Map.Entry::getKey)
                  .toList());
    }
    return compressor;
  }

  SymbolTable getTable() {
    return new SymbolTable(symbols, lengths);
  }

  /** Appends the codes of {@code text[start..end)} to {@code sink}. */
  void compressString(byte[] text, int start, int end, ByteSink sink) {
    int size = sink.allocate(2L * (end - start));
    byte[] output = sink.getArray();
    int position = start;
    while (position < end) {
      int code = findCode(LittleEndian.getPrefix(text, position, end), end - position);
      output[size++] = (byte) code;
      if (code == ESCAPE) {
        output[size++] = text[position++];
      } else {
        position += lengths[code];
      }
    }
    sink.truncate(size);
  }

  /**
   * Returns the code of the longest symbol that starts the {@code length} bytes in {@code word}.
   */
  private int findCode(long word, int length) {
    int code = longCodes[hashPrefix(word & 0xFFFFFF)] & 0xFF;
    if (code != ESCAPE
        && lengths[code] <= length
        && (word & (-1L >>> (-Byte.SIZE * lengths[code]))) == symbols[code]) {
      return code;
    }
    code = pairCodes[hashPrefix(word & 0xFFFF)] & 0xFF;
    if (code != ESCAPE && length >= 2 && (word & 0xFFFF) == symbols[code]) {
      return code;
    }
    return singleCodes[(int) word & 0xFF] & 0xFF;
  }

  private void countSymbols(
      byte[] text, int start, int end, boolean countsPairs, Map<Symbol, Integer> counts) {
    Symbol previous = null;
    int position = start;
    while (position < end) {
      long word = LittleEndian.getPrefix(text, position, end);
      int code = findCode(word, end - position);
      Symbol symbol =
          code == ESCAPE ? new Symbol(word & 0xFF, 1) : new Symbol(symbols[code], lengths[code]);
      counts.merge(symbol, 1, Integer::sum);
      if (countsPairs && previous != null && previous.length() < Long.BYTES) {
        counts.merge(previous.append(symbol), 1, Integer::sum);
      }
      previous = symbol;
      position += symbol.length();
    }
  }

  /** Single bytes are favored, because a byte without a code takes two bytes and a branch. */
  private static int computeGain(Symbol symbol, int count) {
    return count * (symbol.length() == 1 ? Long.BYTES : symbol.length());
  }

  private static int hashPrefix(long prefix) {
    return ((int) prefix * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
  }

  private static byte[] createLookupTable(int size) {
    byte[] table = new byte[size];
    Arrays.fill(table, (byte) ESCAPE);
    return table;
  }
}
