package dev.skipline.storage.encoding;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and writes the encoding of a {@link TextSequence}. Methods take the strings as the
 * non-NULL {@code rows[0..count)} of a vector; the other rows get unspecified strings.
 */
final class TextSequenceEncoder {
  /** A pattern this dense is used without trying symbols, which take longer and seldom beat it. */
  private static final double GOOD_PATTERN_BITS_PER_BYTE = 4.2;

  /** The approximate size of a string's end offset. */
  private static final int OFFSET_BITS = 11;

  private static final int MIN_COMPRESSED_BYTES = 4 * SymbolTable.BYTE_COUNT;
  private static final double REQUIRED_COMPRESSION_RATIO = 0.85;

  private final ChunkOutput output;
  private final PatternEncoder patterns = new PatternEncoder();
  private final ByteSink heap = new ByteSink();
  private final long[] endOffsets;
  private boolean isHeapCompressed;

  // The column's symbols, which later chunks reuse, and their file offset or 0 until written.
  private @Nullable SymbolCompressor compressor;
  private int symbolTableOffset;

  TextSequenceEncoder(ChunkOutput output, int maxLength) {
    this.output = output;
    endOffsets = new long[maxLength];
  }

  void discardSymbols() {
    compressor = null;
    symbolTableOffset = 0;
  }

  /**
   * Returns the pattern to encode the strings with, or prepares {@link #writeHeap} and returns
   * null. Strings of at most {@code maxPlainBytes} in total stay uncompressed.
   */
  @Nullable TextPattern chooseEncoding(TextVector text, int[] rows, int count, long maxPlainBytes) {
    long byteCount = 0;
    for (int i = 0; i < count; i++) {
      byteCount += text.getLength(rows[i]);
    }
    TextPattern pattern =
        byteCount <= maxPlainBytes ? null : patterns.findPattern(text, rows, count);
    long patternBits =
        pattern == null
            ? Long.MAX_VALUE
            : (long) count * (pattern.countBits() - OFFSET_BITS)
                + (long) pattern.getByteCount() * Byte.SIZE;
    if (patternBits <= GOOD_PATTERN_BITS_PER_BYTE * byteCount) {
      return pattern;
    }
    isHeapCompressed = byteCount > Math.max(maxPlainBytes, MIN_COMPRESSED_BYTES);
    if (isHeapCompressed) {
      if (compressor == null) {
        int[] nonEmptyRows =
            Arrays.stream(rows, 0, count).filter(row -> text.getLength(row) > 0).toArray();
        compressor = SymbolCompressor.trainOn(text, nonEmptyRows, nonEmptyRows.length);
      }
      fillHeap(text, compressor);
      if (heap.size() > REQUIRED_COMPRESSION_RATIO * byteCount) {
        isHeapCompressed = false;
        discardSymbols();
      }
    }
    if (!isHeapCompressed) {
      fillHeap(text, null);
    }
    return patternBits <= (long) heap.size() * Byte.SIZE ? pattern : null;
  }

  /**
   * Writes the {@link HeapText} of the {@code length} rows that {@link #chooseEncoding} prepared.
   */
  void writeHeap(int length) {
    if (isHeapCompressed && symbolTableOffset == 0) {
      symbolTableOffset = output.data.getPosition();
      requireNonNull(compressor).getTable().writeTable(output.data);
    }
    output.sequences.writeSequence(endOffsets, length);
    output.descriptor.writeVarLong(output.data.getPosition());
    output.descriptor.writeVarLong(isHeapCompressed ? symbolTableOffset : 0);
    output.data.writeBytes(heap);
  }

  /** Fills {@code words} with the first word of each string; NULL rows repeat another row's. */
  void encodeFirstWords(TextPattern pattern, TextVector text, int[] rows, int count, long[] words) {
    encodeWords(pattern, 0, text, rows, count, words);
  }

  /**
   * Writes the part of a {@link PatternText} that follows the first words, overwriting {@code
   * words}.
   */
  void writeRemainingWords(
      TextPattern pattern, TextVector text, int[] rows, int count, long[] words) {
    pattern.writePattern(output.descriptor);
    for (int word = 1; word < pattern.getWordCount(); word++) {
      encodeWords(pattern, word, text, rows, count, words);
      output.sequences.writeSequence(words, text.size());
    }
  }

  private void encodeWords(
      TextPattern pattern, int word, TextVector text, int[] rows, int count, long[] words) {
    patterns.encodeWords(pattern, word, text, rows, count, words);
    ArrayKernels.replaceNulls(words, text.nulls(), text.size(), words[rows[0]]);
  }

  private void fillHeap(TextVector text, @Nullable SymbolCompressor symbols) {
    heap.truncate(0);
    for (int row = 0; row < text.size(); row++) {
      if (!text.isNull(row)) {
        if (symbols == null) {
          heap.writeBytes(text.bytes(), text.starts()[row], text.getLength(row));
        } else {
          symbols.compressString(text.bytes(), text.starts()[row], text.ends()[row], heap);
        }
      }
      endOffsets[row] = heap.size();
    }
  }
}
