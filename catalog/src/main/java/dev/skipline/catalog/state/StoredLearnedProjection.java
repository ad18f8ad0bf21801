package dev.skipline.catalog.state;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.StdConverter;

/**
 * A {@link LearnedProjection} as any release has stored it.
 *
 * @param isHourly what protocol version 3 stored instead of {@code dayCount}
 */
record StoredLearnedProjection(
    @JsonAlias("rollup") Projection projection,
    int dayCount,
    boolean isHourly,
    LearnedProjection.Mode mode,
    @Nullable String buildError) {
  private static final int HOURLY_DAY_COUNT = 8;

  static final class Decoder extends StdConverter<StoredLearnedProjection, LearnedProjection> {
    @Override
    public LearnedProjection convert(StoredLearnedProjection stored) {
      int impliedDayCount = stored.isHourly ? HOURLY_DAY_COUNT : LearnedProjection.ALL_DAYS;
      return new LearnedProjection(
          stored.projection,
          stored.dayCount > 0 ? stored.dayCount : impliedDayCount,
          stored.mode,
          stored.buildError);
    }
  }
}
