package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.TextSearch;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The value of a {@link TextSearch} of a column, as in a key or a CASE. Filters compute it on the
 * encoded text of each block. This object follows its reader from chunk to chunk.
 */
final class SearchCodes implements CodedValues {
  private final Vector results =
      VectorBuilder.buildVector(DataType.BOOLEAN, Arrays.asList(null, 0L, 1L));
  private final ColumnReader column;
  private final ChunkFilter filter;
  private final RowSelection rows = new RowSelection();
  private final long[] blockBits = new long[ColumnChunk.MAX_ROWS / Long.SIZE + 1];

  private SearchCodes(Expression predicate, ColumnReader column, ChunkReader reader) {
    this.column = column;
    filter = new ChunkFilter(FilterTranslator.translate(predicate), reader);
  }

  /** Returns null if {@code expression} has another form. */
  static @Nullable SearchCodes create(Expression expression, ChunkReader reader) {
    TextSearch search = TextSearch.match(expression);
    return search != null && search.text() instanceof Expression.ColumnReference column
        ? new SearchCodes(expression, reader.getColumn(column), reader)
        : null;
  }

  CodedValues getValues() {
    return new Mapped(this, results, this);
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    Arrays.fill(codes, 0, block.getCount(), 0);
    block.selectRows(rows);
    column.removeNulls(rows);
    incrementCodes(block, codes);
    filter.retainMatches(rows);
    incrementCodes(block, codes);
  }

  private void incrementCodes(RowBlock block, int[] codes) {
    block.extractBits(rows, blockBits);
    BitmapKernels.addBits(blockBits, block.getCount(), codes);
  }

  @Override
  public Object getDictionaryKey() {
    return this;
  }

  @Override
  public int getCodeCount() {
    return results.size();
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return results.selectRows(codes, count);
  }
}
