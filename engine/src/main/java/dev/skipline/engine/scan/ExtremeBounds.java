package dev.skipline.engine.scan;

import com.google.common.primitives.Ints;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;

/** Turns the minimums or maximums so far into a filter on the values of later rows. */
final class ExtremeBounds {
  /** Limits within which finding the bound costs less than it saves. */
  private static final int MIN_ROW_COUNT = 1024;

  private static final int MAX_CODE_COUNT = 256;
  private static final int MAX_GROUP_SPAN = 2048;

  private ExtremeBounds() {}

  /** Whether a bound should filter the only input of {@code pass}. */
  static boolean isBoundable(AggregationPass pass) {
    StateType.Kind kind = pass.inputs().getFirst().stateType().kind();
    return (kind == StateType.Kind.MIN || kind == StateType.Kind.MAX)
        && (pass.isUniform()
            || (pass.rowCount() >= MIN_ROW_COUNT
                && pass.groups().getCombinationCount() <= MAX_CODE_COUNT));
  }

  /** Returns a superset of the values that would change the extreme of one of {@code groupIds}. */
  static LongDomain findImprovingValues(Aggregator aggregator, ChunkInput input, int[] groupIds) {
    int firstGroup = Ints.min(groupIds);
    int span = Ints.max(groupIds) - firstGroup + 1;
    if (span > MAX_GROUP_SPAN) {
      return LongDomain.NOT_NULL;
    }
    Vector extremes = aggregator.buildStates(input.index(), firstGroup, span).getFirst();
    long[] keys = Vectors.toSortKeys(extremes);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int group : groupIds) {
      if (extremes.isNull(group - firstGroup)) {
        return LongDomain.NOT_NULL;
      }
      least = Math.min(least, keys[group - firstGroup]);
      greatest = Math.max(greatest, keys[group - firstGroup]);
    }
    LongDomain irrelevant =
        input.stateType().kind() == StateType.Kind.MAX
            ? LongDomain.ofRange(Long.MIN_VALUE, least)
            : LongDomain.ofRange(greatest, Long.MAX_VALUE);
    return irrelevant.complement().withNull(false);
  }
}
