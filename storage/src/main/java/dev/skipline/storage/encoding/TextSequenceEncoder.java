package dev.skipline.storage.encoding;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Chooses and writes the encoding of a {@link TextSequence}. Its input has no NULL. */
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
  private long[] endOffsets = {};
  private boolean isHeapCompressed;

  // The column's symbols, which later chunks reuse, and their file offset or 0 until written.
  private @Nullable SymbolCompressor compressor;
  private int symbolTableOffset;

  TextSequenceEncoder(ChunkOutput output) {
    this.output = output;
  }

  void discardSymbols() {
    compressor = null;
    symbolTableOffset = 0;
  }

  /**
   * Returns the pattern to encode {@code text} with, or prepares {@link #writeHeap} and returns
   * null. Strings of at most {@code maxPlainBytes} in total stay uncompressed.
   */
  @Nullable TextPattern chooseEncoding(TextVector text, long maxPlainBytes) {
    long byteCount = 0;
    for (int row = 0; row < text.size(); row++) {
      byteCount += text.getLength(row);
    }
    TextPattern pattern = byteCount <= maxPlainBytes ? null : patterns.findPattern(text);
    long patternBits =
        pattern == null
            ? Long.MAX_VALUE
            : (long) text.size() * (pattern.countBits() - OFFSET_BITS)
                + (long) pattern.getByteCount() * Byte.SIZE;
    if (patternBits <= (long) (GOOD_PATTERN_BITS_PER_BYTE * (double) byteCount)) {
      return pattern;
    }
    isHeapCompressed = byteCount > Math.max(maxPlainBytes, MIN_COMPRESSED_BYTES);
    if (isHeapCompressed) {
      if (compressor == null) {
        compressor = SymbolCompressor.trainOn(text);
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
   * Writes the {@link HeapText} that {@link #chooseEncoding} prepared, with empty strings outside
   * {@code rows}.
   */
  void writeHeap(ValueRows rows) {
    if (isHeapCompressed && symbolTableOffset == 0) {
      symbolTableOffset = output.data.getPosition();
      requireNonNull(compressor).getTable().writeTable(output.data);
    }
    if (rows.rows() != null) {
      endOffsets = LongArrays.ensureCapacity(endOffsets, rows.rowCount());
      int endRow = rows.rowCount();
      for (int i = rows.valueCount() - 1; i >= 0; endRow = rows.rows()[i--]) {
        Arrays.fill(endOffsets, rows.rows()[i], endRow, endOffsets[i]);
      }
      Arrays.fill(endOffsets, 0, endRow, 0);
    }
    output.sequences.writeSequence(endOffsets, rows.rowCount());
    output.descriptor.writeVarLong(output.data.getPosition());
    output.descriptor.writeVarLong(isHeapCompressed ? symbolTableOffset : 0);
    output.data.writeBytes(heap);
  }

  void encodeFirstWords(TextPattern pattern, TextVector text, long[] words) {
    patterns.encodeWords(pattern, 0, text, words);
  }

  /**
   * Writes the part of a {@link PatternText} that follows the first words, overwriting {@code
   * words}.
   */
  void writeRemainingWords(TextPattern pattern, TextVector text, ValueRows rows, long[] words) {
    pattern.writePattern(output.descriptor);
    for (int word = 1; word < pattern.getWordCount(); word++) {
      patterns.encodeWords(pattern, word, text, words);
      output.sequences.writeSparse(words, rows, 0);
    }
  }

  private void fillHeap(TextVector text, @Nullable SymbolCompressor symbols) {
    heap.truncate(0);
    endOffsets = LongArrays.grow(endOffsets, text.size(), 0);
    for (int row = 0; row < text.size(); row++) {
      if (symbols == null) {
        heap.writeBytes(text.bytes(), text.starts()[row], text.getLength(row));
      } else {
        symbols.compressString(text.bytes(), text.starts()[row], text.ends()[row], heap);
      }
      endOffsets[row] = heap.size();
    }
  }
}
