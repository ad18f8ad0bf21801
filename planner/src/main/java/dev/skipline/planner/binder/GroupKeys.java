package dev.skipline.planner.binder;

import static dev.skipline.planner.binder.ExpressionOrigins.removeMarkers;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.planner.binder.ExpressionOrigins.Origin;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The GROUP BY keys of one SELECT, which it substitutes in the expressions above the aggregate.
 *
 * <p>With one grouping set, a key stands for every expression of its value. With several, keys of
 * one value can be NULL in different rows, so PostgreSQL's rules apply: a key is an entry of the
 * target list, and any other expression reads the first key with its value and {@link Origin}.
 */
final class GroupKeys {
  /** These convert an argument here, but not in PostgreSQL. */
  private static final Set<String> NON_COERCING_FUNCTIONS =
      Set.of("concat", "concat_ws", "extract", "timezone");

  private static final Set<TypeKind> DECIMAL_KINDS =
      Set.of(TypeKind.DECIMAL, TypeKind.WIDE_DECIMAL, TypeKind.NUMERIC);

  /**
   * @param index the position in GROUP BY, among the distinct keys
   */
  private record Key(
      int index, int targetIndex, Expression value, Origin origin, ColumnReference column) {}

  private final BindContext context;
  private final SpellingRewriter spellings;
  private final boolean hasSeveralSets;
  private final Predicate<ColumnReference> isInputColumn;
  private final Map<Integer, Key> keysByTarget = new LinkedHashMap<>();

  /** By {@link #normalizeValue}, in the order of the target list. */
  private final Map<Expression, List<Key>> keysByValue = new HashMap<>();

  GroupKeys(BindContext context, boolean hasSeveralSets, Predicate<ColumnReference> isInputColumn) {
    this.context = context;
    spellings = new SpellingRewriter(context);
    this.hasSeveralSets = hasSeveralSets;
    this.isInputColumn = isInputColumn;
  }

  /** Makes {@code target} a key unless it is one, and returns the index of that key. */
  int addKey(int targetIndex, Expression target) {
    Key key = keysByTarget.get(targetIndex);
    if (key != null) {
      return key.index;
    }
    List<Key> equalKeys = findEqualKeys(target);
    if (!hasSeveralSets && !equalKeys.isEmpty()) {
      return equalKeys.getFirst().index;
    }
    Origin origin = getOrigin(target);
    if (context.origins.hasAmbiguousSubquery(origin)) {
      throw SqlErrors.createUnsupportedError(
          "a subquery in grouping sets that differs from another subquery only in casts");
    }
    if (context.origins.hasAmbiguousCast(origin)) {
      throw SqlErrors.createUnsupportedError(
          "a key of grouping sets that differs from another expression only in a cast to numeric");
    }
    if (listFoldedKeys(equalKeys, origin).stream()
        .anyMatch(other -> !WrittenForms.haveEqualForms(other.origin, origin))) {
      throw SqlErrors.createUnsupportedError(
          "writing one expression in two ways as keys of grouping sets");
    }
    key =
        new Key(
            keysByTarget.size(),
            targetIndex,
            hasSeveralSets ? removeMarkers(target) : target,
            origin,
            context.plans.allocateColumn(target.type()));
    keysByTarget.put(targetIndex, key);
    List<Key> keys = new ArrayList<>(equalKeys);
    keys.add(key);
    keys.sort(Comparator.comparingInt(Key::targetIndex));
    keysByValue.put(findLookupValue(target), keys);
    return key.index;
  }

  List<Expression> listValues() {
    return keysByTarget.values().stream().map(Key::value).toList();
  }

  List<ColumnReference> listColumns() {
    return keysByTarget.values().stream().map(Key::column).toList();
  }

