package dev.skipline.core.task;

import dev.skipline.core.type.ZoneDatabase;

/**
 * Identifies function behavior, time zone rules and hash functions. Nodes communicate only if their
 * versions are equal, and every cache key includes it.
 */
public final class SemanticsVersion {
  /**
   * Increment it in any release that changes the result of a function, an aggregate's state or a
   * hash function, and remove what changed from the stable functions of {@code RollupSemantics}.
   */
  public static final int FUNCTION_REVISION = 1;

  /** The function revision in bits 32 to 47, and a hash of the time zone rules below them. */
  public static final long CURRENT =
      (long) FUNCTION_REVISION << Integer.SIZE
          | Integer.toUnsignedLong((int) ZoneDatabase.computeFingerprint());

  /**
   * Increment it in a release that corrects a wrong result of a rare expression, and name that
   * expression in {@code RollupSemantics}. Nodes of different corrections still communicate.
   */
  public static final int CORRECTION_REVISION = 1;

  /** The feature level from which every node has {@link #CORRECTION_REVISION}. */
  public static final int CORRECTION_FEATURE_LEVEL = 5;

  /** {@link #CURRENT} with the correction revision above it, for the keys of shared results. */
  public static final long CACHE_VERSION = (long) CORRECTION_REVISION << 48 | CURRENT;

  private SemanticsVersion() {}
}
