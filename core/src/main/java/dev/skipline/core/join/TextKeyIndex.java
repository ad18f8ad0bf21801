package dev.skipline.core.join;

import dev.skipline.core.type.ByteWords;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;

/** Linear probing. A slot holds 32 bits of the hash above the position, or 0 if it is empty. */
final class TextKeyIndex extends KeyIndex {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final TextVector keys;
  private final long[] slots;

  TextKeyIndex(TextVector keys) {
    this.keys = keys;
    slots = new long[2 * countSlots(keys.size())];
    for (int index = 0; index < keys.size(); index++) {
      int hash = hashText(keys.bytes(), keys.starts()[index], keys.ends()[index]);
      int slot = hash & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (long) hash << Integer.SIZE | (index + 1);
    }
  }

  private static int hashText(byte[] bytes, int start, int end) {
    long hash = (long) end - start;
    if (end - start < Long.BYTES) {
      for (int offset = start; offset < end; offset++) {
        hash = hash << Byte.SIZE | (bytes[offset] & 0xFF);
      }
    } else {
      for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
        hash = mixBits(hash ^ ByteWords.readWord(bytes, offset));
      }
      hash ^= ByteWords.readWord(bytes, end - Long.BYTES);
    }
    return (int) mixBits(mixBits(hash));
  }

  private static long mixBits(long value) {
    long product = value * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  @Override
  void probeValues(Vector values, int[] positions) {
    TextVector text = (TextVector) values;
    for (int row = 0; row < text.size(); row++) {
      positions[row] = hashText(text.bytes(), text.starts()[row], text.ends()[row]);
    }
    for (int row = 0; row < text.size(); row++) {
      positions[row] =
          findPosition(positions[row], text.bytes(), text.starts()[row], text.ends()[row]);
    }
  }

  private int findPosition(int hash, byte[] bytes, int start, int end) {
    for (int slot = hash; ; slot++) {
      long entry = slots[slot & (slots.length - 1)];
      int index = (int) entry - 1;
      if (entry == 0
          || ((int) (entry >>> Integer.SIZE) == hash
              && Arrays.equals(
                  keys.bytes(), keys.starts()[index], keys.ends()[index], bytes, start, end))) {
        return index + 1;
      }
    }
  }

  @Override
  public long estimateBytes() {
    return (long) Long.BYTES * slots.length;
  }
}
