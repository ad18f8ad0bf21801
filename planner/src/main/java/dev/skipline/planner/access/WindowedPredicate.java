package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A predicate as a range of the time column and its other conjuncts.
 *
 * @param timeColumn null if the table has none
 */
record WindowedPredicate(
    Expression.@Nullable ColumnReference timeColumn, LongDomain times, Expression remainder) {
  static WindowedPredicate of(TableSchema schema, Expression predicate) {
    Integer timeColumnId = schema.timeColumnId();
    Expression.ColumnReference time =
        timeColumnId == null ? null : schema.getColumn(timeColumnId).toReference();
    LongDomain times = UnansweredRows.ALL_TIMES;
    List<Expression> otherConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (time != null
          && Expressions.collectColumns(conjunct).equals(Set.of(time))
          && FilterTranslator.translate(conjunct) instanceof Filter.InDomain leaf) {
        times = times.intersect(leaf.domain());
      } else {
        otherConjuncts.add(conjunct);
      }
    }
    return new WindowedPredicate(time, times, Expressions.combineConjuncts(otherConjuncts));
  }
}
