package dev.skipline.formats;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One column of a text block, collected in tiles of 64 rows. Each row that is not NULL has a word:
 * first {@code start << 32 | end} of its field, and after parsing its value.
 */
final class FieldColumn {
  private final LongArrayList validity = new LongArrayList();
  private long[] words = {};
  private int valueCount;

  void clear() {
    validity.clear();
    valueCount = 0;
  }

  long[] getWords() {
    return words;
  }

  int getValueCount() {
    return valueCount;
  }

  long[] getValidity() {
    return validity.elements();
  }

  /** Returns the words, with capacity for one more tile. */
  long[] reserveTile() {
    if (words.length < valueCount + Long.SIZE) {
      words = Arrays.copyOf(words, 2 * valueCount + Long.SIZE);
    }
    return words;
  }

  /** Adds a tile whose words the caller has appended, one for each bit of {@code tileValidity}. */
  void finishTile(long tileValidity) {
    validity.add(tileValidity);
    valueCount += Long.bitCount(tileValidity);
  }

  /** Makes the rows NULL whose words have the given {@code indexes}. */
  void removeValues(BitSet indexes) {
    long[] tiles = getValidity();
    valueCount = 0;
    for (int tile = 0, index = 0; tile < validity.size(); tile++) {
      for (long bits = tiles[tile]; bits != 0; bits &= bits - 1, index++) {
        if (indexes.get(index)) {
          tiles[tile] ^= Long.lowestOneBit(bits);
        } else {
          words[valueCount++] = words[index];
        }
      }
    }
  }

  /** Returns the row of the word at {@code valueIndex}. */
  int findRow(int valueIndex) {
    return BitSet.valueOf(getValidity()).stream().skip(valueIndex).findFirst().orElseThrow();
  }
}
