package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.sql.Node;
import dev.skipline.sql.OrderItem;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT. Its expressions are first bound against the FROM columns, with a new column in
 * place of each aggregate, window or set-returning call. If the query groups rows, subexpressions
 * equal to a GROUP BY key are then replaced, and any FROM column that remains is an error.
 */
final class SelectBinder {
  private final BindContext context;
  private final QueryBody.Select select;
  private final Relation input;
  private final EnclosingScope enclosing;
  private final DeferredCalls calls;
  private final SubqueryJoins outputJoins;
  private final ExpressionBinder targetBinder;

  /** Null unless the expressions of different clauses must match. */
  private final @Nullable Map<Integer, Expression> sharedSubqueries;

  /** Null unless there are several grouping sets. */
  private final @Nullable GroupKeyTags tags;

  /** The select list, then the further expressions that ORDER BY and DISTINCT ON need. */
  private final List<Expression> targets = new ArrayList<>();

  private final List<String> names = new ArrayList<>();
  private final List<StringType> stringTypes = new ArrayList<>();

  /**
   * The index of each output that calls a volatile function, possibly in an aggregate or subquery.
   */
  private final Map<Node, Integer> volatileOutputs = new HashMap<>();

  private final Map<Integer, Node> nodesByOutput = new HashMap<>();
  private final Map<Integer, Expression> untypedValues = new HashMap<>();
  private final Map<Expression, ColumnReference> groupKeys = new LinkedHashMap<>();
  private final Map<Expression, ColumnReference> untaggedKeys = new LinkedHashMap<>();

  /** Columns with smaller IDs come from FROM. */
  private final int firstComputedId;

  /**
   * @param stopsEarly whether a LIMIT leaves the select list unevaluated for most rows
   */
  SelectBinder(
      BindContext context,
      QueryBody.Select select,
      Relation input,
      EnclosingScope enclosing,
      boolean stopsEarly) {
    this.context = context;
    this.select = select;
    this.input = input;
    this.enclosing = enclosing;
    calls = new DeferredCalls(select.windows());
    outputJoins =
        new SubqueryJoins(!stopsEarly && select.groupBy() == null && select.having() == null);
    sharedSubqueries =
        select.groupBy() != null || select.distinct() || !select.distinctOn().isEmpty()
            ? new HashMap<>()
            : null;
    tags =
        select.groupBy() != null && select.groupBy().sets().size() > 1
            ? new GroupKeyTags(context)
            : null;
    targetBinder =
        createBinder("the select list")
            .useTags(tags)
            .shareSubqueries(sharedSubqueries)
            .allowJoins(outputJoins)
            .allowCalls(calls, ExpressionBinder.Stage.PROJECTION, "the select list");
    firstComputedId = context.plans.allocateColumnIds(0);
  }

  BoundQuery bindSelect(List<OrderItem> orderItems) {
    select.items().forEach(this::bindItem);
    Plan plan = input.plan();
    if (select.where() != null) {
      SubqueryJoins joins = new SubqueryJoins(false);
      plan = joins.bindWhere(plan, select.where(), createBinder("WHERE").allowJoins(joins));
    }
    List<SortKey> order = new ArrayList<>();
    for (OrderItem item : orderItems) {
      order.add(item.toSortKey(resolveTarget(item.expression(), "ORDER BY")));
    }
    List<Integer> distinctTargets =
        select.distinctOn().stream().map(node -> resolveTarget(node, "DISTINCT ON")).toList();
    checkDistinctOrder(distinctTargets, order);

    plan = addDeferredCalls(plan);
    Set<Integer> keyIndexes = new HashSet<>(distinctTargets);
    order.forEach(key -> keyIndexes.add(key.column()));
    VolatileOutputs postponed =
        new VolatileOutputs(
            targets,
            index -> !order.isEmpty() && !select.distinct() && !keyIndexes.contains(index));
    plan = context.plans.createProject(plan, postponed.getSortInputs());
    List<ColumnReference> outputs = plan.outputs();
    if (select.distinct()) {
      plan = Plan.Aggregate.removeDuplicates(plan);
    }
    if (!order.isEmpty()) {
      order.replaceAll(key ->
          new SortKey(outputs.get(key.column()).column(), key.descending(), key.nullsFirst()));
      plan = new Plan.Sort(plan, order, ScanOutput.NO_LIMIT);
    }
    if (!distinctTargets.isEmpty()) {
      context.markUnrepeatable();
      plan = new Plan.DistinctOn(plan, distinctTargets.stream().map(outputs::get).toList());
    }
    return new BoundQuery(
        postponed.projectOutputs(plan, outputs, names.size(), context.plans),
        names,
        untypedValues,
        stringTypes);
  }

