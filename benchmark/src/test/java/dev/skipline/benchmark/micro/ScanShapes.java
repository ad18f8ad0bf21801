package dev.skipline.benchmark.micro;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;

/** Named scans over the generated call records, one for each main path of the engine. */
final class ScanShapes {
  record Shape(String name, Expression predicate, ScanOutput output) {}

  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  static final AggregateCall COUNT =
      FACTORY.createAggregate("count", List.of(), false, Expression.TRUE);

  private ScanShapes() {}

  static List<Shape> listShapes() {
    Expression all = Expression.TRUE;
    Expression data = createCall("=", "call_type", "'data");
    Expression dropped = parseOperand("dropped");
    AggregateCall duration = createAggregate("sum", "duration_seconds");
    AggregateCall charge = createAggregate("sum", "charge_amount");
    AggregateCall drops = FACTORY.createAggregate("count", List.of(), false, dropped);
    AggregateCall loss = createAggregate("avg", "packet_loss_ratio");
    AggregateCall jitter = createAggregate("max", "jitter_ms");
    Expression minutes = createCall("date_bin", "'5 minutes", "start_time", "'2000-01-01");
    return List.of(
        new Shape("count_range", createCall("<", "setup_time_ms", "'900"), createGroups("", COUNT)),
        new Shape("sum", all, createGroups("", duration, charge)),
        new Shape("doubles", all, createGroups("", loss, jitter)),
        new Shape("doubles_half", data, createGroups("", loss, jitter)),
        new Shape("handset", all, createGroups("handset_model", COUNT, duration)),
        new Shape("network_count", all, createGroups("network_type", COUNT)),
        new Shape("network_half", data, createGroups("network_type", COUNT, duration, drops)),
        new Shape("network_sparse", dropped, createGroups("network_type", COUNT, duration)),
        new Shape("region_doubles", all, createGroups("region", COUNT, loss, jitter)),
        new Shape(
            "country_latitude",
            all,
            createGroups("roaming_country", COUNT, createAggregate("avg", "latitude"))),
        new Shape(
            "os_extremes",
            data,
            createGroups(
                "os_version",
                COUNT,
                createAggregate("min", "signal_quality_db"),
                createAggregate("max", "bytes_uploaded"))),
        new Shape(
            "sector_reals",
            all,
            createGroups(
                "sector",
                COUNT,
                createAggregate("avg", "signal_quality_db"),
                createAggregate("avg", "voice_quality_score"))),
        new Shape("tower", all, createGroups("tower_id", COUNT, duration, drops)),
        new Shape(
            "minutes",
            all,
            new ScanOutput.Groups(List.of(minutes), List.of(COUNT, duration, charge))),
        new Shape("two_keys", all, createGroups("tariff_plan handset_vendor", COUNT, loss)),
        new Shape(
            "like_host",
            createCall("like", "service_host", "'%ace%"),
            createGroups("tariff_plan", COUNT)),
        new Shape(
            "like_session", createCall("like", "session_id", "'%ace%"), createGroups("", COUNT)),
        new Shape(
            "top_rows",
            data,
            new ScanOutput.Rows(
                parseOperands("bytes_uploaded call_id start_time handset_model"),
                List.of(new SortKey(0, true, false), new SortKey(1, true, false)),
                50)),
        new Shape("distinct_subscriber", all, createGroups("", countDistinct("subscriber_id"))),
        new Shape("distinct_imei", all, createGroups("customer_segment", countDistinct("imei"))),
        new Shape(
            "distinct_callee",
            all,
            createGroups("customer_segment", countDistinct("callee_number"))),
        new Shape("distinct_handset", all, createGroups("region", countDistinct("handset_model"))),
        new Shape(
            "top_ties",
            all,
            new ScanOutput.Rows(
                parseOperands("sector call_id"),
                List.of(new SortKey(0, true, false), new SortKey(1, true, false)),
                50)),
        new Shape("group_host", all, createGroups("service_host", duration, COUNT)),
        new Shape(
            "group_host_doubles",
            all,
            createGroups("service_host", loss, createAggregate("min", "jitter_ms"))),
        new Shape("group_subscriber", all, createGroups("subscriber_id", duration, COUNT)),
        new Shape("group_callee", all, createGroups("callee_number", duration, COUNT)),
        new Shape("group_tower_handset", all, createGroups("tower_id handset_model", COUNT)));
  }

  static ScanOutput.Groups createGroups(String keys, AggregateCall... aggregates) {
    return new ScanOutput.Groups(parseOperands(keys), List.of(aggregates));
  }

  static AggregateCall createAggregate(String function, String column) {
    return FACTORY.createAggregate(function, parseOperands(column), false, Expression.TRUE);
  }

  private static AggregateCall countDistinct(String column) {
    return FACTORY.createAggregate("count", parseOperands(column), true, Expression.TRUE);
  }

  private static Expression createCall(String function, String... operands) {
    return FACTORY.createCall(
        function, Arrays.stream(operands).map(ScanShapes::parseOperand).toList());
  }

  private static List<Expression> parseOperands(String operands) {
    return operands.isEmpty()
        ? List.of()
        : Arrays.stream(operands.split(" ", -1)).map(ScanShapes::parseOperand).toList();
  }

  /** Parses a column name, or a literal that follows a single quote. */
  private static Expression parseOperand(String operand) {
    return operand.startsWith("'")
        ? new Expression.Constant(operand.substring(1), DataType.UNKNOWN)
        : SampleRows.findColumn(operand).toReference();
  }
}
