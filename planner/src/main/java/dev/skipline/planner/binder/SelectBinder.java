package dev.skipline.planner.binder;

import static dev.skipline.planner.binder.ExpressionOrigins.removeMarkers;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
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
import dev.skipline.sql.WindowDefinition;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT. Its expressions are first bound against the FROM columns, with a new column in
 * place of each aggregate, window or set-returning call. If the query groups rows, the {@link
 * GroupKeys} are then replaced, and any FROM column that remains is an error.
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

  private final boolean hasSeveralSets;
  private final GroupKeys groupKeys;

  /** The select list, then the further expressions that ORDER BY and DISTINCT ON need. */
  private final List<Expression> targets = new ArrayList<>();

  private final List<String> names = new ArrayList<>();
  private final List<StringType> stringTypes = new ArrayList<>();

  /** For each output, its value in {@link FractionDigits}. */
  private final List<Object> outputSources = new ArrayList<>();

  /**
   * The index of each output that calls a volatile function, possibly in an aggregate or subquery.
   */
  private final Map<Node, Integer> volatileOutputs = new HashMap<>();

  private final Map<Integer, Node> nodesByOutput = new HashMap<>();
  private final Map<Integer, Expression> untypedValues = new HashMap<>();

  /** See {@link SubqueryKeys}. */
  private IdentityHashMap<Node, Expression> subqueryKeys = new IdentityHashMap<>(0);

  /** The results of the set-returning functions in GROUP BY. */
  private final Set<ColumnReference> keyElements = new HashSet<>();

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
    hasSeveralSets = select.groupBy() != null && select.groupBy().sets().size() > 1;
    targetBinder =
        createBinder("the select list")
            .markOrigins(hasSeveralSets)
            .shareSubqueries(sharedSubqueries)
            .allowJoins(outputJoins)
            .allowCalls(calls, ExpressionBinder.Stage.PROJECTION, "the select list");
    firstComputedId = context.plans.allocateColumnIds(0);
    groupKeys =
        new GroupKeys(
            context,
            hasSeveralSets,
            column ->
                column.column() < firstComputedId
                    || outputJoins.producesColumn(column)
                    || keyElements.contains(column));
  }

  BoundQuery bindSelect(List<OrderItem> orderItems) {
    subqueryKeys =
        SubqueryKeys.bindUses(
            select,
            orderItems,
            input,
            createBinder("GROUP BY").allowJoins(outputJoins).allowSets(calls));
    targetBinder.shareValues(subqueryKeys);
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
    plan = postponed.projectOutputs(plan, outputs, names.size(), context.plans);
    context.fractionDigits.mergeRows(List.of(outputSources), plan.outputs());
    return new BoundQuery(plan, names, untypedValues, stringTypes);
  }

  private void bindItem(QueryBody.SelectItem item) {
    if (!(item.expression() instanceof Node.Star star)) {
      int volatileCount = context.getVolatileCount();
      nodesByOutput.put(names.size(), item.expression());
      outputSources.add(item.expression());
      addOutput(
          targetBinder.bindExpression(item.expression()),
          context.strings.getType(item.expression()),
          item.alias() != null ? item.alias() : OutputNames.deriveName(item.expression()));
      if (context.getVolatileCount() > volatileCount) {
        volatileOutputs.putIfAbsent(item.expression(), names.size() - 1);
      }
      return;
    }
    List<Relation.NamedColumn> columns = input.expandStar(star.qualifier());
    if (columns.isEmpty() && star.qualifier() != null) {
      for (Relation outer : enclosing.outerRelations()) {
        List<Relation.NamedColumn> outerColumns = outer.expandStar(star.qualifier());
        if (!outerColumns.isEmpty()) {
          context.recordReads(outerColumns, true);
          outerColumns.forEach(column ->
              bindItem(
                  new QueryBody.SelectItem(
                      new Node.ColumnName(star.qualifier(), column.name()), null)));
          return;
        }
      }
    }
    if (columns.isEmpty()) {
      throw star.qualifier() != null
          ? Relation.createMissingTableError(star.qualifier())
          : new SqlException(
              SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    context.countNodes(columns.size());
    columns.forEach(Relation.NamedColumn::checkReadable);
    context.recordReads(columns, true);
    columns.forEach(column -> outputSources.add(column.value()));
    columns.forEach(column ->
        addOutput(targetBinder.markColumn(column.value()), column.stringType(), column.name()));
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
    Expression value = targetBinder.bindValue(node);
    Integer volatileIndex = volatileOutputs.isEmpty() ? null : volatileOutputs.get(node);
    if (volatileIndex != null) {
      return volatileIndex;
    }
    index = groupKeys.findTarget(value, targets);
    if (index < 0 && select.distinct()) {
      index =
          groupKeys.findTarget(
              removeMarkers(value),
              PlanExpressions.mapExpressions(targets, ExpressionOrigins::removeMarkers));
    }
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
          && !removeMarkers(targets.get(index)).equals(removeMarkers(targets.get(first)))) {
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

  private boolean movesIntoScan(Expression expression) {
    return !BrokerExpressions.requiresBroker(expression)
        && Collections.disjoint(Expressions.collectColumns(expression), calls.aggregates.values());
  }

  /** Adds grouping, HAVING, windows and set-returning functions, and adapts the targets to them. */
  private Plan addDeferredCalls(Plan filtered) {
    Expression having =
        select.having() == null
            ? null
            : targetBinder
                .allowCalls(calls, ExpressionBinder.Stage.GROUPED, "HAVING")
                .bindPredicate(select.having());
    boolean hasWindowAggregate = checkUnusedWindows();
    boolean grouped =
        select.groupBy() != null
            || hasWindowAggregate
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
              .dropWhile(this::movesIntoScan)
              .anyMatch(
                  conjunct -> movesIntoScan(conjunct) && FunctionProperties.canFail(conjunct));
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
    plan = addUnnest(plan, calls.sets, adapter);
    for (int index = 0; index < targets.size(); index++) {
      ColumnReference key = groupKeys.findColumn(index);
      targets.set(index, key != null ? key : adapter.apply(targets.get(index)));
    }
    return plan;
  }

  /**
   * Binds the named windows that no call uses, since a view depends on their columns. Returns
   * whether one has an aggregate, which groups the query.
   */
  private boolean checkUnusedWindows() {
    boolean hasAggregate = false;
    for (Map.Entry<String, WindowDefinition> window : select.windows().entrySet()) {
      if (!calls.usedWindowNames.contains(window.getKey())) {
        DeferredCalls unusedCalls = new DeferredCalls(Map.of());
        ExpressionBinder binder =
            new ExpressionBinder(context.startCheckingPass(), input, enclosing, "WINDOW")
                .allowCalls(unusedCalls, ExpressionBinder.Stage.GROUPED, "window definitions");
        window.getValue().partition().forEach(binder::bindValue);
        window.getValue().order().forEach(item -> binder.bindValue(item.expression()));
        hasAggregate |= !unusedCalls.aggregates.isEmpty();
      }
    }
    return hasAggregate;
  }

  private Plan addAggregate(Plan filtered) {
    List<BitSet> sets =
        select.groupBy() == null ? List.of(new BitSet()) : bindGroupingSets(select.groupBy());
    Map<ColumnReference, List<Integer>> groupings = new LinkedHashMap<>();
    calls.groupings.forEach((arguments, result) -> {
      List<Integer> keyIndexes = arguments.stream().map(groupKeys::findGroupingKey).toList();
      if (keyIndexes.contains(-1)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level");
      }
      groupings.put(result, keyIndexes);
    });
    Plan.Aggregate aggregate =
        calls.createAggregate(
            expandKeySets(filtered),
            groupKeys.listValues(),
            groupKeys.listColumns(),
            context.plans);
    return new GroupingSets(context, sets).planAggregate(aggregate, groupings);
  }

  /** As in PostgreSQL, the set-returning functions of the keys run before the grouping. */
  private Plan expandKeySets(Plan input) {
    Map<Expression, ColumnReference> keySets = Maps.filterValues(calls.sets, keyElements::contains);
    Plan plan = addUnnest(input, keySets, UnaryOperator.identity());
    keySets.clear();
    return plan;
  }

  private static Plan addUnnest(
      Plan input, Map<Expression, ColumnReference> sets, UnaryOperator<Expression> adapter) {
    return sets.isEmpty()
        ? input
        : new Plan.Unnest(
            input,
            PlanExpressions.mapExpressions(List.copyOf(sets.keySet()), adapter),
            List.copyOf(sets.values()));
  }

  /** Fills {@link #groupKeys}, and returns the indexes of each set's keys. */
  private List<BitSet> bindGroupingSets(QueryBody.GroupBy groupBy) {
    List<Expression> keyTargets = new ArrayList<>(targets);
    IdentityHashMap<Node, Integer> indexesByNode = new IdentityHashMap<>(4);
    BitSet computedConstants = new BitSet();
    for (Node node : groupBy.keys()) {
      int targetIndex = resolveGroupKey(node, keyTargets);
      Expression target = keyTargets.get(targetIndex);
      int keyIndex = groupKeys.addKey(targetIndex, target);
      indexesByNode.put(node, keyIndex);
      if (target instanceof Constant && !isLiteral(nodesByOutput.getOrDefault(targetIndex, node))) {
        computedConstants.set(keyIndex);
      }
    }
    List<BitSet> sets = new ArrayList<>();
    for (List<Node> nodes : groupBy.sets()) {
      BitSet set = new BitSet();
      nodes.forEach(node -> set.set(requireNonNull(indexesByNode.get(node))));
      // A larger expression would have to be NULL with such a key, but has been folded.
      if (!computedConstants.stream().allMatch(set::get)) {
        throw SqlErrors.createUnsupportedError(
            "a constant key other than a literal in only some of the grouping sets");
      }
      sets.add(set);
    }
    return groupBy.distinct() ? sets.stream().distinct().toList() : sets;
  }

  private static boolean isLiteral(Node node) {
    return switch (node) {
      case Node.Literal _, Node.NumberLiteral _, Node.Placeholder _ -> true;
      case Node.Collate collate -> isLiteral(collate.operand());
      case Node.Cast cast -> isLiteral(cast.operand());
      default -> false;
    };
  }

  /** Unlike in ORDER BY, an input column takes precedence over an output of the same name. */
  private int findGroupOutput(Node node) {
    return node instanceof Node.ColumnName name && input.findColumn(name) != null
        ? -1
        : findOutput(node, "GROUP BY");
  }

  /** Returns the index in {@code keyTargets} of the key {@code node}, adding it if necessary. */
  private int resolveGroupKey(Node node, List<Expression> keyTargets) {
    int index = findGroupOutput(node);
    recordOutputReference(node, index);
    if (index < 0) {
      ExpressionBinder binder =
          createBinder("GROUP BY").markOrigins(hasSeveralSets).shareSubqueries(sharedSubqueries);
      Expression key = binder.allowSets(calls).shareValues(subqueryKeys).bindValue(node);
      Integer volatileIndex = volatileOutputs.isEmpty() ? null : volatileOutputs.get(node);
      index = volatileIndex != null ? volatileIndex : groupKeys.findTarget(key, keyTargets);
      if (index < 0) {
        index = keyTargets.size();
        keyTargets.add(key);
      }
    }
    checkKeyColumns(keyTargets.get(index));
    return index;
  }

  /** Throws unless {@code key} is computed from the columns of FROM, and notes its set elements. */
  private void checkKeyColumns(Expression key) {
    for (ColumnReference column : Expressions.collectColumns(key)) {
      if (column.column() < firstComputedId || outputJoins.producesColumn(column)) {
        continue;
      }
      Set<Expression> arrays = Maps.filterValues(calls.sets, column::equals).keySet();
      if (arrays.isEmpty()) {
        throw new SqlException(
            SqlState.GROUPING_ERROR, "aggregate and window functions are not allowed in GROUP BY");
      }
      if (hasSeveralSets) {
        throw SqlErrors.createUnsupportedError(
            "a set-returning function as a key of grouping sets");
      }
      keyElements.add(column);
      arrays.forEach(this::checkKeyColumns);
    }
  }

  private Expression replaceGroupKeys(Expression expression) {
    Expression replaced = groupKeys.replaceKeys(expression);
    ColumnReference ungrouped = groupKeys.findUngroupedColumn(replaced);
    if (ungrouped != null) {
      String name =
          input.columns().stream()
              .filter(each -> each.value().equals(ungrouped))
              .map(Relation.NamedColumn::name)
              .findFirst()
              .orElse("?");
      throw SqlException.of(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
          name);
    }
    return replaced;
  }

  private ExpressionBinder createBinder(String clause) {
    return new ExpressionBinder(context, input, enclosing, clause);
  }
}
