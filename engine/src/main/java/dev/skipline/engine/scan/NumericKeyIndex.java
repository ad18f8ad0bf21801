package dev.skipline.engine.scan;

import dev.skipline.core.join.KeyIndex;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.storage.encoding.ArrayKernels;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A {@link KeyIndex} of TEXT keys that is probed with {@link NumericText}. Thread-safe. */
final class NumericKeyIndex implements VectorList.Index {
  private final KeyIndex words;

  /** The 1-based position among all keys, by that among {@link #words}. */
  private final int[] keyPositions;

  private NumericKeyIndex(Vector keys) {
    TextVector text = (TextVector) keys;
    long[] sortedWords = new long[text.size()];
    long[] positions = new long[text.size()];
    int count = 0;
    for (int key = 0; key < text.size(); key++) {
      sortedWords[count] = NumericText.packText(text.bytes(), text.starts()[key], text.ends()[key]);
      positions[count] = key + 1L;
      count += sortedWords[count] == NumericText.NOT_NUMERIC ? 0 : 1;
    }
    LongArrays.radixSort(sortedWords, positions, 0, count);
    words = KeyIndex.of(new VectorList(new LongVector(count, sortedWords, null)));
    keyPositions = new int[count + 1];
    Arrays.setAll(keyPositions, index -> index == 0 ? 0 : (int) positions[index - 1]);
  }

  static NumericKeyIndex of(VectorList keys) {
    return keys.getIndex(NumericKeyIndex.class, NumericKeyIndex::new);
  }

  /** Returns the index of the keys that are numeric, whose positions are not those of the keys. */
  KeyIndex getWords() {
    return words;
  }

  /** See {@link KeyIndex#findPositions}. */
  void findPositions(LongVector values, int[] positions) {
    words.findPositions(values, positions);
    ArrayKernels.lookUpInts(positions, values.size(), keyPositions);
  }

  @Override
  public long estimateBytes() {
    return (long) (Long.BYTES + Integer.BYTES) * keyPositions.length + words.estimateBytes();
  }
}
