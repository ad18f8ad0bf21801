package dev.skipline.core.schema;

import org.jspecify.annotations.Nullable;

/**
 * A rollup or index that the cluster chose from its traffic. It is no part of the {@link
 * TableSchema}: loads do not build it, and its parts may cover any subset of the (day, load) pairs.
 *
 * @param dayCount the number of newest days that it is to cover, or {@link #ALL_DAYS}
 * @param buildError the error for which it was banned; null if there was none
 */
public record LearnedProjection(
    Projection projection, int dayCount, Mode mode, @Nullable String buildError) {
  public static final int ALL_DAYS = Integer.MAX_VALUE;

  /** Who decides whether the projection exists. */
  public enum Mode {
    /** It is dropped when its benefit decays or the budget is exceeded. */
    AUTOMATIC,
    /** It is kept unless learning is off. */
    PINNED,
    /** It has no parts, and keeps the queries that it would answer from being learned again. */
    BANNED
  }

  /** Whether queries may read it and builds may extend it. */
  public boolean isUsable() {
    return mode != Mode.BANNED
        && !(projection instanceof Projection.Rollup rollup && rollup.isOutdated());
  }
}
