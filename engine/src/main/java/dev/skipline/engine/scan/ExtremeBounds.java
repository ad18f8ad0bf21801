package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;

/** Turns the minimums or maximums so far of one input into a filter on its later values. */
final class ExtremeBounds {
  /** Limits within which finding the bound costs less than it saves. */
  private static final int MIN_ROW_COUNT = 1024;

  static final int MAX_CODE_COUNT = 256;
  private static final int MAX_GROUP_SPAN = 2048;

  /** A bound that keeps more than one row in so many costs more than it saves. */
  private static final int MIN_ROWS_PER_MATCH = 16;

  /** The first pass of a new group has no bound, so one failure proves nothing. */
  private static final int MIN_FAILURE_COUNT = 3;

  private static final int MAX_SKIP_COUNT = 128;

  /** The consecutive passes of several groups in which the bound kept too many rows. */
  private int failureCount;

  /** The passes that remain until a bound is tried again. */
  private int skipCount;

  /** Whether a bound should filter the only input of {@code pass}. */
  boolean isBoundable(AggregationPass pass) {
    StateType.Kind kind = pass.inputs().getFirst().stateType().kind();
    return (kind == StateType.Kind.MIN || kind == StateType.Kind.MAX)
        && (pass.isUniform()
            || (pass.rowCount() >= MIN_ROW_COUNT
                && pass.groups().getCombinationCount() <= MAX_CODE_COUNT
                && (skipCount == 0 || --skipCount == 0)));
  }

  /** Records that the bound kept {@code matchCount} rows of {@code pass}. */
  void recordMatches(int matchCount, AggregationPass pass) {
    if (!pass.isUniform()) {
      failureCount = matchCount * MIN_ROWS_PER_MATCH > pass.rowCount() ? failureCount + 1 : 0;
      skipCount =
          failureCount < MIN_FAILURE_COUNT
              ? 0
              : Math.min(MAX_SKIP_COUNT, 2 * failureCount * failureCount);
    }
  }

  /** Returns a superset of the values that would change the extreme of one of {@code groupIds}. */
  static Domain findImprovingValues(Aggregator aggregator, ChunkInput input, int[] groupIds) {
    ColumnReader column = requireNonNull(input.findPlainColumn());
    int firstGroup = Ints.min(groupIds);
    int span = Ints.max(groupIds) - firstGroup + 1;
    if (span > MAX_GROUP_SPAN) {
      return column.getNonNullDomain();
    }
    Vector extremes = aggregator.buildStates(input.index(), firstGroup, span).getFirst();
    int[] rows = new int[groupIds.length];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = groupIds[index] - firstGroup;
      if (extremes.isNull(rows[index])) {
        return column.getNonNullDomain();
      }
    }
    boolean isMaximum = input.stateType().kind() == StateType.Kind.MAX;
    return extremes instanceof TextVector text
        ? findImprovingStrings(text, rows, isMaximum)
        : findImprovingNumbers(extremes, rows, isMaximum);
  }

  private static Domain findImprovingStrings(TextVector extremes, int[] rows, boolean isMaximum) {
    int weakest = rows[0];
    for (int row : rows) {
      weakest = (extremes.compareRows(row, weakest) < 0) == isMaximum ? row : weakest;
    }
    byte[] bound =
        Arrays.copyOfRange(extremes.bytes(), extremes.starts()[weakest], extremes.ends()[weakest]);
    return isMaximum
        ? TextDomain.ofRange(TextDomain.getSuccessor(bound), null)
        : TextDomain.ofRange(new byte[0], bound);
  }

  private static Domain findImprovingNumbers(Vector extremes, int[] rows, boolean isMaximum) {
    long[] keys = Vectors.toSortKeys(extremes);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row : rows) {
      least = Math.min(least, keys[row]);
      greatest = Math.max(greatest, keys[row]);
    }
    LongDomain irrelevant =
        isMaximum
            ? LongDomain.ofRange(Long.MIN_VALUE, least)
            : LongDomain.ofRange(greatest, Long.MAX_VALUE);
    return irrelevant.complement().withNull(false);
  }
}
