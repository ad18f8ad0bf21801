package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.GroupTemplate;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Predicts the size of learned projections, and the CPU time of building and reading them, per row
 * of the base layout. A <i>group share</i> is the rows of a rollup per base row, and an <i>entry
 * share</i> that of the values in its sets or histograms. See journal/rollup-selection.md.
 */
final class LearningCosts {
  /** A projection is built once it would have saved this share of the cost of building it. */
  static final double MIN_REPAID_SHARE = 1;

  /** An analyst refines one question up to this many times, and then nobody repeats it. */
  static final int MAX_SESSION_QUERY_COUNT = 16;

  /** What a cheap expression takes per row in the small blocks of a sample. */
  static final double SAMPLE_OVERHEAD_NANOS = 100;

  // Building a rollup, per base row and then per stored row or value.
  private static final double SCAN_NANOS = 3;
  private static final double KEY_NANOS = 2;
  private static final double AGGREGATE_NANOS = 1.5;
  private static final double COLLECTION_NANOS = 20;
  private static final double GROUP_BUILD_NANOS = 1000;
  private static final double COLUMN_BUILD_NANOS = 100;
  private static final double ENTRY_BUILD_NANOS = 60;

  // Reading a rollup: relative to a base row of the same query, and then in addition.
  private static final double GROUP_READ_FACTOR = 3;
  private static final double ENTRY_READ_FACTOR = 1;
  private static final double GROUP_READ_NANOS = 4;
  private static final double COLLECTION_READ_NANOS = 100;
  private static final double SKETCH_READ_NANOS = 1000;

  private static final double KEY_BYTES = 0.5;
  private static final double SKETCH_BYTES = 2048;

  /** The group share from which a rollup must repay more, and the most by which it must. */
  private static final double MAX_SAFE_GROUP_SHARE = 0.01;

  private static final double MAX_RISK_FACTOR = 4;

  private LearningCosts() {}

  /**
   * Returns how many times more of its build a rollup must have been able to save. A large one fits
   * the few logged queries of one combination of keys, and displaces other data from page caches.
   */
  static double estimateRiskFactor(double groupShare) {
    return Math.clamp(groupShare / MAX_SAFE_GROUP_SHARE, 1, MAX_RISK_FACTOR);
  }

  /** Whether the state is a set or histogram. */
  static boolean collectsValues(AggregateCall call) {
    return !AggregateStates.isBounded(call);
  }

  static boolean hasLargeState(AggregateCall call) {
    return collectsValues(call) || isSketch(call);
  }

  static Expression getCollectedValue(AggregateCall call) {
    return call.arguments().getFirst();
  }

  private static boolean isSketch(AggregateCall call) {
    return AggregateStates.countSketches(List.of(call)) > 0;
  }

  /** Returns the aggregates' arguments and filters that are more than a column or a constant. */
  static Stream<Expression> streamComputedInputs(GroupTemplate template) {
    return template.aggregates().stream()
        .flatMap(call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter())))
        .filter(Expression.Call.class::isInstance);
  }

  static boolean hasExpressions(GroupTemplate template) {
    return Stream.concat(template.keys().stream(), streamComputedInputs(template))
        .anyMatch(Expression.Call.class::isInstance);
  }

  /** Whether a key or aggregate can raise an error for some row. */
  static boolean canFail(GroupTemplate template) {
    return template.keys().stream()
            .anyMatch(key -> FunctionProperties.canFail(key) && Coarsening.parseKey(key) == null)
        || template.aggregates().stream()
            .anyMatch(call ->
                FunctionProperties.canFail(call.filter())
                    || call.arguments().stream().anyMatch(FunctionProperties::canFail));
  }

  static double estimateKeyNanos(int keyCount, double groupShare) {
    return SCAN_NANOS
        + KEY_NANOS * keyCount
        + groupShare * (GROUP_BUILD_NANOS + COLUMN_BUILD_NANOS * keyCount);
  }

  static double estimateStateNanos(
      AggregateCall call, double groupShare, ToDoubleFunction<AggregateCall> getEntryShare) {
    if (collectsValues(call)) {
      return COLLECTION_NANOS + ENTRY_BUILD_NANOS * getEntryShare.applyAsDouble(call);
    }
    return isSketch(call)
        ? COLLECTION_NANOS + 10 * GROUP_BUILD_NANOS * groupShare
        : AGGREGATE_NANOS + COLUMN_BUILD_NANOS * groupShare;
  }

  /** Assumes that every value of a set or histogram is stored, and that expressions are cheap. */
  static double estimateBuildNanos(GroupTemplate template, double groupShare) {
    return estimateKeyNanos(template.keys().size(), groupShare)
        + template.aggregates().stream()
            .mapToDouble(call -> estimateStateNanos(call, groupShare, _ -> 1))
            .sum();
  }

  /** Returns the share of a query's cost on the base layout that remains with a rollup. */
  static double estimateReadShare(
      List<AggregateCall> largeAggregates,
      double baseRowNanos,
      double groupShare,
      ToDoubleFunction<AggregateCall> getEntryShare) {
    double share = groupShare * (GROUP_READ_FACTOR + GROUP_READ_NANOS / baseRowNanos);
    for (AggregateCall call : largeAggregates) {
      share +=
          isSketch(call)
              ? groupShare * SKETCH_READ_NANOS / baseRowNanos
              : groupShare * COLLECTION_READ_NANOS / baseRowNanos
                  + ENTRY_READ_FACTOR * getEntryShare.applyAsDouble(call);
    }
    return share;
  }

  static double estimateKeyBytes(int keyCount, double groupShare) {
    return groupShare * KEY_BYTES * (1 + keyCount);
  }

  static double estimateStateBytes(
      AggregateCall call, double groupShare, ToDoubleFunction<AggregateCall> getEntryShare) {
    if (collectsValues(call)) {
      return getEntryShare.applyAsDouble(call) * estimateValueBytes(getCollectedValue(call).type());
    }
    return groupShare
        * (isSketch(call)
            ? SKETCH_BYTES
            : AggregateStates.getStateTypes(call).stream()
                .mapToDouble(LearningCosts::estimateValueBytes)
                .sum());
  }

  private static double estimateValueBytes(DataType type) {
    return switch (type.getRepresentation()) {
      case LONG -> 2;
      case DOUBLE -> 6;
      default -> 10;
    };
  }
}
