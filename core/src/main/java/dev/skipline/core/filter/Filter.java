package dev.skipline.core.filter;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/**
 * The set of rows for which a predicate is TRUE. Negation is pushed into the leaves when a filter
 * is built, so pruning and scanning need only two-valued logic.
 */
public sealed interface Filter {
  Filter ALL = new And(List.of());
  Filter NONE = new Or(List.of());

  @Tag(1)
  record And(List<Filter> operands) implements Filter {}

  @Tag(2)
  record Or(List<Filter> operands) implements Filter {}

  /** Rows whose value in {@code column} is in {@code domain}; evaluated on encoded data. */
  @Tag(3)
  record InDomain(Expression.ColumnReference column, Domain domain) implements Filter {}

  /** Rows for which {@code predicate} is TRUE; synopses say nothing about it. */
  @Tag(4)
  record Residual(Expression predicate) implements Filter {}

  /** Returns the flattened conjunction. */
  static Filter allOf(List<Filter> operands) {
    List<Filter> flattened = new ArrayList<>(operands.size());
    for (Filter operand : operands) {
      if (operand.equals(NONE)) {
        return NONE;
      }
      if (operand instanceof And and) {
        flattened.addAll(and.operands);
      } else {
        flattened.add(operand);
      }
    }
    return flattened.size() == 1 ? flattened.getFirst() : new And(flattened);
  }

  /** Returns the flattened disjunction. */
  static Filter anyOf(List<Filter> operands) {
    List<Filter> flattened = new ArrayList<>(operands.size());
    for (Filter operand : operands) {
      if (operand.equals(ALL)) {
        return ALL;
      }
      if (operand instanceof Or or) {
        flattened.addAll(or.operands);
      } else {
        flattened.add(operand);
      }
    }
    return flattened.size() == 1 ? flattened.getFirst() : new Or(flattened);
  }
}
