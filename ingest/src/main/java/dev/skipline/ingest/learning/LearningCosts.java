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

  // Building a rollup, per base row and then per stored row or value.
  private static final double SCAN_NANOS = 3;
  private static final double KEY_NANOS = 2;
  private static final double AGGREGATE_NANOS = 1.5;
  private static final double COLLECTION_NANOS = 20;
  private static final double GROUP_BUILD_NANOS = 1500;
  private static final double ENTRY_BUILD_NANOS = 60;

  // Reading a rollup: relative to a base row of the same query, and then in addition.
  private static final double GROUP_READ_FACTOR = 3;
  private static final double ENTRY_READ_FACTOR = 1;
  private static final double GROUP_READ_NANOS = 4;
  private static final double COLLECTION_READ_NANOS = 100;
  private static final double SKETCH_READ_NANOS = 1000;

  private static final double KEY_BYTES = 0.5;
  private static final double SKETCH_BYTES = 2048;

  private LearningCosts() {}

  /** Whether the state is a set or histogram. */
  static boolean collectsValues(AggregateCall call) {
    return !AggregateStates.isCompact(call);
  }

  static boolean collectsValues(GroupTemplate template) {
    return template.aggregates().stream().anyMatch(LearningCosts::collectsValues);
  }

  static Expression getCollectedValue(AggregateCall call) {
    return call.arguments().getFirst();
  }

  private static boolean isSketch(AggregateCall call) {
    return AggregateStates.countSketches(List.of(call)) > 0;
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

  static double estimateBuildNanos(
      GroupTemplate template, double groupShare, ToDoubleFunction<AggregateCall> getEntryShare) {
    double nanos = SCAN_NANOS + KEY_NANOS * template.keys().size() + GROUP_BUILD_NANOS * groupShare;
    for (AggregateCall call : template.aggregates()) {
      if (collectsValues(call)) {
        nanos += COLLECTION_NANOS + ENTRY_BUILD_NANOS * getEntryShare.applyAsDouble(call);
      } else {
        nanos +=
            isSketch(call)
                ? COLLECTION_NANOS + 10 * GROUP_BUILD_NANOS * groupShare
                : AGGREGATE_NANOS;
      }
    }
    return nanos;
  }

  /** Returns the share of a query's cost on the base layout that remains with a rollup. */
  static double estimateReadShare(
      GroupTemplate query,
      double baseRowNanos,
      double groupShare,
      ToDoubleFunction<AggregateCall> getEntryShare) {
    double share = groupShare * (GROUP_READ_FACTOR + GROUP_READ_NANOS / baseRowNanos);
    for (AggregateCall call : query.aggregates()) {
      if (collectsValues(call)) {
        share +=
            groupShare * COLLECTION_READ_NANOS / baseRowNanos
                + ENTRY_READ_FACTOR * getEntryShare.applyAsDouble(call);
      } else if (isSketch(call)) {
        share += groupShare * SKETCH_READ_NANOS / baseRowNanos;
      }
    }
    return share;
  }

  static double estimateBytes(
      GroupTemplate template, double groupShare, ToDoubleFunction<AggregateCall> getEntryShare) {
    double byteCount = groupShare * KEY_BYTES * (1 + template.keys().size());
    for (AggregateCall call : template.aggregates()) {
      if (collectsValues(call)) {
        byteCount +=
            getEntryShare.applyAsDouble(call) * estimateValueBytes(getCollectedValue(call).type());
      } else {
        byteCount +=
            groupShare
                * (isSketch(call)
                    ? SKETCH_BYTES
                    : AggregateStates.getStateTypes(call).stream()
                        .mapToDouble(LearningCosts::estimateValueBytes)
                        .sum());
      }
    }
    return byteCount;
  }

  private static double estimateValueBytes(DataType type) {
    return switch (type.getRepresentation()) {
      case LONG -> 2;
      case DOUBLE -> 6;
      default -> 10;
    };
  }
}