  /** Returns the index of the first of {@code targets} that is {@code expression}, or -1. */
  int findTarget(Expression expression, List<Expression> targets) {
    Expression value = normalizeValue(expression);
    Origin origin = getOrigin(expression);
    for (int index = 0; index < targets.size(); index++) {
      Expression target = targets.get(index);
      if (origin.equals(getOrigin(target))
          && context.plans.areEquivalent(normalizeValue(target), value)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the key that an argument of grouping() denotes, or -1. */
  int findGroupingKey(Expression argument) {
    List<Key> keys =
        findEqualKeys(argument).stream().sorted(Comparator.comparingInt(Key::index)).toList();
    Key key = selectByOrigin(keys, getOrigin(argument));
    return key != null ? key.index : keys.isEmpty() ? -1 : keys.getFirst().index;
  }

  /** Returns the column of the target at {@code targetIndex} if that is a key of grouping sets. */
  @Nullable ColumnReference findColumn(int targetIndex) {
    Key key = hasSeveralSets ? keysByTarget.get(targetIndex) : null;
    return key == null ? null : key.column;
  }

  /** Returns {@code expression} without markers, and with the columns of the keys in it. */
  Expression replaceKeys(Expression expression) {
    if (!hasSeveralSets) {
      return replaceByValue(expression);
    }
    // Rewriting can remove the only key: NOT x = 1 contains x = 1, but x <> 1 does not.
    Expression replaced = replaceByOrigin(spellings.rewriteExpression(expression));
    return findUngroupedColumn(replaced) == null ? replaced : replaceByOrigin(expression);
  }

  private Expression replaceByOrigin(Expression expression) {
    if (Expressions.collectColumns(expression).isEmpty()) {
      return replaceByValue(expression);
    }
    Expression body = ExpressionOrigins.unwrapMarker(expression);
    Origin origin =
        expression instanceof Call ? context.origins.findOrigin(expression) : Origin.NONE;
    Expression replaced = origin == null ? null : readKey(expression, origin, expression.type());
    if (replaced != null) {
      return replaced;
    }
    Expression collated = ExpressionOrigins.findCollatedOperand(body);
    if (collated != null) {
      replaced = replaceByOrigin(collated);
    } else if (context.origins.findOrigin(body) != null) {
      replaced = replaceByOrigin(body);
    } else if (body instanceof Call call) {
      replaced =
          new Call(
              call.function(),
              PlanExpressions.mapExpressions(
                  call.arguments(), argument -> replaceInArgument(argument, call)),
              call.type());
    } else {
      replaced = body;
    }
    // An expression that reads an ungrouped column can only mean a key of the same value.
    return findUngroupedColumn(replaced) == null
        ? replaced
        : requireNonNullElse(readEqualKey(expression), replaced);
  }

  @Nullable ColumnReference findUngroupedColumn(Expression replaced) {
    return Expressions.collectColumns(replaced).stream()
        .filter(isInputColumn)
        .findFirst()
        .orElse(null);
  }

  private Expression replaceByValue(Expression expression) {
    return Expressions.rewrite(expression, this::readEqualKey);
  }

  private @Nullable Expression readEqualKey(Expression expression) {
    List<Key> keys = expression instanceof Constant ? List.of() : findEqualKeys(expression);
    return keys.stream()
        .filter(key -> key.value.type().equals(expression.type()))
        .map(Key::column)
        .findFirst()
        .orElse(null);
  }

  /** As in PostgreSQL, the implicit cast of an argument is a key that is written as that cast. */
  private Expression replaceInArgument(Expression argument, Call call) {
    Expression operand = argument;
    while (operand instanceof Call(String name, List<Expression> arguments, _)
        && (name.equals("cast") || name.equals("timezone"))) {
      operand = name.equals("cast") ? arguments.getFirst() : arguments.getLast();
    }
    Origin origin = context.origins.findOrigin(operand);
    DataType type = origin == null ? null : findImplicitCast(operand.type(), argument.type(), call);
    Expression key =
        origin == null || type == null
            ? null
            : readKey(context.createCast(operand, type), origin, argument.type());
    return key != null ? key : replaceByOrigin(argument);
  }

  /**
   * Returns the type to which PostgreSQL casts an argument of {@code call}, or null. Binding has
   * converted it from {@code source} to {@code target}.
   */
  private static @Nullable DataType findImplicitCast(DataType source, DataType target, Call call) {
    boolean isOperator = Expressions.isOperator(call.function());
    // Only date_part converts a date for extract, and PostgreSQL expands it to that cast.
    boolean isDatePart = call.function().equals("extract") && source.kind() == TypeKind.DATE;
    if ((NON_COERCING_FUNCTIONS.contains(call.function()) && !isDatePart)
        || (isOperator && source.kind().isDateTime() && target.kind().isDateTime())) {
      return null;
    }
    if (source.kind().isInteger()
        && (DECIMAL_KINDS.contains(target.kind())
            || (isOperator
                && call.arguments().stream()
                    .anyMatch(other -> DECIMAL_KINDS.contains(other.type().kind()))))) {
      return DataType.NUMERIC;
    }
    return source.kind() == target.kind()
            || (DECIMAL_KINDS.contains(source.kind()) && DECIMAL_KINDS.contains(target.kind()))
        ? null
        : target;
  }

  private @Nullable Expression readKey(Expression value, Origin origin, DataType resultType) {
    List<Key> keys = listFoldedKeys(findEqualKeys(value), origin);
    if (keys.isEmpty()) {
      return null;
    }
    // PostgreSQL 15 reads the first key and repeats a subquery; later releases go by the spelling.
    Key key = keys.getFirst();
    if (normalizeValue(value) instanceof ColumnReference
        && !key.equals(selectByOrigin(keys, origin))) {
      throw SqlErrors.createUnsupportedError(
          "an expression over a column that is a key of grouping sets in two spellings");
    }
    if (context.origins.hasSubquery(key.origin)) {
      throw SqlErrors.createUnsupportedError(
          "an expression over a key of grouping sets that has a subquery");
    }
    return context.createCast(key.column, resultType);
  }

  /** Prefers a key that is written alike to one that is equal only once constants are folded. */
  private static @Nullable Key selectByOrigin(List<Key> keys, Origin origin) {
    return listFoldedKeys(keys, origin).stream()
        .min(Comparator.comparing(key -> !key.origin.equalsAfterExpansion(origin)))
        .orElse(null);
  }

  /** Returns those of {@code keys} that PostgreSQL's planner cannot tell from {@code origin}. */
  private static List<Key> listFoldedKeys(List<Key> keys, Origin origin) {
    return keys.stream().filter(key -> key.origin.retained().equals(origin.retained())).toList();
  }

  private List<Key> findEqualKeys(Expression expression) {
    return keysByValue.getOrDefault(findLookupValue(expression), List.of());
  }

  private Expression findLookupValue(Expression expression) {
    return context.plans.findEquivalent(normalizeValue(expression), keysByValue.keySet());
  }

  private Expression normalizeValue(Expression expression) {
    return hasSeveralSets ? removeOrigins(spellings.rewriteExpression(expression)) : expression;
  }

  /** Removes the markers, and the casts from other string types to TEXT, which origins describe. */
  private Expression removeOrigins(Expression expression) {
    return Expressions.rewrite(
        expression,
        node ->
            node instanceof Call(String name, List<Expression> arguments, DataType type)
                    && (context.origins.findOrigin(node) != null
                        || (name.equals("cast")
                            && type.equals(DataType.TEXT)
                            && arguments.getFirst().type().kind() == TypeKind.TEXT))
                ? removeOrigins(arguments.getFirst())
                : null);
  }

  private Origin getOrigin(Expression expression) {
    return requireNonNullElse(context.origins.findOrigin(expression), Origin.NONE);
  }
}
