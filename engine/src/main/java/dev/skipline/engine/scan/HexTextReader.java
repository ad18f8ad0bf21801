package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.collect.HexText;
import dev.skipline.storage.encoding.PackedText;
import dev.skipline.storage.encoding.PatternSums;
import dev.skipline.storage.encoding.TextPattern;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a column of {@link PackedText} straight to the words of {@link HexText}, as {@link
 * NumericTextReader} does for numeric strings. It follows its reader from chunk to chunk.
 */
final class HexTextReader {
  /** A pattern's tables are built once its chunks have had this many rows. */
  private static final int MIN_ROW_COUNT = 2048;

  /** The most that the tables of one word take. */
  private static final long TABLE_BYTES = 8 * (16 << 10);

  private final ColumnReader column;
  private final ScanWorkerMemory.Charge charge;
  private @Nullable TextPattern pattern;
  private int rowsUntilTables;
  private @Nullable HexText layout;
  private final List<PatternSums> sums = new ArrayList<>();

  /** One for each word, and one for the format. */
  private final List<long[]> buffers = new ArrayList<>();

  private boolean[] nulls = {};

  HexTextReader(ColumnReader column, ScanWorkerMemory memory) {
    this.column = column;
    charge = memory.createCharge();
  }

  /** Returns null if the chunk cannot be converted, or else a batch that the next call reuses. */
  @Nullable Batch readWords(RowBlock block) {
    PackedText text = column.accessPages(block.getPages()).findPackedText();
    int count = block.getCount();
    HexText hex = text == null ? null : findLayout(text.getPattern(), count);
    if (text == null || hex == null) {
      return null;
    }
    int width = hex.getWidth();
    while (buffers.size() <= width) {
      buffers.add(LongArrays.EMPTY_ARRAY);
    }
    buffers.replaceAll(buffer -> LongArrays.grow(buffer, count, 0));
    nulls = BooleanArrays.grow(nulls, count, 0);
    charge.declareBytes(buffers.size() * (TABLE_BYTES + (Long.BYTES + 1L) * nulls.length));
    List<LongVector> words = new ArrayList<>(width);
    for (int word = 0; word < width; word++) {
      boolean[] wordNulls = word == 0 && text.hasNulls() ? nulls : null;
      text.computeSums(sums.get(word), block.toChunkRows(), 0, buffers.get(word), wordNulls);
      words.add(new LongVector(count, buffers.get(word), wordNulls));
    }
    return hex.createBatch(words, buffers.get(width));
  }

  private @Nullable HexText findLayout(TextPattern chunkPattern, int rowCount) {
    if (!chunkPattern.equals(pattern)) {
      pattern = chunkPattern;
      layout = null;
      rowsUntilTables = MIN_ROW_COUNT;
    }
    if (rowsUntilTables > 0) {
      rowsUntilTables -= rowCount;
      HexText matched = rowsUntilTables > 0 ? null : HexText.matchPattern(chunkPattern);
      sums.clear();
      for (int word = 0; matched != null && word < matched.getWidth(); word++) {
        sums.add(new PatternSums(chunkPattern, matched.getTerms(word)));
      }
      layout = matched;
    }
    return layout;
  }
}
