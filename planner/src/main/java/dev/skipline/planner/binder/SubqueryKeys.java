package dev.skipline.planner.binder;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.skipline.core.expression.Expression;
import dev.skipline.sql.Node;
import dev.skipline.sql.OrderItem;
import dev.skipline.sql.QueryBody;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds the GROUP BY keys that have an IN with a subquery, which may become a join below the
 * grouping. No other expression can match such a key by value, so each use must share its binding.
 */
final class SubqueryKeys {
  private SubqueryKeys() {}

  /** Returns the value of each use of such a key; empty if any other expression has a subquery. */
  static IdentityHashMap<Node, Expression> bindUses(
      QueryBody.Select select, List<OrderItem> order, Relation input, ExpressionBinder binder) {
    IdentityHashMap<Node, Expression> valuesByUse = new IdentityHashMap<>(0);
    QueryBody.GroupBy groupBy = select.groupBy();
    if (groupBy == null || groupBy.sets().size() > 1 || !binder.context.executing) {
      return valuesByUse;
    }
    List<Node> keys =
        groupBy.keys().stream()
            .map(key -> Objects.requireNonNullElse(findItem(key, select, input), key))
            .filter(key -> !SyntaxNodes.listNodes(key, Node.Quantified.class).isEmpty())
            .toList();
    if (keys.isEmpty()
        || SyntaxNodes.containsSubquery(
            Arrays.asList(select.having(), select.distinctOn(), select.windows()))) {
      return valuesByUse;
    }
    List<Node> uses = new ArrayList<>(groupBy.keys());
    select.items().forEach(item -> uses.add(item.expression()));
    order.forEach(item -> uses.add(item.expression()));
    uses.removeIf(use -> !SyntaxNodes.containsSubquery(use));
    if (!keys.containsAll(uses)) {
      return valuesByUse;
    }
    StringOperands strings = binder.context.strings;
    Map<Node, Node> firstUses = new HashMap<>();
    for (Node use : uses) {
      Node first = firstUses.computeIfAbsent(use, _ -> use);
      valuesByUse.put(use, valuesByUse.computeIfAbsent(first, binder::bindExpression));
      strings.setType(use, strings.getType(first));
    }
    return valuesByUse;
  }

  /** Returns the item of the select list that {@code key} denotes by position or alias, or null. */
  private static @Nullable Node findItem(Node key, QueryBody.Select select, Relation input) {
    List<QueryBody.SelectItem> items = select.items();
    int index =
        switch (key) {
          case Node.NumberLiteral(String text)
              when items.stream().noneMatch(item -> item.expression() instanceof Node.Star) ->
              Objects.requireNonNullElse(Ints.tryParse(text), 0) - 1;
          case Node.ColumnName name when name.qualifier() == null && !input.isReadBy(name) ->
              Iterables.indexOf(items, item -> name.name().equals(item.alias()));
          default -> -1;
        };
    return index >= 0 && index < items.size() ? items.get(index).expression() : null;
  }
}
