package dev.skipline.planner.access.workload;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TypeKind;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.HashedKeys;
import dev.skipline.sql.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Searches for a few values of one column. */
@Tag(200)
public record LookupTemplate(long tableId, Expression.ColumnReference key) implements Template {
  @Override
  public boolean fitsSchema(TableSchema schema) {
    return schema.hasColumns(List.of(key));
  }

  @Override
  public String formatText(TableSchema schema) {
    return "(" + Identifiers.quoteIdentifier(schema.getColumn(key.column()).name()) + ")";
  }

  /**
   * Returns the lookups in {@code filter} that an index could answer, alone or with those of the
   * other operands of an OR. The base layout already finds the time and cluster columns.
   */
  static List<LookupTemplate> listTemplates(TableSchema schema, Filter filter) {
    if (!schema.clusterColumnIds().isEmpty()
        && Filters.findDomain(filter, schema.clusterColumnIds().getFirst()) != null) {
      return List.of();
    }
    return collectKeys(filter).stream()
        .filter(key ->
            !Objects.equals(key.column(), schema.timeColumnId())
                && key.column() != Column.LOAD_NUMBER.id())
        .map(key -> new LookupTemplate(schema.id(), key))
        .toList();
  }

  private static Set<Expression.ColumnReference> collectKeys(Filter filter) {
    Set<Expression.ColumnReference> keys = new HashSet<>();
    switch (filter) {
      case Filter.InDomain leaf -> {
        if (leaf.column().type().kind() != TypeKind.BOOLEAN
            && !leaf.domain().includesNull()
            && HashedKeys.countKeys(leaf.domain()) > 0) {
          keys.add(leaf.column());
        }
      }
      case Filter.Residual residual -> {
        KeySet set = KeySet.match(residual.predicate());
        Expression.ColumnReference column = set == null ? null : set.findColumn();
        if (column != null) {
          keys.add(column);
        }
      }
      case Filter.And and -> and.operands().forEach(operand -> keys.addAll(collectKeys(operand)));
      case Filter.Or or -> {
        for (Filter operand : or.operands()) {
          Set<Expression.ColumnReference> operandKeys = collectKeys(operand);
          if (operandKeys.isEmpty()) {
            return operandKeys;
          }
          keys.addAll(operandKeys);
        }
      }
    }
    return keys;
  }
}
