package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.function.SearchPosition;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.CodeMapper;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SearchPosition} of a column, found by a search of its dictionary that decodes few
 * entries. A code is a position, or the last one for NULL, in all chunks. This object follows its
 * reader from chunk to chunk.
 */
final class PositionCodes implements CodedValues {
  private final SearchPosition search;
  private final byte[][] bounds;
  private final Stored source;
  private final Mapped values;
  private final ScanWorkerMemory.Charge charge;
  private @Nullable Object sourceDictionaryKey;
  private int @Nullable [] codesBySourceCode;

  private PositionCodes(SearchPosition search, ColumnReader column, ChunkReader reader) {
    this.search = search;
    bounds = search.listBounds();
    source = new Stored(column);
    charge = reader.getMemory().createCharge();
    long[] positions = new long[getCodeCount()];
    Arrays.setAll(positions, code -> code % search.countPositions());
    boolean[] nulls = new boolean[positions.length];
    nulls[search.countPositions()] = true;
    values = new Mapped(this, new LongVector(positions.length, positions, nulls), this);
  }

  /** Returns null if {@code expression} has another form. */
  static @Nullable PositionCodes create(Expression expression, ChunkReader reader) {
    SearchPosition search = SearchPosition.match(expression);
    return search != null && search.text() instanceof Expression.ColumnReference column
        ? new PositionCodes(search, reader.getColumn(column), reader)
        : null;
  }

  /** Returns null if the current chunk has no dictionary. */
  @Nullable Mapped prepareChunk() {
    Object dictionaryKey = source.getDictionaryKey();
    if (!dictionaryKey.equals(sourceDictionaryKey)) {
      codesBySourceCode = source.column().accessPages(0).rankCodes(bounds, search.countPositions());
      sourceDictionaryKey = dictionaryKey;
    }
    if (codesBySourceCode == null) {
      return null;
    }
    charge.declareBytes((long) Integer.BYTES * codesBySourceCode.length);
    return values;
  }

  @Override
  public Object getDictionaryKey() {
    return this;
  }

  @Override
  public int getCodeCount() {
    return search.countPositions() + 1;
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    readCodes(block, CodeMapper.IDENTITY, codes);
  }

  @Override
  public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
    source.readCodes(block, CodeMapper.ofTable(getTable()).andThen(mapper), codes);
  }

  @Override
  public int findCommonCode(long pages) {
    int sourceCode = source.findCommonCode(pages);
    return sourceCode < 0 ? sourceCode : getTable()[sourceCode];
  }

  /** Only NULL and a listed value have a code that no other stored code shares. */
  @Override
  public int findFrequentCode() {
    int sourceCode = source.findFrequentCode();
    int code = sourceCode < 0 ? 0 : getTable()[sourceCode];
    return code % 2 == 1 ? code : -1;
  }

  @Override
  public void retainCode(int code, RowSelection selection) {
    source.retainCode(source.findFrequentCode(), selection);
  }

  private int[] getTable() {
    return requireNonNull(codesBySourceCode);
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return values.decodeCodes(codes, count);
  }
}
