package dev.skipline.catalog;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** Refuses, until an upgrade is finalized, what a node of the earlier release does unsafely. */
public final class UpgradeRules {
  private UpgradeRules() {}

  /** A node of protocol version 4 does not notice that all rows of a replacement are blank. */
  public static SqlException createReplacementError() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a node of an earlier release has read this replacement, and cannot tell whether its rows"
            + " are blank; repeat it when every node is upgraded");
  }
}
