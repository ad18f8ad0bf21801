package dev.skipline.core.filter;

import dev.skipline.core.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds the <i>steps</i> of monotonic functions of time: the sets of times with one value. {@code t
 * >= '2026-10-12 09:41'} has two, and is constant in every bucket but one. An instance serves one
 * query on one thread.
 */
public final class TimeSteps {
  private static final int MAX_STEP_COUNT = 100;

  /** The base layout is divided by hour, so a scan for shorter steps would skip too little. */
  private static final long MIN_STEP_MICROS = TimeUnit.HOURS.toMicros(4);

  /** The steps of one function, from {@link #minTime} on, as far as they have been needed. */
  private record Function(TimeBucket bucket, List<LongDomain> steps) {}

  private final long minTime;
  private final long maxTime;
  private final Map<Expression, Optional<Function>> functions = new HashMap<>();

  /** Creates an instance for the rows from {@code minTime} to {@code maxTime}. */
  public TimeSteps(long minTime, long maxTime) {
    this.minTime = minTime;
    this.maxTime = maxTime;
  }

  /**
   * Returns the times of those {@code buckets} within which {@code expression} is known to be
   * constant. There are none if it is no monotonic function of their column, or has many steps.
   */
  public LongDomain findConstantTimes(Expression expression, TimeBucket buckets) {
    Function function =
        functions
            .computeIfAbsent(
                expression,
                _ ->
                    Optional.ofNullable(TimeBucket.of(expression))
                        .map(bucket -> new Function(bucket, new ArrayList<>())))
            .orElse(null);
    if (function == null || !function.bucket.column().equals(buckets.column())) {
      return LongDomain.EMPTY;
    }
    LongDomain constantTimes = LongDomain.EMPTY.withNull(true);
    LongDomain remaining = LongDomain.ofRange(minTime, maxTime);
    for (int index = 0; !remaining.isEmpty(); index++) {
      long time = remaining.bounds()[0];
      if (index == function.steps.size()) {
        function.steps.add(function.bucket.findBucketTimes(time));
      }
      LongDomain step = function.steps.get(index);
      LongDomain whole =
          step.contains(time) && index < MAX_STEP_COUNT && isLong(step)
              ? buckets.cover(step).times()
              : LongDomain.EMPTY;
      if (whole.isEmpty()) {
        return LongDomain.EMPTY;
      }
      constantTimes = constantTimes.union(whole);
      remaining = remaining.intersect(step.complement());
    }
    return constantTimes;
  }

  private boolean isLong(LongDomain step) {
    return step.measureLength()
        >= Math.max(
            (double) MIN_STEP_MICROS, ((double) maxTime - (double) minTime) / MAX_STEP_COUNT);
  }
}
