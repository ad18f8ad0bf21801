package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.scan.TextWindow.Slice;
import dev.skipline.storage.encoding.PackedText;
import dev.skipline.storage.encoding.PatternSums;
import dev.skipline.storage.encoding.TextPattern;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a column of {@link PackedText}, or a slice of it, straight to {@link NumericText}, whose
 * words mean the same in all chunks and on all nodes. It follows its reader from chunk to chunk.
 */
final class NumericTextReader {
  private static final int DIGIT_BITS = 4;

  /** A pattern's tables are built once its chunks have had this many rows. */
  private static final int MIN_ROW_COUNT = 512;

  private final ColumnReader column;
  private final Slice slice;

  /** The digits of the slice that {@code right} keeps. */
  private final long suffixMask;

  private final ScanWorkerMemory.Charge charge;
  private @Nullable TextPattern pattern;
  private int rowsUntilTables;
  private @Nullable PatternSums sums;
  private long[] words = {};
  private boolean[] nulls = {};

  private NumericTextReader(
      ColumnReader column, Slice slice, long suffixMask, ScanWorkerMemory memory) {
    this.suffixMask = suffixMask;
    this.column = column;
    this.slice = slice;
    charge = memory.createCharge();
  }

  /** Returns null if {@code expression} is neither a column of strings nor a slice of one. */
  static @Nullable NumericTextReader create(Expression expression, ChunkReader reader) {
    Expression sliced = expression;
    long suffixMask = -1L;
    if (expression instanceof Call(String function, List<Expression> arguments, _)
        && function.equals("right")
        && arguments.get(1) instanceof Constant(Long count, _)
        && count >= 0) {
      sliced = arguments.getFirst();
      suffixMask = count < NumericText.MAX_LENGTH ? (1L << (DIGIT_BITS * count)) - 1 : -1L;
    }
    Slice slice = Slice.match(sliced);
    slice = slice == null ? new Slice(sliced, 0, TextPattern.MAX_LENGTH) : slice;
    return slice.text() instanceof ColumnReference column
            && column.type().getRepresentation() == Representation.TEXT
        ? new NumericTextReader(reader.getColumn(column), slice, suffixMask, reader.getMemory())
        : null;
  }

  /** Counts {@code rowCount} rows of the current chunk, and returns whether it can be converted. */
  boolean prepareChunk(int rowCount) {
    PackedText text = column.accessPages(0).findPackedText();
    if (text == null) {
      return false;
    }
    if (!text.getPattern().equals(pattern)) {
      pattern = text.getPattern();
      sums = null;
      rowsUntilTables = MIN_ROW_COUNT;
    }
    if (rowsUntilTables > 0) {
      rowsUntilTables -= rowCount;
      sums = rowsUntilTables > 0 ? null : createSums(text.getPattern());
    }
    return sums != null;
  }

  /** Returns the rows of a chunk that can be converted, in a vector that the next call reuses. */
  LongVector readWords(RowBlock block) {
    PackedText text = requireNonNull(column.accessPages(block.getPages()).findPackedText());
    int count = block.getCount();
    words = LongArrays.grow(words, count, 0);
    nulls = BooleanArrays.grow(nulls, count, 0);
    charge.declareBytes((long) Long.BYTES * words.length + nulls.length);
    text.computeSums(requireNonNull(sums), block.toChunkRows(), 0, words, nulls);
    if (suffixMask != -1L || text.getPattern().getMinLength() < getEnd(text.getPattern())) {
      removePadding(words, count, suffixMask);
    }
    return new LongVector(count, words, text.hasNulls() ? nulls : null);
  }

  private int getEnd(TextPattern chunkPattern) {
    return Math.min(slice.to(), chunkPattern.getMaxLength());
  }

  /** The sum of a string that ends early is followed by digits 0. */
  private @Nullable PatternSums createSums(TextPattern chunkPattern) {
    int end = getEnd(chunkPattern);
    if (end - slice.from() > NumericText.MAX_LENGTH
        || !chunkPattern.isAscii()
        || IntStream.range(slice.from(), end)
            .flatMap(chunkPattern::listSymbols)
            .anyMatch(symbol -> toDigit(symbol) == NumericText.NOT_NUMERIC)) {
      return null;
    }
    return new PatternSums(
        chunkPattern,
        (position, symbol) ->
            position < slice.from() || position >= end
                ? 0
                : toDigit(symbol) << (DIGIT_BITS * (end - 1 - position)));
  }

  private static long toDigit(int symbol) {
    return symbol == 0 ? 0 : NumericText.packText(new byte[] {(byte) symbol}, 0, 1);
  }

  private static void removePadding(long[] words, int count, long mask) {
    for (int row = 0; row < count; row++) {
      words[row] = words[row] >>> (Long.numberOfTrailingZeros(words[row]) & -DIGIT_BITS) & mask;
    }
  }
}
