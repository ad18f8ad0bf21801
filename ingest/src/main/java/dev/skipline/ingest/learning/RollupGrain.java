package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys and time bucket of a rollup, and the costs per base row that follow from them. */
final class RollupGrain {
  final List<Expression> keys;
  final long bucketMicros;

  /** Its rows per base row. */
  final double groupShare;

  private final RowSample sample;
  private final Map<Expression, Double> entryShares = new HashMap<>();

  RollupGrain(List<Expression> keys, long bucketMicros, double groupShare, RowSample sample) {
    this.keys = keys;
    this.bucketMicros = bucketMicros;
    this.groupShare = groupShare;
    this.sample = sample;
  }

  /** Returns the share of the base cost of {@code demand} that remains with such a rollup. */
  double estimateReadShare(Demand demand) {
    return LearningCosts.estimateReadShare(
        demand.largeAggregates, demand.rowNanos, groupShare, this::estimateEntryShare);
  }

  Appraiser.RowCosts estimateCosts(List<AggregateCall> aggregates, double baseRowNanos) {
    double byteCount = LearningCosts.estimateKeyBytes(keys.size(), groupShare);
    double buildNanos = LearningCosts.estimateKeyNanos(keys.size(), groupShare);
    for (Expression key : keys) {
      buildNanos += estimateEvaluationNanos(key);
    }
    for (AggregateCall call : aggregates) {
      byteCount += estimateBytes(call);
      buildNanos += estimateBuildNanos(call);
    }
    return new Appraiser.RowCosts(byteCount, buildNanos, baseRowNanos);
  }

  double estimateBuildNanos(AggregateCall call) {
    double nanos =
        LearningCosts.estimateStateNanos(call, groupShare, this::estimateEntryShare)
            + estimateEvaluationNanos(call.filter());
    for (Expression argument : call.arguments()) {
      nanos += estimateEvaluationNanos(argument);
    }
    return nanos;
  }

  double estimateBytes(AggregateCall call) {
    return LearningCosts.estimateStateBytes(call, groupShare, this::estimateEntryShare);
  }

  private double estimateEvaluationNanos(Expression expression) {
    return expression instanceof Expression.Call
        ? Math.max(0, sample.getRowNanos(expression) - LearningCosts.SAMPLE_OVERHEAD_NANOS)
        : 0;
  }

  private double estimateEntryShare(AggregateCall call) {
    return entryShares.computeIfAbsent(
        LearningCosts.getCollectedValue(call),
        collected -> {
          List<Expression> values = new ArrayList<>(keys);
          values.add(collected);
          values.removeIf(value -> !sample.hasValues(value));
          return sample.estimateGroupShare(values, bucketMicros);
        });
  }
}
