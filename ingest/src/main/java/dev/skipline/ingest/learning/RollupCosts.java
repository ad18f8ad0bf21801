package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.planner.access.Coarsening;
import java.util.List;

/**
 * What aggregates cost, in bytes and in rows of a plain scan of the base layout. See
 * journal/learned-rollups.md for the measurements.
 */
final class RollupCosts {
  /** A sorted key mostly repeats the one before it. */
  static final double KEY_BYTES = 0.4;

  /** Adding a base row to a set or histogram, and merging one of its stored entries. */
  static final double COLLECTED_ROW_COST = 2;

  static final double ENTRY_COST = 0.5;

  // Building, per base row.
  private static final double SCAN_BUILD_COST = 4;
  private static final double KEY_BUILD_COST = 0.5;
  private static final double AGGREGATE_BUILD_COST = 1.2;
  private static final double COLLECTION_BUILD_COST = 25;

  // Building, per stored row.
  private static final double GROUP_BUILD_COST = 200;
  private static final double GROUP_KEY_BUILD_COST = 50;
  private static final double GROUP_AGGREGATE_BUILD_COST = 60;

  private static final double COLLECTION_COST = 40;
  private static final double SKETCH_BYTES = 2048;
  private static final double SKETCH_COST = 200;

  private RollupCosts() {}

  /** Returns the cost of building, per base row. A group is sorted twice, moved and merged. */
  static double estimateBuildCost(int keyCount, List<AggregateCall> aggregates, double groupShare) {
    double cost = SCAN_BUILD_COST + keyCount * (KEY_BUILD_COST + GROUP_KEY_BUILD_COST * groupShare);
    for (AggregateCall call : aggregates) {
      cost += estimateBuildCost(call, groupShare);
    }
    return cost + GROUP_BUILD_COST * groupShare;
  }

  static double estimateBuildCost(Projection.Rollup rollup, double groupShare) {
    return estimateBuildCost(rollup.keys().size(), rollup.aggregates(), groupShare);
  }

  /** Returns the part of that cost for one aggregate. */
  static double estimateBuildCost(AggregateCall call, double groupShare) {
    return (collectsValues(call) ? COLLECTION_BUILD_COST : AGGREGATE_BUILD_COST)
        + GROUP_AGGREGATE_BUILD_COST * groupShare * (estimateStateCost(call) > 0 ? 10 : 1);
  }

  static boolean canFail(AggregateCall call) {
    return FunctionProperties.canFail(call.filter())
        || call.arguments().stream().anyMatch(FunctionProperties::canFail);
  }

  static boolean canFail(Expression key) {
    return FunctionProperties.canFail(key) && Coarsening.parseKey(key) == null;
  }

  /** Whether the state is a set or histogram. */
  static boolean collectsValues(AggregateCall call) {
    return !AggregateStates.isCompact(call);
  }

  static Expression getCollectedValue(AggregateCall call) {
    return call.arguments().getFirst();
  }

  static boolean isSketch(AggregateCall call) {
    return call.function() == AggregateFunction.APPROX_COUNT_DISTINCT
        || call.function() == AggregateFunction.APPROX_PERCENTILE;
  }

  /** Returns the cost of merging one stored state, beyond that of its row and its entries. */
  static double estimateStateCost(AggregateCall call) {
    return isSketch(call) ? SKETCH_COST : collectsValues(call) ? COLLECTION_COST : 0;
  }

  /** Returns the bytes of one stored state, without the entries of a set or histogram. */
  static double estimateStateBytes(AggregateCall call) {
    if (isSketch(call)) {
      return SKETCH_BYTES;
    }
    return AggregateStates.getStateTypes(call).stream()
        .mapToDouble(type ->
            switch (type.getRepresentation()) {
              case LONG -> 1.1;
              case DOUBLE -> 3.5;
              default -> 10;
            })
        .sum();
  }

  static double estimateEntryBytes(AggregateCall call) {
    return switch (getCollectedValue(call).type().getRepresentation()) {
      case LONG -> 2;
      case DOUBLE -> 6;
      default -> 12;
    };
  }
}
