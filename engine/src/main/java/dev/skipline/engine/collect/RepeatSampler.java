package dev.skipline.engine.collect;

/**
 * Decides which growing buffers of an aggregate are searched for duplicates: all, while that
 * shrinks those of their size, and otherwise a sample.
 */
final class RepeatSampler {
  private static final int SKIPS_PER_SAMPLE = 7;

  /** By the bit length of a buffer's size. */
  private final byte[] skipCounts = new byte[Integer.SIZE + 1];

  boolean shouldSearch(int size) {
    int index = Integer.numberOfLeadingZeros(size);
    if (skipCounts[index] == 0) {
      return true;
    }
    skipCounts[index]--;
    return false;
  }

  /**
   * Records that a search has left {@code distinctSize} of {@code size}, and returns the former.
   */
  int recordSearch(int size, int distinctSize) {
    skipCounts[Integer.numberOfLeadingZeros(size)] =
        (byte) (distinctSize > size - size / 4 ? SKIPS_PER_SAMPLE : 0);
    return distinctSize;
  }
}
