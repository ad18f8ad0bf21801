package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.join.KeySet;
import dev.skipline.storage.part.Table;
import java.util.List;

/** Turns the key sets of indexed columns into domains, which an index can look up. */
final class IndexedKeySets {
  private IndexedKeySets() {}

  static Filter expandKeySets(Filter filter, Table table) {
    return switch (filter) {
      case Filter.InDomain _ -> filter;
      case Filter.And and -> expandOperands(filter, and.operands(), table);
      case Filter.Or or -> expandOperands(filter, or.operands(), table);
      case Filter.Residual residual -> {
        KeySet set = KeySet.match(residual.predicate());
        ColumnReference column = set == null ? null : set.findColumn();
        Domain keys =
            set != null && column != null && isIndexed(column, table) ? set.findDomain() : null;
        yield column == null || keys == null ? filter : new Filter.InDomain(column, keys);
      }
    };
  }

  private static Filter expandOperands(Filter filter, List<Filter> operands, Table table) {
    List<Filter> expanded =
        operands.stream().map(operand -> expandKeySets(operand, table)).toList();
    return expanded.equals(operands)
        ? filter
        : FilterTranslator.combineFilters(expanded, filter instanceof Filter.And);
  }

  private static boolean isIndexed(ColumnReference column, Table table) {
    return table.listIndexes().stream()
        .anyMatch(index -> index.keyColumnIds().getFirst() == column.column());
  }
}
