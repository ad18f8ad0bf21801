package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.radix.KeyWords;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link KeyHashes} of a chunk's rows, and optionally their {@link KeyWords}, for each
 * dictionary entry only once.
 */
final class KeyHasher {
  private static final class Key {
    final ChunkExpression expression;
    final ScratchArrays scratchArrays = new ScratchArrays();
    @Nullable CodedValues codedValues;
    @Nullable Object dictionaryKey;
    long[] wordsByCode = {};
    @Nullable Vector encodedDictionary;

    Key(ChunkExpression expression) {
      this.expression = expression;
    }
  }

  private final List<Key> keys;
  private final @Nullable KeyWords keyWords;
  private final List<Vector> encodedKeys = new ArrayList<>();
  private final long[] hashes = new long[RowBlock.MAX_ROWS];
  private final long[] words = new long[RowBlock.MAX_ROWS];
  private int[] codes = {};

  KeyHasher(List<Expression> keys, ChunkReader reader) {
    this(keys, reader, null);
  }

  KeyHasher(List<Expression> keys, ChunkReader reader, @Nullable KeyWords keyWords) {
    this.keys = ChunkExpression.compileAll(keys, reader).stream().map(Key::new).toList();
    this.keyWords = keyWords;
  }

  List<ChunkExpression> listExpressions() {
    return keys.stream().map(key -> key.expression).toList();
  }

  /** Prepares for {@code rowCount} rows of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      key.codedValues = null;
      if (key.expression.prepareChunk(rowCount) instanceof CodedValues.Mapped mapped) {
        key.codedValues = mapped;
        if (!mapped.dictionaryKey().equals(key.dictionaryKey)) {
          key.dictionaryKey = mapped.dictionaryKey();
          int codeCount = mapped.getCodeCount();
          key.wordsByCode = KeyHashes.toWords(mapped.dictionary(), codeCount, new long[codeCount]);
          key.encodedDictionary =
              keyWords == null ? null : keyWords.encodeKey(index, mapped.dictionary());
        }
      }
    }
  }

  /** Returns the hash of each row, in an array that the caller may overwrite. */
  long[] hashRows(RowBlock block) {
    int count = block.getCount();
    Arrays.fill(hashes, 0, count, 0);
    encodedKeys.clear();
    for (int index = 0; index < keys.size(); index++) {
      KeyHashes.mixWords(readWords(index, block), count, hashes);
    }
    return hashes;
  }

  /** Returns the keys of the rows that were hashed last, until another block is read. */
  List<Vector> getEncodedKeys() {
    return encodedKeys;
  }

  private long[] readWords(int index, RowBlock block) {
    Key key = keys.get(index);
    int count = block.getCount();
    if (key.codedValues == null) {
      LongVector packed = key.expression.readNumericText(block);
      if (packed != null && (keyWords == null || keyWords.acceptPackedText(index))) {
        encodedKeys.add(packed);
        return KeyHashes.hashPackedText(packed, words);
      }
      Vector values = key.expression.readTransient(block);
      if (keyWords != null) {
        KeyWords encoder = keyWords;
        encodedKeys.add(key.scratchArrays.callReusing(() -> encoder.encodeKey(index, values)));
      }
      return KeyHashes.toWords(values, count, words);
    }
    codes = IntArrays.grow(codes, block.getCapacity(), 0);
    key.codedValues.readCodes(block, codes);
    Vector dictionary = key.encodedDictionary;
    if (dictionary != null) {
      encodedKeys.add(
          key.scratchArrays.callReusing(() -> ScratchArrays.selectRows(dictionary, codes, count)));
    }
    gatherWords(key.wordsByCode, codes, count, words);
    return words;
  }

  private static void gatherWords(long[] wordsByCode, int[] codes, int count, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = wordsByCode[codes[row]];
    }
  }
}
