package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.join.ArrayElements;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.CodeMapper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a join table as codes of the scanned rows. The dictionary is that of the join table,
 * so the codes keep their meaning in all chunks. This object follows its reader from chunk to
 * chunk.
 */
final class LookupCodes implements CodedValues {
  /** A numeric key is probed per row unless each of its codes has this many rows. */
  private static final int MIN_ROWS_PER_NUMBER_CODE = 8;

  /** The entries of a text dictionary that are probed in the time of decoding and probing a row. */
  private static final int TEXT_CODES_PER_ROW = 2;

  private final KeyLookup lookup;
  private final ChunkExpression key;
  private final IntegerCoder integerCoder = new IntegerCoder(true);
  private final Vector dictionary;
  private final ScanWorkerMemory.Charge charge;

  /** The codes of the key in the current chunk, if {@link #codesByKeyCode} maps them. */
  private @Nullable CodedValues keyCodes;

  private @Nullable Object keyDictionaryKey;
  private int @Nullable [] codesByKeyCode;
  private long keyDictionaryRowCount;

  LookupCodes(Expression.Call column, ChunkReader reader) {
    lookup = requireNonNull(KeyLookup.match(column.arguments().get(1)));
    key = new ChunkExpression(lookup.key(), reader);
    List<?> values = (List<?>) ((Expression.Constant) column.arguments().getFirst()).value();
    dictionary = ArrayElements.of(requireNonNull(values), column.type()).bySubscript();
    charge = reader.getMemory().createCharge();
  }

  /**
   * Whether {@code expression} is a column of a join table that has few enough values for codes.
   */
  static boolean isCodedColumn(Expression expression) {
    return expression instanceof Expression.Call call
        && call.function().equals("subscript")
        && call.arguments().getFirst() instanceof Expression.Constant(List<?> values, _)
        && values.size() <= JoinPolicy.MAX_DICTIONARY_SIZE
        && KeyLookup.match(call.arguments().get(1)) != null;
  }

  void prepareChunk(int rowCount) {
    CodedValues coded = key.prepareChunk(rowCount);
    keyCodes = null;
    if (coded == null) {
      return;
    }
    if (coded instanceof Stored stored) {
      coded = integerCoder.recodeChunk(stored, rowCount);
    }
    Object dictionaryKey = coded.getDictionaryKey();
    if (!dictionaryKey.equals(keyDictionaryKey)) {
      keyDictionaryKey = dictionaryKey;
      codesByKeyCode = null;
      keyDictionaryRowCount = 0;
    }
    keyDictionaryRowCount += rowCount;
    long minRowCount =
        Vectors.hasSortKeys(lookup.key().type())
            ? (long) MIN_ROWS_PER_NUMBER_CODE * coded.getCodeCount()
            : coded.getCodeCount() / TEXT_CODES_PER_ROW;
    if (codesByKeyCode == null && keyDictionaryRowCount >= minRowCount) {
      int[] mapped = new int[coded.getCodeCount()];
      lookup.findCodes(coded.readDictionary(), mapped);
      codesByKeyCode = mapped;
    }
    if (codesByKeyCode != null) {
      charge.declareBytes((long) Integer.BYTES * codesByKeyCode.length);
      keyCodes = coded;
    }
  }

  @Override
  public Object getDictionaryKey() {
    return this;
  }

  @Override
  public int getCodeCount() {
    return dictionary.size();
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    readCodes(block, CodeMapper.IDENTITY, codes);
  }

  @Override
  public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
    int[] mapped = codesByKeyCode;
    if (keyCodes == null || mapped == null) {
      probeRows(block, codes);
      mapper.mapCodes(codes, block.getCount());
    } else {
      keyCodes.readCodes(block, CodeMapper.ofTable(mapped).andThen(mapper), codes);
    }
  }

  private void probeRows(RowBlock block, int[] codes) {
    LongVector words = key.readNumericText(block);
    if (words != null && lookup instanceof KeyLookup.Indexed indexed) {
      NumericKeyIndex.of(indexed.keys()).findPositions(words, codes);
      indexed.replacePositions(codes, words.size());
    } else {
      lookup.findCodes(key.readTransient(block), codes);
    }
  }

  @Override
  public int findCommonCode(long pages) {
    int keyCode = keyCodes == null ? -1 : keyCodes.findCommonCode(pages);
    return keyCode < 0 || codesByKeyCode == null ? -1 : codesByKeyCode[keyCode];
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return dictionary.selectRows(codes, count);
  }

  @Override
  public Vector readDictionary() {
    return dictionary;
  }
}
