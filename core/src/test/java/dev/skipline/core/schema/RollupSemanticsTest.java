package dev.skipline.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollupSemanticsTest {
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);

  /** What protocol version 4 stored for a rollup that calls {@code floor}. */
  private static final long UNCORRECTED_FINGERPRINT = 1;

  @Test
  void onlyRollupsOfCorrectedCallsAreOutdated() {
    Projection.Rollup wide = createStoredRollup(DataType.ofWideDecimal(19, 4));
    assertThat(wide.isOutdated()).isTrue();
    assertThat(
            Projection.Rollup.create("bins", List.of(), wide.aggregates(), "", null).isOutdated())
        .isFalse();
    assertThat(createStoredRollup(DataType.ofDecimal(18, 4)).isOutdated()).isFalse();
    assertThat(createStoredRollup(DataType.ofWideDecimal(38, 4)).isOutdated()).isFalse();
  }

  /** Returns a rollup of {@code count(*) FILTER (WHERE floor(x / 10) = 12)}. */
  private static Projection.Rollup createStoredRollup(DataType columnType) {
    Expression quotient =
        FACTORY.createCall(
            "/", new Expression.ColumnReference(1, columnType), FACTORY.createNumericLiteral("10"));
    Expression filter =
        FACTORY.createCall(
            "=", FACTORY.createCall("floor", quotient), FACTORY.createNumericLiteral("12"));
    AggregateCall count = FACTORY.createAggregate("count", List.of(), false, filter);
    return new Projection.Rollup(
        1, "bins", true, List.of(), List.of(count), "", null, UNCORRECTED_FINGERPRINT, null);
  }
}