  private void bindItem(QueryBody.SelectItem item) {
    if (!(item.expression() instanceof Node.Star star)) {
      int volatileCount = context.getVolatileCount();
      nodesByOutput.put(names.size(), item.expression());
      addOutput(
          targetBinder.bindOutput(item.expression()),
          context.strings.getType(item.expression()),
          item.alias() != null ? item.alias() : OutputNames.deriveName(item.expression()));
      if (context.getVolatileCount() > volatileCount) {
        volatileOutputs.putIfAbsent(item.expression(), names.size() - 1);
      }
      return;
    }
    List<Relation.NamedColumn> columns = input.expandStar(star.qualifier());
    if (columns.isEmpty()) {
      throw star.qualifier() != null
          ? Relation.createMissingTableError(star.qualifier())
          : new SqlException(
              SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    context.countNodes(columns.size());
    columns.forEach(column -> addOutput(column.value(), column.stringType(), column.name()));
  }

  private void addOutput(Expression value, StringType stringType, String name) {
    SqlLimits.checkCount(names.size() + 1L, SqlLimits.MAX_COLUMNS, "result columns");
    if (value.type().equals(DataType.UNKNOWN)) {
      untypedValues.put(names.size(), value);
    }
    targets.add(context.resolveUnknownType(value));
    names.add(name);
    stringTypes.add(value.type().equals(DataType.UNKNOWN) ? StringType.TEXT : stringType);
  }

  /** Returns the index of the target that {@code node} denotes, adding one if there is none. */
  private int resolveTarget(Node node, String clause) {
    int index = findOutput(node, clause);
    if (index >= 0) {
      recordOutputReference(node, index);
      return index;
    }
    // Binding comes first, because it bounds the size of the node that is hashed.
    Expression value = context.plans.findEquivalent(targetBinder.bindValue(node), targets);
    Integer volatileIndex = volatileOutputs.isEmpty() ? null : volatileOutputs.get(node);
    if (volatileIndex != null) {
      return volatileIndex;
    }
    index = select.distinct() ? findMatch(value, targets) : targets.indexOf(value);
    if (index >= 0) {
      return index;
    }
    targets.add(value);
    return targets.size() - 1;
  }

  private void recordOutputReference(Node reference, int outputIndex) {
    Node output = nodesByOutput.get(outputIndex);
    if (output != null) {
      context.syntax.addResolution(reference, output);
    }
  }

  /**
   * Returns the index of {@code value}, or else of a candidate that differs only in tags, or -1.
   */
  private int findMatch(Expression value, List<Expression> candidates) {
    int index = candidates.indexOf(context.plans.findEquivalent(value, candidates));
    if (index >= 0 || tags == null) {
      return index;
    }
    List<Expression> untagged = PlanExpressions.mapExpressions(candidates, this::removeTags);
    return untagged.indexOf(context.plans.findEquivalent(removeTags(value), untagged));
  }

  private Expression removeTags(Expression expression) {
    return tags == null ? expression : GroupKeyTags.removeTags(expression);
  }

  /** Returns the index of the output that {@code node} denotes by position or name, or -1. */
  private int findOutput(Node node, String clause) {
    if (node instanceof Node.NumberLiteral || node instanceof Node.Literal) {
      Integer position =
          node instanceof Node.NumberLiteral(String text) ? Ints.tryParse(text) : null;
      if (position == null) {
        throw SqlException.of(SqlState.SYNTAX_ERROR, "non-integer constant in %s", clause);
      }
      if (position < 1 || position > names.size()) {
        throw SqlException.of(
            SqlState.INVALID_COLUMN_REFERENCE,
            "%s position %d is not in select list",
            clause,
            position);
      }
      return position - 1;
    }
    if (!(node instanceof Node.ColumnName column) || column.qualifier() != null) {
      return -1;
    }
    int first = names.indexOf(column.name());
    for (int index = first + 1; index < names.size(); index++) {
      if (names.get(index).equals(column.name())
          && !removeTags(targets.get(index)).equals(removeTags(targets.get(first)))) {
        throw SqlException.of(
            SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clause, column.name());
      }
    }
    return first;
  }

  private void checkDistinctOrder(List<Integer> distinctTargets, List<SortKey> order) {
    if (select.distinct() && targets.size() > names.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    Set<Integer> unsorted = new HashSet<>(distinctTargets);
    for (SortKey key : order) {
      if (!unsorted.remove(key.column())
          && !unsorted.isEmpty()
          && !distinctTargets.contains(key.column())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
  }

  private boolean readsNoAggregate(Expression expression) {
    return Collections.disjoint(Expressions.collectColumns(expression), calls.aggregates.values());
  }

  /** Adds grouping, HAVING, windows and set-returning functions, and adapts the targets to them. */
  private Plan addDeferredCalls(Plan filtered) {
    Expression having =
        select.having() == null
            ? null
            : targetBinder
                .allowCalls(calls, ExpressionBinder.Stage.GROUPED, "HAVING")
                .bindPredicate(select.having());
    boolean grouped =
        select.groupBy() != null
            || having != null
            || !calls.aggregates.isEmpty()
            || !calls.groupings.isEmpty();
    Plan joined = outputJoins.joinInput(filtered);
    Plan plan = grouped ? addAggregate(joined) : joined;
    UnaryOperator<Expression> groupAdapter =
        grouped ? this::replaceGroupKeys : UnaryOperator.identity();
    if (having != null) {
      List<Expression> conjuncts = Expressions.splitConjuncts(groupAdapter.apply(having));
      boolean hasGuardedKey =
          conjuncts.stream()
              .dropWhile(this::readsNoAggregate)
              .anyMatch(
                  conjunct -> readsNoAggregate(conjunct) && FunctionProperties.canFail(conjunct));
      plan =
          hasGuardedKey && !context.getSubqueryResults().tryReordering()
              ? SubqueryJoins.selectInOrder(plan, conjuncts, context)
              : new Plan.Selection(plan, conjuncts);
    }
    VolatileWindowKeys windowKeys =
        new VolatileWindowKeys(calls.windows.keySet(), groupAdapter, context.plans);
    plan = windowKeys.appendColumns(plan);
    UnaryOperator<Expression> adapter =
        expression -> windowKeys.replaceKeys(groupAdapter.apply(expression));
    for (Map.Entry<WindowCall, ColumnReference> window : calls.listWindowsByOrder()) {
      plan =
          new Plan.Window(
              plan, PlanExpressions.mapInputs(window.getKey(), adapter), window.getValue());
    }
    if (!calls.sets.isEmpty()) {
      plan =
          new Plan.Unnest(
              plan,
              PlanExpressions.mapExpressions(List.copyOf(calls.sets.keySet()), adapter),
              List.copyOf(calls.sets.values()));
    }
    targets.replaceAll(adapter);
    return plan;
  }

  private Plan addAggregate(Plan filtered) {
    Set<Expression> targetSubqueries = collectSharedSubqueries();
    List<BitSet> sets =
        select.groupBy() == null ? List.of(new BitSet()) : bindGroupingSets(select.groupBy());
    if (sets.size() > 1) {
      checkSubqueryKeys(targetSubqueries);
      groupKeys.forEach((key, column) -> untaggedKeys.putIfAbsent(removeTags(key), column));
    }
    List<Expression> keys = List.copyOf(groupKeys.keySet());
    Map<ColumnReference, List<Integer>> groupings = new LinkedHashMap<>();
    calls.groupings.forEach((arguments, result) -> {
      List<Integer> keyIndexes =
          arguments.stream().map(argument -> findMatch(argument, keys)).toList();
      if (keyIndexes.contains(-1)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level");
      }
      groupings.put(result, keyIndexes);
    });
    var aggregate =
        new Plan.Aggregate(
            calls.sortAggregateInput(filtered, context.plans),
            new ScanOutput.Groups(
                PlanExpressions.mapExpressions(keys, this::removeTags),
                List.copyOf(calls.aggregates.keySet())),
            PlanExpressions.concatenate(
                List.copyOf(groupKeys.values()), List.copyOf(calls.aggregates.values())));
    return new GroupingSets(context, sets).planAggregate(aggregate, groupings);
  }

  private Set<Expression> collectSharedSubqueries() {
    Set<Expression> subqueries = new HashSet<>();
    if (sharedSubqueries != null) {
      sharedSubqueries.values().stream()
          .filter(BrokerExpressions::requiresBroker)
          .forEach(subqueries::add);
    }
    return subqueries;
  }

  /**
   * Refuses a subquery that occurs only in GROUP BY if one of {@code targetSubqueries} may be
   * another spelling of it, which would have to be NULL in the sets that omit it.
   */
  private void checkSubqueryKeys(Set<Expression> targetSubqueries) {
    Function<Expression, List<?>> getSignature =
        subquery -> List.of(subquery.type(), PlanExpressions.collectColumnIds(List.of(subquery)));
    Set<List<?>> keySignatures =
        collectSharedSubqueries().stream()
            .filter(key -> !targetSubqueries.contains(key))
            .map(getSignature)
            .collect(Collectors.toSet());
    if (targetSubqueries.stream()
        .filter(target -> !groupKeys.containsKey(target))
        .map(getSignature)
        .anyMatch(keySignatures::contains)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a subquery in grouping sets may equal a differently written one; write both alike, or group by its position in the select list");
    }
  }

  /** Fills {@link #groupKeys}, and returns the indexes of each set's keys. */
  private List<BitSet> bindGroupingSets(QueryBody.GroupBy groupBy) {
    IdentityHashMap<Node, Integer> indexesByNode = new IdentityHashMap<>(4);
    Map<Expression, Integer> indexesByKey = new HashMap<>();
    List<BitSet> sets = new ArrayList<>();
    for (List<Node> nodes : groupBy.sets()) {
      BitSet set = new BitSet();
      for (Node node : nodes) {
        set.set(
            indexesByNode.computeIfAbsent(
                node,
                _ -> {
                  Expression key =
                      context.plans.findEquivalent(bindGroupKey(node), groupKeys.keySet());
                  groupKeys.computeIfAbsent(key, _ -> context.plans.allocateColumn(key.type()));
                  return indexesByKey.computeIfAbsent(key, _ -> groupKeys.size() - 1);
                }));
      }
      sets.add(set);
    }
    indexesByKey.forEach((key, index) -> {
      // After folding, a use of such a key cannot be told from an equal literal.
      if (key instanceof Constant && !sets.stream().allMatch(set -> set.get(index))) {
        throw SqlErrors.createUnsupportedError("a constant key in only some of the grouping sets");
      }
    });
    if (sets.size() > 1) {
      checkMergedKeys(groupBy, indexesByNode, sets);
    }
    return groupBy.distinct() ? sets.stream().distinct().toList() : sets;
  }

  /**
   * Refuses differently written keys that became one, as equal parameters or folded constants make
   * them, if a set has only one of them. The other would have to be NULL there.
   */
  private void checkMergedKeys(
      QueryBody.GroupBy groupBy, IdentityHashMap<Node, Integer> indexesByNode, List<BitSet> sets) {
    List<Expression> keys = List.copyOf(groupKeys.keySet());
    IdentityHashMap<Node, BitSet> setsByNode = new IdentityHashMap<>();
    Map<Integer, BitSet> setsBySyntax = new HashMap<>();
    for (int setIndex = 0; setIndex < sets.size(); setIndex++) {
      for (Node node : groupBy.sets().get(setIndex)) {
        setsByNode
            .computeIfAbsent(
                node,
                _ -> setsBySyntax.computeIfAbsent(context.syntax.getId(node), _ -> new BitSet()))
            .set(setIndex);
      }
    }
    setsByNode.forEach((node, ownSets) -> {
      int keyIndex = requireNonNull(indexesByNode.get(node));
      if (!(nodesByOutput.getOrDefault(findGroupOutput(node), node) instanceof Node.ColumnName)
          && !(keys.get(keyIndex) instanceof ColumnReference)
          && sets.stream().filter(set -> set.get(keyIndex)).count() != ownSets.cardinality()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "differently written keys of grouping sets have equal values; write them alike or omit one");
      }
    });
  }

  /** Unlike in ORDER BY, an input column takes precedence over an output of the same name. */
  private int findGroupOutput(Node node) {
    return node instanceof Node.ColumnName name && input.findColumn(name) != null
        ? -1
        : findOutput(node, "GROUP BY");
  }

  private Expression bindGroupKey(Node node) {
    int index = findGroupOutput(node);
    recordOutputReference(node, index);
    Expression key =
        index < 0
            ? createBinder("GROUP BY")
                .useTags(tags)
                .shareSubqueries(sharedSubqueries)
                .bindValue(node)
            : targets.get(index);
    Integer volatileIndex = volatileOutputs.isEmpty() ? null : volatileOutputs.get(node);
    if (volatileIndex != null) {
      key = targets.get(volatileIndex);
    }
    if (PlanExpressions.collectColumnIds(List.of(key)).length() > firstComputedId) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "aggregate, window and set-returning functions are not allowed in GROUP BY");
    }
    return key;
  }

  private Expression replaceGroupKeys(Expression expression) {
    if (tags == null) {
      return Expressions.rewrite(expression, node -> findGroupKey(node, groupKeys));
    }
    try {
      Expression key = findGroupKey(expression, groupKeys);
      return key != null ? key : tags.mapOperands(expression, this::replaceGroupKeys);
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.GROUPING_ERROR) {
        throw failure;
      }
      // The expression reads an ungrouped column, so it can only mean a key of the same value.
      return Expressions.rewrite(removeTags(expression), node -> findGroupKey(node, untaggedKeys));
    }
  }

  private @Nullable Expression findGroupKey(
      Expression node, Map<Expression, ColumnReference> keys) {
    Expression key =
        node instanceof Constant
            ? node
            : keys.get(context.plans.findEquivalent(node, keys.keySet()));
    if (key == null
        && node instanceof ColumnReference column
        && (column.column() < firstComputedId || outputJoins.producesColumn(column))) {
      String name =
          input.columns().stream()
              .filter(each -> each.value().equals(node))
              .map(Relation.NamedColumn::name)
              .findFirst()
              .orElse("?");
      throw SqlException.of(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
          name);
    }
    return key;
  }

  private ExpressionBinder createBinder(String clause) {
    return new ExpressionBinder(context, input, enclosing, clause);
  }
}
