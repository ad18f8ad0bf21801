package dev.skipline.sql;

import dev.skipline.engine.plan.JoinKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed FROM clause or a part of one. */
public sealed interface FromItem {
  record Named(RelationName name) implements FromItem {}

  record Derived(Query query) implements FromItem {}

  /** A subquery that may read the FROM items before it, as a function always may. */
  record Lateral(Query query) implements FromItem {}

  record TableFunction(Node.FunctionCall call, boolean withOrdinality) implements FromItem {}

  record Aliased(FromItem item, String alias, List<String> columnNames) implements FromItem {}

  /** A join; a cross join has neither {@code condition} nor {@code usingColumns}. */
  record Join(
      JoinKind kind,
      FromItem left,
      FromItem right,
      @Nullable Node condition,
      List<String> usingColumns)
      implements FromItem {}
}
