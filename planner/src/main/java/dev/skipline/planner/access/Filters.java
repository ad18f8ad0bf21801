package dev.skipline.planner.access;

import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Structural operations on filters. */
public final class Filters {
  private Filters() {}

  public static List<Filter> splitConjuncts(Filter filter) {
    return filter instanceof Filter.And and ? and.operands() : List.of(filter);
  }

  /** Adds the IDs of the columns whose synopses can prune {@code filter}. */
  static void collectDomainColumns(Filter filter, Set<Integer> columnIds) {
    visitLeaves(
        filter,
        leaf -> {
          if (leaf instanceof Filter.InDomain inDomain) {
            columnIds.add(inDomain.column().column());
          }
        });
  }

  public static boolean hasResidual(Filter filter) {
    return switch (filter) {
      case Filter.And and -> and.operands().stream().anyMatch(Filters::hasResidual);
      case Filter.Or or -> or.operands().stream().anyMatch(Filters::hasResidual);
      case Filter.InDomain _ -> false;
      case Filter.Residual _ -> true;
    };
  }

  /** Returns the IDs of all columns that {@code filter} reads. */
  static Set<Integer> collectColumns(Filter filter) {
    Set<Integer> columnIds = new HashSet<>();
    collectDomainColumns(filter, columnIds);
    visitLeaves(
        filter,
        leaf -> {
          if (leaf instanceof Filter.Residual residual) {
            Expressions.collectColumns(residual.predicate())
                .forEach(column -> columnIds.add(column.column()));
          }
        });
    return columnIds;
  }

  /** Returns a superset of the column's values in matching rows, or null if it is unconstrained. */
  public static @Nullable Domain findDomain(Filter filter, int columnId) {
    Domain result = null;
    switch (filter) {
      case Filter.InDomain leaf ->
          result = leaf.column().column() == columnId ? leaf.domain() : null;
      case Filter.Residual _ -> {}
      case Filter.And and -> {
        for (Filter operand : and.operands()) {
          Domain domain = findDomain(operand, columnId);
          if (domain != null) {
            result = result == null ? domain : result.intersect(domain);
          }
        }
      }
      case Filter.Or or -> {
        // Halving keeps the union of many operands from taking quadratic time.
        List<Filter> operands = or.operands();
        if (operands.size() < 2) {
          return operands.isEmpty() ? null : findDomain(operands.getFirst(), columnId);
        }
        Domain left = findDomain(new Filter.Or(operands.subList(0, operands.size() / 2)), columnId);
        Domain right =
            findDomain(
                new Filter.Or(operands.subList(operands.size() / 2, operands.size())), columnId);
        result = left == null || right == null ? null : left.union(right);
      }
    }
    return result;
  }

  /** Returns a superset of {@code filter} that has only domain leaves on {@code columnIds}. */
  static Filter retainDomains(Filter filter, Set<Integer> columnIds) {
    return replaceLeaves(
        filter,
        leaf ->
            leaf instanceof Filter.InDomain inDomain
                    && columnIds.contains(inDomain.column().column())
                ? leaf
                : Filter.ALL);
  }

  /** Returns {@code filter} with each leaf replaced, and simplified. */
  public static Filter replaceLeaves(Filter filter, UnaryOperator<Filter> replacement) {
    return switch (filter) {
      case Filter.InDomain _, Filter.Residual _ -> replacement.apply(filter);
      case Filter.And and -> Filter.allOf(replaceLeaves(and.operands(), replacement));
      case Filter.Or or -> Filter.anyOf(replaceLeaves(or.operands(), replacement));
    };
  }

  private static List<Filter> replaceLeaves(
      List<Filter> operands, UnaryOperator<Filter> replacement) {
    List<Filter> replaced = new ArrayList<>(operands.size());
    for (Filter operand : operands) {
      replaced.add(replaceLeaves(operand, replacement));
    }
    return replaced;
  }

  static void visitLeaves(Filter filter, Consumer<Filter> visitor) {
    switch (filter) {
      case Filter.And and -> and.operands().forEach(operand -> visitLeaves(operand, visitor));
      case Filter.Or or -> or.operands().forEach(operand -> visitLeaves(operand, visitor));
      case Filter.InDomain _, Filter.Residual _ -> visitor.accept(filter);
    }
  }
}
