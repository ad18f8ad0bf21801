package dev.skipline.core.filter;

import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A time column with values around one unusual zone transition, and functions of that column. */
record ZoneScenario(ExpressionFactory factory, ColumnReference column, LongVector times) {
  private static final Map<String, String> TRANSITIONS =
      new TreeMap<>(
          Map.of(
              "UTC", "1970-01-01T00:00:00Z",
              "America/New_York", "2024-11-03T06:00:00Z",
              "America/Chicago", "2224-03-14T08:00:00Z",
              "America/Havana", "2024-11-03T05:00:00Z", // Midnight occurs twice.
              "America/Sao_Paulo", "2018-11-04T03:00:00Z", // Midnight is skipped.
              "America/St_Johns", "2006-10-29T02:31:00Z", // The date goes back.
              "Asia/Kolkata", "2024-01-01T00:00:00Z",
              "Australia/Lord_Howe", "2024-10-05T15:30:00Z", // The shift is 30 minutes.
              "Pacific/Apia", "2011-12-30T10:00:00Z")); // A whole day is skipped.

  static List<ZoneScenario> listScenarios() {
    List<ZoneScenario> scenarios = new ArrayList<>();
    TRANSITIONS.forEach((zone, instant) -> {
      long center = Instant.parse(instant).toEpochMilli() * 1000;
      long[] times =
          LongStream.concat(
                  LongStream.range(-100, 100), LongStream.range(-100, 100).map(step -> step * 47))
              .map(minutes -> center + minutes * MICROS_PER_MINUTE)
              .flatMap(time -> LongStream.of(time - 1, time))
              .sorted()
              .toArray();
      boolean[] nulls = new boolean[times.length];
      nulls[1] = true;
      for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
        scenarios.add(
            new ZoneScenario(
                new ExpressionFactory(TimeZones.parseName(zone), 0),
                new ColumnReference(0, type),
                new LongVector(times.length, times, nulls)));
      }
    });
    return scenarios;
  }

  static Constant createLiteral(String text) {
    return new Constant(text, DataType.UNKNOWN);
  }

  List<Expression> listMonotonicFunctions() {
    List<Expression> functions = new ArrayList<>();
    Expression local = factory.createCast(column, DataType.TIMESTAMP);
    Expression instant = factory.createCast(column, DataType.TIMESTAMPTZ);
    for (Expression time : List.of(local, instant)) {
      for (String unit : List.of("minute", "hour", "day", "week", "month", "year")) {
        functions.add(factory.createCall("date_trunc", createLiteral(unit), time));
      }
      for (String stride : List.of("15 minutes", "2 hours", "1 day")) {
        functions.add(
            factory.createCall(
                "date_bin", createLiteral(stride), time, createLiteral("2001-01-01")));
      }
      Collections.addAll(
          functions,
          time,
          factory.createCast(time, DataType.DATE),
          factory.createCall("extract", createLiteral("year"), time),
          factory.createCall("+", time, createLiteral("90 minutes")),
          factory.createCall(
              "floor",
              factory.createCall(
                  "/",
                  factory.createCall("extract", createLiteral("epoch"), time),
                  factory.createNumericLiteral("3600"))));
    }
    functions.add(
        factory.createCall("date_trunc", createLiteral("hour"), instant, createLiteral("UTC")));
    functions.add(
        factory.createCall("date_trunc", createLiteral("day"), instant, createLiteral("UTC")));
    return functions;
  }

  Vector evaluate(Expression expression) {
    return ExpressionEvaluator.evaluate(expression, _ -> times, times.size());
  }
}
