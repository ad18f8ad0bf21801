package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.planner.sql.Node;
import org.jspecify.annotations.Nullable;

/**
 * What a query can refer to outside its own FROM clause.
 *
 * @param commonTables the innermost visible CTE, which links to the others
 */
record EnclosingScope(ColumnResolver outerColumns, @Nullable CommonTableBinding commonTables) {
  static final EnclosingScope NONE = new EnclosingScope(_ -> null, null);

  /** Resolves a column of an outer query to a constant or a placeholder. */
  interface ColumnResolver {
    @Nullable Expression findColumn(Node.ColumnName name);
  }

  @Nullable CommonTableBinding findCommonTable(String name) {
    CommonTableBinding binding = commonTables;
    while (binding != null && !binding.definition.name().equals(name)) {
      binding = binding.enclosing.commonTables;
    }
    return binding;
  }
}
