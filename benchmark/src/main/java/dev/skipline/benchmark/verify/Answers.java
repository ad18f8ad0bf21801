package dev.skipline.benchmark.verify;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.StructuredQuery;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses and compares query results. */
public final class Answers {
  /** Averages depend on the order of addition, so doubles are compared with this tolerance. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private Answers() {}

  /** Converts rows of text, as any of the engines prints them, to the reference value classes. */
  public static List<List<@Nullable Object>> parseRows(
      StructuredQuery query, List<List<@Nullable String>> textRows) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<@Nullable String> textRow : textRows) {
      List<@Nullable Object> row = new ArrayList<>();
      for (Output output : query.outputs()) {
        String text = textRow.get(row.size());
        row.add(text == null ? null : parseOutput(output, text));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Describes the first difference. Rows with equal sort keys may be in any order. */
  public static Optional<String> findDifference(
      StructuredQuery query,
      List<List<@Nullable Object>> expected,
      List<List<@Nullable Object>> actual) {
    if (expected.size() != actual.size()) {
      return Optional.of("expected " + expected.size() + " rows, received " + actual.size());
    }
    var requestedOrder = createComparator(query.ordering());
    for (int index = 1; index < actual.size(); index++) {
      if (requestedOrder.compare(actual.get(index - 1), actual.get(index)) > 0) {
        return Optional.of("row " + index + " is out of order: " + actual.get(index));
      }
    }
    var totalOrder =
        createComparator(
            IntStream.range(0, query.outputs().size())
                .mapToObj(index -> new StructuredQuery.Order(index, false))
                .toList());
    var actualRows = actual.stream().sorted(totalOrder).iterator();
    for (List<@Nullable Object> expectedRow : expected.stream().sorted(totalOrder).toList()) {
      List<@Nullable Object> actualRow = actualRows.next();
      for (int index = 0; index < expectedRow.size(); index++) {
        if (!isEqual(expectedRow.get(index), actualRow.get(index))) {
          return Optional.of("expected " + expectedRow + ", received " + actualRow);
        }
      }
    }
    return Optional.empty();
  }

  static Comparator<List<@Nullable Object>> createComparator(List<StructuredQuery.Order> ordering) {
    return (left, right) -> {
      for (StructuredQuery.Order order : ordering) {
        int result = compareValues(left.get(order.outputIndex()), right.get(order.outputIndex()));
        if (result != 0) {
          return order.descending() ? -Integer.signum(result) : result;
        }
      }
      return 0;
    };
  }

  private static boolean isEqual(@Nullable Object expected, @Nullable Object actual) {
    if (expected instanceof Double left && actual instanceof Double right) {
      return Math.abs(left - right) <= RELATIVE_TOLERANCE * Math.abs(left);
    }
    return compareValues(expected, actual) == 0;
  }

  @SuppressWarnings("unchecked") // All values of one output have the same Comparable class.
  private static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return ((Comparable<Object>) left).compareTo(right);
  }

  private static Object parseOutput(Output output, String text) {
    return switch (output) {
      case Output.Value value -> parseValue(value.field().type(), text);
      case Output.TimeBucket _ -> parseValue(CallFields.START_TIME.type(), text);
      case Output.Aggregate aggregate ->
          switch (aggregate.kind()) {
            case COUNT_ROWS, COUNT, COUNT_DISTINCT -> Long.valueOf(text);
            case AVG -> Double.valueOf(text);
            case SUM, MIN, MAX -> parseValue(aggregate.field().type(), text);
          };
    };
  }

  private static Object parseValue(ValueType type, String text) {
    return switch (type.kind()) {
      case BOOLEAN -> text.startsWith("t");
      case SMALLINT, INTEGER, BIGINT -> Long.valueOf(text);
      case REAL -> Float.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      case TEXT -> text;
      case DATE -> LocalDate.parse(text);
      case TIMESTAMP -> LocalDateTime.parse(text.replace(' ', 'T'));
    };
  }
}
