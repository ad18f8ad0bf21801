package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.planner.sql.Node;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.QueryBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code EXISTS (SELECT FROM t WHERE key = outer AND rest)} as {@code SELECT key FROM t
 * WHERE rest}.
 */
final class ExistsRewriter {
  private ExistsRewriter() {}

  /**
   * Returns the query of the keys that are compared with {@code outerColumn}, or null if {@code
   * query} has another form. The caller must check that the result reads no outer column.
   */
  static @Nullable Query selectKeys(Query query, Node.ColumnName outerColumn) {
    if (!(query.body() instanceof QueryBody.Select select)
        || select.where() == null
        || !returnsEachMatch(query, select)) {
      return null;
    }
    List<Node> conjuncts = new ArrayList<>();
    collectConjuncts(select.where(), conjuncts);
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index) instanceof Node.Operation(String name, List<Node> operands)
          && name.equals("=")
          && operands.contains(outerColumn)) {
        Node key = operands.get(1 - operands.indexOf(outerColumn));
        // A literal or parameter would take its type from the comparison.
        if (key instanceof Node.Literal || key instanceof Node.Placeholder) {
          return null;
        }
        conjuncts.set(index, new Node.Literal(Expression.TRUE));
        var keys =
            new QueryBody.Select(
                false,
                List.of(),
                List.of(new QueryBody.SelectItem(key, null)),
                select.from(),
                new Node.Operation("and", conjuncts),
                null,
                null,
                Map.of());
        return new Query(query.commonTables(), keys, List.of(), null, null);
      }
    }
    return null;
  }

  /** Whether the query has a row exactly when its WHERE clause matches one. */
  private static boolean returnsEachMatch(Query query, QueryBody.Select select) {
    return query.limit() == null
        && query.offset() == null
        && query.order().isEmpty()
        && select.groupBy() == null
        && select.having() == null
        && select.distinctOn().isEmpty()
        && select.items().stream()
            .allMatch(item ->
                switch (item.expression()) {
                  case Node.Star _, Node.Literal _, Node.NumberLiteral _, Node.ColumnName _ -> true;
                  default -> false;
                });
  }

  private static void collectConjuncts(Node predicate, List<Node> conjuncts) {
    if (predicate instanceof Node.Operation(String name, List<Node> operands)
        && name.equals("and")) {
      operands.forEach(operand -> collectConjuncts(operand, conjuncts));
    } else {
      conjuncts.add(predicate);
    }
  }
}
