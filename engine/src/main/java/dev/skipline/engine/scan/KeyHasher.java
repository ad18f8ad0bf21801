package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.group.KeyHashes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the {@link KeyHashes} of a chunk's rows, hashing each dictionary entry only once. */
final class KeyHasher {
  private static final class Key {
    final ChunkExpression expression;
    @Nullable CodedValues codedValues;
    @Nullable Object dictionaryKey;
    long[] wordsByCode = {};

    Key(ChunkExpression expression) {
      this.expression = expression;
    }
  }

  private final List<Key> keys;
  private final long[] hashes = new long[RowBlock.MAX_ROWS];
  private final long[] words = new long[RowBlock.MAX_ROWS];
  private int[] codes = {};

  KeyHasher(List<Expression> keys, ChunkReader reader) {
    this.keys = ChunkExpression.compileAll(keys, reader).stream().map(Key::new).toList();
  }

  List<ChunkExpression> listExpressions() {
    return keys.stream().map(key -> key.expression).toList();
  }

  /** Prepares for {@code rowCount} rows of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    for (Key key : keys) {
      key.codedValues = null;
      if (key.expression.prepareChunk(rowCount) instanceof CodedValues.Mapped mapped) {
        key.codedValues = mapped;
        if (!mapped.dictionaryKey().equals(key.dictionaryKey)) {
          key.dictionaryKey = mapped.dictionaryKey();
          int codeCount = mapped.getCodeCount();
          key.wordsByCode = KeyHashes.toWords(mapped.dictionary(), codeCount, new long[codeCount]);
        }
      }
    }
  }

  /** Returns the hash of each row, in an array that the caller may overwrite. */
  long[] hashRows(RowBlock block) {
    int count = block.getCount();
    Arrays.fill(hashes, 0, count, 0);
    for (Key key : keys) {
      KeyHashes.mixWords(readWords(key, block), count, hashes);
    }
    return hashes;
  }

  private long[] readWords(Key key, RowBlock block) {
    if (key.codedValues == null) {
      return KeyHashes.toWords(key.expression.readTransient(block), block.getCount(), words);
    }
    codes = IntArrays.grow(codes, block.getCapacity(), 0);
    key.codedValues.readCodes(block, codes);
    gatherWords(key.wordsByCode, codes, block.getCount(), words);
    return words;
  }

  private static void gatherWords(long[] wordsByCode, int[] codes, int count, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = wordsByCode[codes[row]];
    }
  }
}
