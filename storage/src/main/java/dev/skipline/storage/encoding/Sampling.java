package dev.skipline.storage.encoding;

/** Deterministic sampling of rows. */
public final class Sampling {
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private Sampling() {}

  /**
   * Returns the index, below {@code count}, of sample number {@code sample}. Multiples of the
   * golden ratio cover the range evenly and, unlike a fixed stride, do not align with periodic
   * data.
   */
  public static int getIndex(int sample, int count) {
    return (int) ((Integer.toUnsignedLong(sample * GOLDEN_RATIO) * count) >>> Integer.SIZE);
  }
}
