package dev.skipline.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentifyingConstantsTest {
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final ColumnReference TIME = new ColumnReference(1, DataType.TIMESTAMPTZ);
  private static final ColumnReference PHONE = new ColumnReference(2, DataType.TEXT);

  @Test
  void permitsShortTextsRoundNumbersUnitsAndZones() {
    assertThat(
            List.<Expression>of(
                Expression.TRUE,
                new Constant(null, DataType.TEXT),
                createText("@"),
                new Constant(-86_400L, DataType.BIGINT),
                new Constant(1L << 20, DataType.BIGINT),
                new Constant(0.999, DataType.DOUBLE),
                new Constant(new BigDecimal("2.5000"), DataType.NUMERIC),
                new Constant(new Interval(0, 0, 900_000_000), DataType.INTERVAL),
                FACTORY.createCall("date_trunc", createText("month"), TIME),
                FACTORY.createCall("extract", createText("hour"), TIME),
                FACTORY.createCall("timezone", createText("Asia/Nicosia"), TIME)))
        .noneMatch(IdentifyingConstants::occurIn);
  }

  @Test
  void findsAllOtherConstants() {
    assertThat(
            List.<Expression>of(
                createText("Ann"),
                new Constant(35_799_123_456L, DataType.BIGINT),
                new Constant(1001L, DataType.INTEGER),
                new Constant(35.1725, DataType.DOUBLE),
                new Constant(new BigDecimal("12.34"), DataType.NUMERIC),
                new Constant(100L, DataType.DATE),
                new Constant(new Interval(0, 12_345, 0), DataType.INTERVAL),
                FACTORY.createCall(
                    "date_trunc",
                    FACTORY.createCall("replace", PHONE, createText("Ann"), createText("")),
                    TIME)))
        .allMatch(IdentifyingConstants::occurIn);
  }

  @Test
  void searchesTheFilterAndArgumentsOfAnAggregate() {
    Expression predicate = FACTORY.createCall("like", PHONE, createText("%99123%"));
    assertThat(
            List.of(
                new AggregateCall(
                    AggregateFunction.COUNT, List.of(), false, predicate, DataType.BIGINT),
                new AggregateCall(
                    AggregateFunction.COUNT,
                    List.of(predicate),
                    false,
                    Expression.TRUE,
                    DataType.BIGINT)))
        .allMatch(call -> IdentifyingConstants.occurIn(List.of(PHONE), List.of(call)));
  }

  private static Constant createText(String value) {
    return new Constant(value, DataType.TEXT);
  }
}
