package dev.skipline.planner.access;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollup must store to answer an aggregate query, whatever its time range and the values
 * that it looks for.
 *
 * @param keys what its predicate and groups need of the columns other than time: a column, or a
 *     <i>derived key</i>, an expression that may have far fewer values than its columns
 * @param bucketMicros the widest of {@link #BUCKET_WIDTHS} that it does not look into other than by
 *     its time range
 */
public record QueryTemplate(
    long tableId, List<Expression> keys, List<AggregateCall> aggregates, long bucketMicros)
    implements Template {
  public static final int MAX_KEYS = 20;
  public static final int MAX_AGGREGATES = 48;

  /** The time buckets of learned rollups. Each is a multiple of the later ones. */
  public static final List<Long> BUCKET_WIDTHS =
      LongStream.of(24 * 60, 60, 30, 15, 5, 1).map(TimeUnit.MINUTES::toMicros).boxed().toList();

  /** A larger expression holds a join table or a long list. */
  private static final int MAX_EXPRESSION_SIZE = 100;

  private static final int CHARACTERS_PER_NODE = 16;

  /** Returns null if no learned rollup can answer the query. */
  static @Nullable QueryTemplate of(
      Table table, WindowedPredicate window, ScanOutput.Groups groups) {
    KeyCollector collector = new KeyCollector(table.schema());
    groups.keys().forEach(collector::addKeys);
    Expressions.splitConjuncts(window.remainder()).forEach(collector::addKeys);
    List<AggregateCall> aggregates = new ArrayList<>(List.of(AggregateCall.COUNT_ROWS));
    for (AggregateCall original : groups.aggregates()) {
      Expression filter = AggregateInput.of(original).filter();
      AggregateCall call = original;
      if (isLarge(filter) || Expressions.collectColumns(filter).contains(window.timeColumn())) {
        collector.addKeys(filter);
        call = removeFilter(original);
      }
      if (!AggregateStates.isStorable(call)
          || call.arguments().stream().anyMatch(QueryTemplate::isLarge)) {
        call.arguments().forEach(collector::addKeys);
        collector.addKeys(call.filter());
      } else if (AggregateStates.findStateColumns(call, aggregates) == null) {
        aggregates.add(call);
      }
    }
    List<Expression> keys = collector.listKeys();
    if (keys.size() > MAX_KEYS || aggregates.size() > MAX_AGGREGATES) {
      return null;
    }
    for (long width : collector.readsTime ? BUCKET_WIDTHS : BUCKET_WIDTHS.subList(0, 1)) {
      RollupMatcher matcher =
          new RollupMatcher(prependBucket(table.schema(), width, keys), aggregates, table);
      if (matcher.rewriteGroups(groups) != null
          && matcher.rewriteExpression(window.remainder()) != null) {
        return new QueryTemplate(table.schema().id(), keys, aggregates, width);
      }
    }
    return null;
  }

  @Override
  public boolean fitsSchema(TableSchema schema) {
    return new ScanOutput.Groups(keys, aggregates)
        .streamExpressions()
        .flatMap(expression -> Expressions.collectColumns(expression).stream())
        .allMatch(reference ->
            schema.columns().stream()
                .anyMatch(column ->
                    column.id() == reference.column() && column.type().equals(reference.type())));
  }

  /** Returns {@code call} over all rows, without its FILTER or CASE condition. */
  public static AggregateCall removeFilter(AggregateCall call) {
    List<Expression> values = AggregateInput.of(call).values();
    List<Expression> arguments = new ArrayList<>(values);
    if (!values.isEmpty()) {
      arguments.addAll(call.arguments().subList(values.size(), call.arguments().size()));
    }
    return new AggregateCall(
        call.function(), arguments, call.distinct(), Expression.TRUE, call.type());
  }

  /** Returns the keys from which {@code predicate}, which ignores time, can be computed. */
  public static List<Expression> listPredicateKeys(TableSchema schema, Expression predicate) {
    KeyCollector collector = new KeyCollector(schema);
    Expressions.splitConjuncts(predicate).forEach(collector::addKeys);
    return collector.listKeys();
  }

  /** Returns {@code keys} without those that follow from the plain columns among them. */
  public static List<Expression> removeImpliedKeys(Collection<Expression> keys) {
    return keys.stream()
        .filter(key ->
            key instanceof ColumnReference
                || FunctionProperties.distinguishesEqualValues(key)
                || !keys.containsAll(Expressions.collectColumns(key)))
        .toList();
  }

  /** Returns the keys of a learned rollup: its time bucket in UTC, if any, and {@code keys}. */
  public static List<Expression> prependBucket(
      TableSchema schema, long bucketMicros, List<Expression> keys) {
    List<Expression> all = new ArrayList<>(keys);
    if (schema.timeColumnId() != null) {
      ColumnReference time = schema.getColumn(schema.timeColumnId()).toReference();
      all.addFirst(requireNonNullElse(new Coarsening(time, bucketMicros).toExpression(), time));
    }
    return all;
  }

  private static boolean isLarge(Expression expression) {
    return measureSize(expression) > MAX_EXPRESSION_SIZE;
  }

  private static int measureSize(Expression expression) {
    return switch (expression) {
      case Call call ->
          call.arguments().size() > MAX_EXPRESSION_SIZE
              ? MAX_EXPRESSION_SIZE + 1
              : 1 + call.arguments().stream().mapToInt(QueryTemplate::measureSize).sum();
      case Constant(List<?> _, _) -> MAX_EXPRESSION_SIZE + 1;
      case Constant(String text, _) -> 1 + text.length() / CHARACTERS_PER_NODE;
      default -> 1;
    };
  }

  /** Divides expressions into the largest parts that are worth storing as keys. */
  private static final class KeyCollector {
    private final TableSchema schema;
    private final Set<Expression> keys = new LinkedHashSet<>();
    boolean readsTime;

    KeyCollector(TableSchema schema) {
      this.schema = schema;
    }

    void addKeys(Expression expression) {
      Set<ColumnReference> columns = Expressions.collectColumns(expression);
      boolean hasTime =
          columns.stream()
              .anyMatch(column -> Objects.equals(column.column(), schema.timeColumnId()));
      readsTime |= hasTime;
      if (columns.isEmpty() || (hasTime && columns.size() == 1)) {
        return;
      }
      boolean isStorable = expression.type().getRepresentation() != Representation.OBJECT;
      if (!(expression instanceof Call call)) {
        if (isStorable) {
          keys.add(expression);
        }
        return;
      }
      if (isStorable && !hasTime && !isLarge(call) && !needsColumns(call, columns)) {
        keys.add(call);
      } else {
        call.arguments().forEach(this::addKeys);
      }
    }

    /** Whether the next query probably has other literals, or prunes by the column. */
    private boolean needsColumns(Call call, Set<ColumnReference> columns) {
      return switch (call.function()) {
        case "and", "or", "not" -> true;
        case "=", "<>", "in", "is_distinct" ->
            call.arguments().stream()
                .anyMatch(argument ->
                    argument instanceof Constant(var value, _) && !isZeroOrEmpty(value));
        default ->
            call.type().equals(DataType.BOOLEAN)
                && columns.stream()
                    .allMatch(column -> schema.clusterColumnIds().contains(column.column()));
      };
    }

    private static boolean isZeroOrEmpty(@Nullable Object value) {
      return value instanceof Number number ? number.doubleValue() == 0 : "".equals(value);
    }

    List<Expression> listKeys() {
      return removeImpliedKeys(keys).stream()
          .sorted(
              Comparator.comparingInt(
                  key -> Expressions.collectColumns(key).iterator().next().column()))
          .toList();
    }
  }
}
