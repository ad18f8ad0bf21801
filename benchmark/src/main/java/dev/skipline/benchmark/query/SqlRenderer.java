package dev.skipline.benchmark.query;

import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.ValueType;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders queries in PostgreSQL's dialect; subclasses adapt it to other engines. */
public class SqlRenderer {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

  public String renderQuery(StructuredQuery query, String table) {
    return "SELECT "
        + join(query.outputs(), this::renderOutput)
        + " FROM "
        + table
        + renderWhere(renderWindow(query.window()), query.conditions())
        + renderGroupBy(query)
        + renderOrderBy(query);
  }

  public String renderWindow(TimeWindow window) {
    return CallFields.START_TIME
        + " >= '"
        + TIME_FORMAT.format(Instant.ofEpochMilli(window.fromMillis()))
        + "' AND "
        + CallFields.START_TIME
        + " < '"
        + TIME_FORMAT.format(Instant.ofEpochMilli(window.toMillis()))
        + "'";
  }

  public String renderWhere(String timePredicate, List<Condition> conditions) {
    StringBuilder sql = new StringBuilder(" WHERE ").append(timePredicate);
    conditions.forEach(condition -> sql.append(" AND ").append(renderCondition(condition)));
    return sql.toString();
  }

  public String renderGroupBy(StructuredQuery query) {
    return query.getAggregates().isEmpty() ? "" : renderGroupBy(query.getKeys().size());
  }

  public String renderGroupBy(int keyCount) {
    return keyCount == 0
        ? ""
        : " GROUP BY " + join(IntStream.rangeClosed(1, keyCount).boxed().toList(), String::valueOf);
  }

  /** Renders ORDER BY and LIMIT. */
  public String renderOrderBy(StructuredQuery query) {
    return (query.ordering().isEmpty()
            ? ""
            : " ORDER BY " + join(query.ordering(), order -> renderOrder(query, order)))
        + (query.limit() == StructuredQuery.NO_LIMIT ? "" : " LIMIT " + query.limit());
  }

  protected String renderOrder(StructuredQuery query, StructuredQuery.Order order) {
    return (order.outputIndex() + 1) + (order.descending() ? " DESC" : "");
  }

  public String renderOutput(Output output) {
    return switch (output) {
      case Output.Value value -> value.field().name();
      case Output.TimeBucket bucket -> renderTimeBucket(bucket);
      case Output.Aggregate aggregate -> {
        Output.Kind kind = aggregate.kind();
        Field field = aggregate.field();
        Condition filter = aggregate.filter();
        String call =
            switch (kind) {
              case COUNT_ROWS -> "count(*)";
              case COUNT_DISTINCT -> "count(DISTINCT " + field + ")";
              default -> kind.name().toLowerCase(Locale.ROOT) + "(" + field + ")";
            };
        yield filter == null ? call : call + " FILTER (WHERE " + renderCondition(filter) + ")";
      }
    };
  }

  protected String renderTimeBucket(Output.TimeBucket bucket) {
    return switch (bucket) {
      case FIVE_MINUTES -> "date_bin(INTERVAL '5 minutes', start_time, TIMESTAMP '2000-01-01')";
      case HOUR -> "date_trunc('hour', start_time)";
      case DAY -> "date_trunc('day', start_time)";
    };
  }

  public String renderCondition(Condition condition) {
    return switch (condition) {
      case Condition.In(Field field, List<Long> codes) when codes.size() > 1 ->
          field + " IN (" + join(codes, code -> renderLiteral(field, code)) + ")";
      case Condition.In(Field field, List<Long> codes)
          when field.type().kind() == ValueType.Kind.BOOLEAN ->
          (codes.getFirst() == 0 ? "NOT " : "") + field;
      case Condition.In(Field field, List<Long> codes) ->
          field + " = " + renderLiteral(field, codes.getFirst());
      case Condition.NotEqual(Field field, long code) ->
          field + " <> " + renderLiteral(field, code);
      case Condition.Range range -> renderRange(range);
      case Condition.Like like ->
          like.field() + " LIKE '" + (like.isPrefix() ? "" : "%") + like.fragment() + "%'";
      case Condition.NotNull(Field field) -> field + " IS NOT NULL";
      case Condition.Or or ->
          "(" + renderCondition(or.left()) + " OR " + renderCondition(or.right()) + ")";
    };
  }

  private String renderRange(Condition.Range range) {
    Field field = range.field();
    if (range.minimum() == null) {
      return field + " <= " + renderBound(field, requireNonNull(range.maximum()), 0.5);
    }
    String minimum = renderBound(field, range.minimum(), -0.5);
    return range.maximum() == null
        ? field + " >= " + minimum
        : field + " BETWEEN " + minimum + " AND " + renderBound(field, range.maximum(), 0.5);
  }

  /** A floating-point bound lies between two values, so its rounding cannot change the answer. */
  private String renderBound(Field field, long code, double margin) {
    return switch (field.type().kind()) {
      case REAL, DOUBLE ->
          String.format(
              Locale.ROOT, "%.8f", ((double) code + margin) / (double) field.type().divisor());
      default -> renderLiteral(field, code);
    };
  }

  public String renderLiteral(Field field, long code) {
    String text = String.valueOf(field.type().decode(code));
    return switch (field.type().kind()) {
      case TEXT, DATE, TIMESTAMP -> "'" + text + "'";
      default -> text;
    };
  }

  public static <T> String join(List<T> items, Function<T, String> renderer) {
    return items.stream().map(renderer).collect(Collectors.joining(", "));
  }
}
