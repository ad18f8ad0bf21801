package dev.skipline.engine.vector;

/** The least and the greatest of some longs; without any, {@code min} exceeds {@code max}. */
public record LongBounds(long min, long max) {
  public static LongBounds of(long[] values, int count) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    return new LongBounds(min, max);
  }
}
