package dev.skipline.engine.group;

/**
 * Maps packed keys to hashes that ascend with one of their fields. Rows that are sorted by it then
 * traverse a hash table sequentially. Any key has a hash; only the speed depends on its bounds.
 *
 * @param word with {@code shift} and {@code mask}, the position of the field
 * @param min the least expected value of the field
 * @param multiplier the unsigned difference of the hashes of consecutive values
 */
record KeyOrder(int word, int shift, long mask, long min, long multiplier) {
  long hashWord(long packed) {
    return ((packed >>> shift & mask) - min) * multiplier;
  }
}
