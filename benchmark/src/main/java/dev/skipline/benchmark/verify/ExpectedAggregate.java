package dev.skipline.benchmark.verify;

import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.Output;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate in one group of the reference evaluator. */
final class ExpectedAggregate {
  private final Output.Aggregate aggregate;
  private final @Nullable LongSet distinctCodes;
  private long count;

  /** The sum, minimum or maximum of the codes; undefined while {@code count} is 0. */
  private long combinedCode;

  private double valueSum;

  ExpectedAggregate(Output.Aggregate aggregate) {
    this.aggregate = aggregate;
    distinctCodes = aggregate.kind() == Output.Kind.COUNT_DISTINCT ? new LongOpenHashSet() : null;
  }

  void addCode(long code) {
    if (code == ValueType.NULL) {
      return;
    }
    if (distinctCodes != null) {
      distinctCodes.add(code);
    }
    combine(
        1, code, aggregate.kind() == Output.Kind.AVG ? aggregate.field().type().toDouble(code) : 0);
  }

  void merge(ExpectedAggregate other) {
    if (distinctCodes != null) {
      distinctCodes.addAll(requireNonNull(other.distinctCodes));
    }
    if (other.count > 0) {
      combine(other.count, other.combinedCode, other.valueSum);
    }
  }

  private void combine(long addedCount, long code, double value) {
    combinedCode =
        switch (aggregate.kind()) {
          case SUM -> Math.addExact(combinedCode, code);
          case MIN -> count == 0 ? code : Math.min(combinedCode, code);
          case MAX -> count == 0 ? code : Math.max(combinedCode, code);
          default -> 0;
        };
    count += addedCount;
    valueSum += value;
  }

  @Nullable Object getResult() {
    return switch (aggregate.kind()) {
      case COUNT_ROWS, COUNT -> count;
      case COUNT_DISTINCT -> (long) requireNonNull(distinctCodes).size();
      case AVG -> count == 0 ? null : valueSum / (double) count;
      case SUM, MIN, MAX -> count == 0 ? null : aggregate.field().type().decode(combinedCode);
    };
  }
}
