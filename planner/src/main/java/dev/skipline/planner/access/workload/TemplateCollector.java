package dev.skipline.planner.access.workload;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.IdentifyingConstants;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.planner.access.Coarsening;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Divides the expressions of a query into the keys and aggregates of a {@link GroupTemplate}. */
final class TemplateCollector {
  /** A larger expression holds a join table or a long list. */
  private static final int MAX_EXPRESSION_SIZE = 100;

  private static final int CHARACTERS_PER_NODE = 16;
  private static final Set<String> CONNECTIVES = Set.of("and", "or", "not");
  private static final Set<String> EQUALITIES = Set.of("=", "<>", "in", "is_distinct");

  private final TableSchema schema;
  private final Set<Expression> keys = new LinkedHashSet<>();
  private final List<AggregateCall> aggregates = new ArrayList<>(List.of(AggregateCall.COUNT_ROWS));
  private boolean readsTime;

  TemplateCollector(TableSchema schema) {
    this.schema = schema;
  }

  /** Adds the largest parts of {@code expression} that are worth storing as keys. */
  void addKeys(Expression expression) {
    Set<ColumnReference> columns = Expressions.collectColumns(expression);
    boolean hasTime = hasTime(expression);
    readsTime |= hasTime;
    if (columns.isEmpty() || (hasTime && columns.size() == 1)) {
      return;
    }
    if (expression instanceof Call call
        && (!isStorable(call)
            || requiresColumns(call)
            || (IdentifyingConstants.occurIn(call) && !readsOnlyPrefix(call, columns))
            || CONNECTIVES.contains(call.function())
            || isClusterPredicate(call, columns))) {
      call.arguments().forEach(this::addKeys);
    } else if (isStorable(expression)) {
      keys.add(expression);
    }
  }

  private static boolean isStorable(Expression key) {
    return key.type().getRepresentation() != Representation.OBJECT;
  }

  /** Such a key is replaced by the prefix before it is stored, so its constants do not matter. */
  private static boolean readsOnlyPrefix(Call call, Set<ColumnReference> columns) {
    Coarsening coarsening = columns.size() == 1 ? Coarsening.findCoarsest(call) : null;
    return coarsening != null && coarsening.isPrefix();
  }

  /** Whether the condition of an aggregate must be evaluated on keys. */
  private boolean requiresKeys(Expression condition) {
    return requiresColumns(condition) || IdentifyingConstants.occurIn(condition);
  }

  /** The column lets a scan of the rollup prune as one of the base layout does. */
  private boolean isClusterPredicate(Call call, Set<ColumnReference> columns) {
    return call.type().equals(DataType.BOOLEAN)
        && columns.stream().allMatch(column -> schema.clusterColumnIds().contains(column.column()));
  }

  /** Whether the next query probably has other constants, so that no rollup should store it. */
  private boolean requiresColumns(Expression expression) {
    return hasTime(expression) || isLarge(expression) || seeksValue(expression);
  }

  private boolean hasTime(Expression expression) {
    return Expressions.collectColumns(expression).stream()
        .anyMatch(column -> Objects.equals(column.column(), schema.timeColumnId()));
  }

  /** Whether it tests for equality with a constant other than 0 or the empty string. */
  private static boolean seeksValue(Expression expression) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    return CONNECTIVES.contains(call.function())
        ? call.arguments().stream().anyMatch(TemplateCollector::seeksValue)
        : EQUALITIES.contains(call.function())
            && call.arguments().stream()
                .anyMatch(argument ->
                    argument instanceof Constant(var value, _) && !isZeroOrEmpty(value));
  }

  private static boolean isZeroOrEmpty(@Nullable Object value) {
    return value instanceof Number number ? number.doubleValue() == 0 : "".equals(value);
  }

  private static boolean isLarge(Expression expression) {
    return measureSize(expression) > MAX_EXPRESSION_SIZE;
  }

  /** Returns the number of nodes, where a long literal counts as several. */
  static int measureSize(Expression expression) {
    return switch (expression) {
      case Call call ->
          call.arguments().size() > MAX_EXPRESSION_SIZE
              ? MAX_EXPRESSION_SIZE + 1
              : 1 + call.arguments().stream().mapToInt(TemplateCollector::measureSize).sum();
      case Constant(List<?> _, _) -> MAX_EXPRESSION_SIZE + 1;
      case Constant(String text, _) -> 1 + text.length() / CHARACTERS_PER_NODE;
      case Constant(BigDecimal number, _) -> 1 + number.precision() / CHARACTERS_PER_NODE;
      default -> 1;
    };
  }

  /** Adds the state of {@code original}, or the keys from which it follows. */
  void addAggregate(AggregateCall original) {
    AggregateInput input = AggregateInput.of(original);
    AggregateCall call = original;
    if (requiresKeys(input.filter())) {
      addKeys(input.filter());
      call = replaceInput(original, input.values());
    }
    if (!AggregateStates.isStorable(call)
        || call.arguments().stream().anyMatch(TemplateCollector::isLarge)) {
      addInputKeys(call);
    } else if (!addBranches(call)) {
      if (IdentifyingConstants.occurIn(call)) {
        addInputKeys(call);
      } else {
        addMissingState(call, aggregates);
      }
    }
  }

  private void addInputKeys(AggregateCall call) {
    call.arguments().forEach(this::addKeys);
    addKeys(call.filter());
  }

  /** Divides an aggregate of a CASE whose conditions require keys, and returns whether it did. */
  private boolean addBranches(AggregateCall call) {
    if (call.arguments().size() != 1
        || !call.filter().equals(Expression.TRUE)
        || !AggregateStates.isBounded(call)
        || !(call.arguments().getFirst()
            instanceof Call(String function, List<Expression> arguments, _))
        || !function.equals("case")) {
      return false;
    }
    List<Expression> conditions = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      (index % 2 == 0 && index + 1 < arguments.size() ? conditions : values)
          .add(arguments.get(index));
    }
    if (conditions.stream().noneMatch(this::requiresKeys)) {
      return false;
    }
    conditions.forEach(this::addKeys);
    values.stream()
        .filter(value -> !(value instanceof Constant))
        .forEach(value -> addAggregate(replaceInput(call, List.of(value))));
    return true;
  }

  /** Returns {@code call} over {@code values} in all rows, with its other arguments. */
  private static AggregateCall replaceInput(AggregateCall call, List<Expression> values) {
    List<Expression> arguments = new ArrayList<>(values);
    if (!values.isEmpty()) {
      arguments.addAll(call.arguments().subList(values.size(), call.arguments().size()));
    }
    return new AggregateCall(
        call.function(), arguments, call.distinct(), Expression.TRUE, call.type());
  }

  static void addMissingState(AggregateCall call, List<AggregateCall> stored) {
    if (AggregateStates.findStateColumns(call, stored) == null) {
      stored.add(call);
    }
  }

  /**
   * Returns {@code keys} by column, without those that follow from the plain columns among them.
   */
  static List<Expression> normalizeKeys(Collection<Expression> keys) {
    return keys.stream()
        .distinct()
        .filter(key ->
            key instanceof ColumnReference
                || FunctionProperties.distinguishesEqualValues(key)
                || !keys.containsAll(Expressions.collectColumns(key)))
        .sorted(
            Comparator.comparingInt(
                key -> Expressions.collectColumns(key).iterator().next().column()))
        .toList();
  }

  List<Expression> listKeys() {
    return normalizeKeys(keys);
  }

  List<AggregateCall> listAggregates() {
    return List.copyOf(aggregates);
  }

  /** Whether a key depends on the time column. */
  boolean readsTime() {
    return readsTime;
  }
}
