package dev.skipline.engine.scan;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts the dictionaries of one group key, chunk after chunk, to the form of {@link
 * Aggregator#internKeyValues}.
 */
final class KeyDictionary {
  /** Of a larger dictionary, only the strings that a group needs are interned. */
  private static final int MAX_EAGER_ENTRIES = 4096;

  private static final int SAMPLE_ENTRIES = 16;

  private final Aggregator aggregator;
  private final int key;

  private @Nullable Object sourceKey;
  private @Nullable CodedValues interned;

  KeyDictionary(Aggregator aggregator, int key) {
    this.aggregator = aggregator;
    this.key = key;
  }

  /** Returns {@code values} with interned entries. Equal entries keep their dictionary key. */
  CodedValues internValues(CodedValues.Mapped values) {
    if (interned == null || !values.dictionaryKey().equals(sourceKey)) {
      sourceKey = values.dictionaryKey();
      interned = convertDictionary(values);
    }
    return interned;
  }

  private CodedValues convertDictionary(CodedValues.Mapped values) {
    if (values.dictionary() instanceof TextVector text
        && text.size() > MAX_EAGER_ENTRIES
        && aggregator.getKeys().size() > 1) {
      return new LazyEntries(values);
    }
    Vector entries = aggregator.internKeyValues(key, values.dictionary());
    boolean isUnchanged =
        interned instanceof CodedValues.Mapped(_, LongVector previous, _)
            && entries instanceof LongVector current
            && areEqual(previous, current);
    return new CodedValues.Mapped(
        values.source(),
        entries,
        isUnchanged && interned != null ? interned.getDictionaryKey() : new Object());
  }

  private static boolean areEqual(LongVector left, LongVector right) {
    return Arrays.equals(left.values(), 0, left.size(), right.values(), 0, right.size())
        && Arrays.equals(left.nulls(), right.nulls());
  }

  /** Interns each string when its code is first decoded. */
  private final class LazyEntries implements CodedValues {
    private final CodedValues.Mapped source;
    private final long[] words;
    private final boolean[] isInterned;

    /** Whether the word of NULL needs a flag. */
    private boolean flagsNulls;

    LazyEntries(CodedValues.Mapped source) {
      this.source = source;
      words = new long[source.getCodeCount()];
      isInterned = new boolean[words.length];
      // The first strings decide the form of all words, so they must be typical.
      internMissingCodes(Vectors.createSequence(0, SAMPLE_ENTRIES), SAMPLE_ENTRIES);
    }

    @Override
    public Vector decodeCodes(int[] codes, int count) {
      internMissingCodes(codes, count);
      return new LongVector(words.length, words, flagsNulls ? source.dictionary().nulls() : null)
          .selectRows(codes, count);
    }

    private void internMissingCodes(int[] codes, int count) {
      int[] missingCodes = new int[count];
      int missingCount = 0;
      for (int i = 0; i < count; i++) {
        missingCodes[missingCount] = codes[i];
        missingCount += isInterned[codes[i]] ? 0 : 1;
        isInterned[codes[i]] = true;
      }
      if (missingCount == 0) {
        return;
      }
      LongVector added =
          (LongVector)
              aggregator.internKeyValues(key, source.decodeCodes(missingCodes, missingCount));
      flagsNulls |= added.nulls() != null;
      for (int i = 0; i < missingCount; i++) {
        words[missingCodes[i]] = added.values()[i];
      }
    }

    @Override
    public Object getDictionaryKey() {
      return this;
    }

    @Override
    public int getCodeCount() {
      return words.length;
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      source.readCodes(block, codes);
    }

    @Override
    public int findCommonCode(long pages) {
      return source.findCommonCode(pages);
    }

    @Override
    public int findFrequentCode() {
      return source.findFrequentCode();
    }

    @Override
    public void retainCode(int code, RowSelection selection) {
      source.retainCode(code, selection);
    }
  }
}
