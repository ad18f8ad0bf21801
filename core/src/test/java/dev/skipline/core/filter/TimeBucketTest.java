package dev.skipline.core.filter;

import static dev.skipline.core.filter.ZoneScenario.createLiteral;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.vector.Vector;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeBucketTest {
  private static final ColumnReference TIME = new ColumnReference(0, DataType.TIMESTAMPTZ);

  @Test
  void coveredBucketsLieInTheWindow() {
    SplittableRandom random = new SplittableRandom(1);
    for (ZoneScenario scenario : ZoneScenario.listScenarios()) {
      long[] times = scenario.times().values();
      for (Expression key : scenario.listMonotonicFunctions()) {
        Vector keys = scenario.evaluate(key);
        for (int iteration = 0; iteration < 10; iteration++) {
          int first = random.nextInt(times.length);
          LongDomain range =
              LongDomain.ofRange(times[first], times[random.nextInt(first, times.length)]);
          LongDomain window = iteration % 2 == 0 ? range : range.complement();
          TimeBucket.Coverage coverage = TimeBucket.of(key).cover(window);
          assertThat(window.contains(coverage.times())).as("%s in %s", key, window).isTrue();
          assertThat(
                  IntStream.range(0, times.length)
                      .filter(row ->
                          DomainTest.containsValue(coverage.keys(), keys.getValue(row))
                              != DomainTest.containsValue(
                                  coverage.times(), scenario.times().getValue(row))))
              .as("%s in %s", key, window)
              .isEmpty();
        }
      }
    }
  }

  @Test
  void coverageOmitsOnlyPartialBuckets() {
    TimeBucket hourly = TimeBucket.of(createTruncation("hour", "UTC"));
    assertThat(hourly.cover(LongDomain.ofRange(1, 3 * MICROS_PER_HOUR)).times())
        .isEqualTo(LongDomain.ofRange(MICROS_PER_HOUR, 3 * MICROS_PER_HOUR - 1));
    assertThat(hourly.cover(LongDomain.ofRange(0, Long.MAX_VALUE)).times())
        .isEqualTo(LongDomain.ofRange(0, Long.MAX_VALUE));
  }

  @Test
  void rewrittenExpressionsHaveTheSameValues() {
    int coarseningCount = 0;
    for (ZoneScenario scenario : ZoneScenario.listScenarios()) {
      long[] times = scenario.times().values();
      List<Expression> expressions = scenario.listMonotonicFunctions();
      for (String field : List.of("second", "hour", "dow", "week", "quarter", "isoyear")) {
        expressions.add(
            scenario.factory().createCall("extract", createLiteral(field), scenario.column()));
      }
      for (Expression key : scenario.listMonotonicFunctions()) {
        Vector keys = scenario.evaluate(key);
        for (Expression expression : expressions) {
          Expression rewritten =
              TimeBucket.of(key)
                  .rewrite(
                      expression,
                      new ColumnReference(0, key.type()),
                      times[0],
                      times[times.length - 1]);
          if (rewritten != null) {
            coarseningCount++;
            Vector actual = ExpressionEvaluator.evaluate(rewritten, _ -> keys, times.length);
            Vector expected = scenario.evaluate(expression);
            assertThat(
                    IntStream.range(0, times.length)
                        .filter(
                            row -> !Objects.equals(actual.getValue(row), expected.getValue(row))))
                .as(() ->
                    Expressions.toSql(expression, _ -> "time")
                        + " from "
                        + Expressions.toSql(key, _ -> "time"))
                .isEmpty();
          }
        }
      }
    }
    assertThat(coarseningCount).isGreaterThan(3000);
  }

  @Test
  void utcHoursGiveLocalDaysOnlyForWholeHourOffsets() {
    TimeBucket hourly = TimeBucket.of(createTruncation("hour", "UTC"));
    long maxTime = 20_000 * MICROS_PER_DAY;
    assertThat(hourly.rewrite(createTruncation("day", "America/New_York"), TIME, 0, maxTime))
        .isNotNull();
    assertThat(
            hourly.rewrite(
                createTruncation("day", "America/New_York"), TIME, Long.MIN_VALUE, maxTime))
        .isNull();
    assertThat(hourly.rewrite(createTruncation("day", "Asia/Kolkata"), TIME, 0, maxTime)).isNull();
    assertThat(
            TimeBucket.of(createTruncation("week", "UTC"))
                .rewrite(createTruncation("month", "UTC"), TIME, 0, maxTime))
        .isNull();
  }

  private static Expression createTruncation(String unit, String zone) {
    return new ExpressionFactory(TimeZones.parseName(zone), 0)
        .createCall("date_trunc", createLiteral(unit), TIME);
  }
}
