package dev.skipline.engine.scan;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.CodeMapper;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One code per distinct result of an expression that maps many codes to few values, as a CASE of
 * ranges does. Fewer codes keep their combinations with those of other expressions dense.
 */
final class DistinctCodes implements CodedValues {
  private static final int MIN_SOURCE_CODES = 16;
  private static final int MIN_CODES_PER_VALUE = 4;
  private static final int MAX_VALUE_COUNT = 4096;

  private final CodedValues source;
  private final int[] codesBySourceCode;
  private final Vector dictionary;
  private final Object dictionaryKey;

  private DistinctCodes(CodedValues source, int[] codesBySourceCode, Vector dictionary) {
    this.source = source;
    this.codesBySourceCode = codesBySourceCode;
    this.dictionary = dictionary;
    dictionaryKey = List.of(DistinctCodes.class, source.getDictionaryKey());
  }

  /** Returns {@code values} with fewer codes, or itself if its dictionary has few duplicates. */
  static Mapped removeDuplicates(Mapped values) {
    Vector entries = values.dictionary();
    if (entries.size() < MIN_SOURCE_CODES || entries instanceof ObjectVector) {
      return values;
    }
    int maxCount = Math.min(MAX_VALUE_COUNT, entries.size() / MIN_CODES_PER_VALUE);
    Object2IntOpenHashMap<@Nullable Object> codesByValue = new Object2IntOpenHashMap<>();
    IntArrayList firstEntries = new IntArrayList();
    int[] codes = new int[entries.size()];
    for (int entry = 0; entry < codes.length; entry++) {
      if (entry > 0 && repeatsPreviousEntry(entries, entry)) {
        codes[entry] = codes[entry - 1];
        continue;
      }
      Object value = createKey(entries, entry);
      codes[entry] = codesByValue.getOrDefault(value, firstEntries.size());
      if (codes[entry] == firstEntries.size()) {
        if (firstEntries.size() == maxCount) {
          return values;
        }
        codesByValue.put(value, codes[entry]);
        firstEntries.add(entry);
      }
    }
    DistinctCodes distinct =
        new DistinctCodes(
            values, codes, entries.selectRows(firstEntries.elements(), firstEntries.size()));
    return new Mapped(distinct, distinct.dictionary, distinct.dictionaryKey);
  }

  private static boolean repeatsPreviousEntry(Vector entries, int entry) {
    if (entries.isNull(entry) || entries.isNull(entry - 1)) {
      return entries.isNull(entry) && entries.isNull(entry - 1);
    }
    return switch (entries) {
      case TextVector text ->
          text.starts()[entry] == text.starts()[entry - 1]
              && text.ends()[entry] == text.ends()[entry - 1];
      case DoubleVector doubles ->
          Double.compare(doubles.values()[entry], doubles.values()[entry - 1]) == 0;
      default ->
          ((LongVector) entries).values()[entry] == ((LongVector) entries).values()[entry - 1];
    };
  }

  private static @Nullable Object createKey(Vector entries, int entry) {
    return entries instanceof TextVector text && !text.isNull(entry)
        ? ByteBuffer.wrap(text.bytes(), text.starts()[entry], text.getLength(entry))
        : entries.getValue(entry);
  }

  @Override
  public Object getDictionaryKey() {
    return dictionaryKey;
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
    source.readCodes(block, CodeMapper.ofTable(codesBySourceCode).andThen(mapper), codes);
  }

  @Override
  public int findCommonCode(long pages) {
    int sourceCode = dictionary.size() == 1 ? 0 : source.findCommonCode(pages);
    return sourceCode < 0 ? sourceCode : codesBySourceCode[sourceCode];
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return dictionary.selectRows(codes, count);
  }
}
