package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.Node;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a query can refer to outside its own FROM clause.
 *
 * @param outerRelations the relations whose columns {@code outerColumns} resolves, innermost first
 * @param commonTables the innermost visible CTE, which links to the others
 */
record EnclosingScope(
    ColumnResolver outerColumns,
    List<Relation> outerRelations,
    @Nullable VisibleTable commonTables) {
  static final EnclosingScope NONE = new EnclosingScope(_ -> null, List.of(), null);

  /**
   * Resolves a column name or an aggregate call of an outer query to a constant or a placeholder.
   */
  interface ColumnResolver {
    @Nullable Expression findColumn(Node name);

    default ColumnResolver orElse(ColumnResolver fallback) {
      return name -> {
        Expression column = findColumn(name);
        return column != null ? column : fallback.findColumn(name);
      };
    }
  }

  /** A CTE, whose {@code binder} binds one reference to it in a pass. */
  record VisibleTable(
      String name, Function<BindContext, Relation> binder, @Nullable VisibleTable next) {}

  /** {@code resolver} resolves the columns of {@code relation}, and then those of this scope. */
  EnclosingScope withOuterColumns(Relation relation, ColumnResolver resolver) {
    return new EnclosingScope(
        resolver, PlanExpressions.concatenate(List.of(relation), outerRelations), commonTables);
  }

  EnclosingScope addCommonTable(String name, Function<BindContext, Relation> binder) {
    return new EnclosingScope(
        outerColumns, outerRelations, new VisibleTable(name, binder, commonTables));
  }

  @Nullable VisibleTable findCommonTable(String name) {
    VisibleTable table = commonTables;
    while (table != null && !table.name.equals(name)) {
      table = table.next;
    }
    return table;
  }
}
