package dev.skipline.engine.group;

/** Predicts the size of a hash table from the rate at which it grows. */
public final class GroupCounts {
  /** The least rows from which a rate is measured. */
  public static final int MIN_SAMPLE_ROWS = 1 << 14;

  private GroupCounts() {}

  /**
   * Returns the likely number of all keys, or infinity, given the groups before and after the
   * latest {@code rowCount} rows. If a share of those rows had new keys, about that share of all
   * keys was unseen, or more if keys are skewed.
   */
  public static double estimateTotal(int oldGroupCount, int groupCount, long rowCount) {
    double knownShare = 1 - (double) (groupCount - oldGroupCount) / rowCount;
    return groupCount / Math.max(0, knownShare);
  }
}
