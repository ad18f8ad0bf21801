package dev.skipline.core.schema;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A rollup or index that the cluster chose from its traffic. It is no part of the {@link
 * TableSchema}: loads do not build it, and its parts may cover any subset of the (day, load) pairs.
 *
 * @param dayCount the number of newest days that it is to cover, or {@link #ALL_DAYS}
 * @param baseRowNanos the CPU time per row that the queries for which it was chosen took on the
 *     base layout
 * @param buildError the SQLSTATE for which it was banned; null if an operator set the mode
 */
public record LearnedProjection(
    Projection projection,
    int dayCount,
    double baseRowNanos,
    Mode mode,
    @Nullable String buildError) {
  public static final int ALL_DAYS = Integer.MAX_VALUE;

  /** Who decides whether the projection exists. */
  public enum Mode {
    /** It is dropped when it is no longer used or its space is needed. */
    @Tag(200)
    AUTOMATIC,
    /** It is never dropped for those reasons. */
    @Tag(201)
    PINNED,
    /** It has no parts, and keeps the queries that it would answer from being learned again. */
    @Tag(202)
    BANNED
  }

  public int id() {
    return projection.id();
  }

  public boolean isBanned() {
    return mode == Mode.BANNED;
  }

  public LearnedProjection withProjection(Projection changed) {
    return new LearnedProjection(changed, dayCount, baseRowNanos, mode, buildError);
  }

  public LearnedProjection withDayCount(int changed) {
    return new LearnedProjection(projection, changed, baseRowNanos, mode, buildError);
  }

  public LearnedProjection withMode(Mode changed, @Nullable String error) {
    return new LearnedProjection(projection, dayCount, baseRowNanos, changed, error);
  }
}
