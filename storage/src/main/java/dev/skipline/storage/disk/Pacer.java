package dev.skipline.storage.disk;

/** Spaces out work to stay below one rate. Not thread-safe. */
final class Pacer {
  private final double nanosPerUnit;

  /** When the work so far would end at that rate. */
  private long endNanos = System.nanoTime();

  /** Creates a pacer that never delays if {@code unitsPerSecond} is 0. */
  Pacer(long unitsPerSecond) {
    nanosPerUnit = unitsPerSecond == 0 ? 0 : 1e9 / unitsPerSecond;
  }

  /** Returns by how much the work is ahead of the rate; negative if it is behind. */
  long getLeadNanos(long nowNanos) {
    return endNanos - nowNanos;
  }

  /** Adds work, or takes it back. A short lag is made up for, as after a late timer. */
  void addUnits(long unitCount, long nowNanos) {
    long leadNanos = Math.max(getLeadNanos(nowNanos), -DiskPolicy.MAX_PACING_LAG_NANOS);
    endNanos = nowNanos + leadNanos + (long) (nanosPerUnit * (double) unitCount);
  }
}
