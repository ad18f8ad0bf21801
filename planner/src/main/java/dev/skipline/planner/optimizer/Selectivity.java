package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.storage.synopsis.Synopsis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Estimates the rows that satisfy a predicate, assuming uniform and independent columns. */
final class Selectivity {
  private static final double DEFAULT_SELECTIVITY = 0.3;
  private static final double PATTERN_SELECTIVITY = 0.1;

  /** A text column without a value set is more often an attribute than a key. */
  private static final double TEXT_DISTINCT_EXPONENT = 0.6;

  private static final int MAX_TRANSLATED_KEYS = 64;

  private static final int MIN_COUNTED_KEYS = 4;

  private final Estimate input;

  /** By column ID, the share of its values that the conjuncts on that column alone leave. */
  private final Map<Integer, Double> columnShares = new HashMap<>();

  private Selectivity(Estimate input) {
    this.input = input;
  }

  static Estimate applyConjuncts(Estimate input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Selectivity(input).filterRows(conjuncts);
  }

  private Estimate filterRows(List<Expression> conjuncts) {
    double rowCount = input.rowCount();
    List<Expression> translated = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Call(String name, var arguments, _)
          && name.equals("any")
          && arguments.getLast() instanceof Constant(List<?> keys, _)
          && keys.size() > MAX_TRANSLATED_KEYS) {
        Expression key = arguments.getFirst();
        rowCount *= addShare(key, keys.size() / input.describeValues(key).distinctCount());
      } else if (conjunct instanceof Call(String name, var arguments, _)
          && name.equals("in")
          && arguments.size() > MIN_COUNTED_KEYS
          && arguments.getFirst() instanceof ColumnReference key
          && key.type().getRepresentation() == Representation.LONG) {
        // As ranges, keys with gaps between them, such as dates written as numbers, would seem
        // rare.
        rowCount *=
            addShare(key, (arguments.size() - 1) / input.describeValues(key).distinctCount());
      } else if (KeySet.match(conjunct) instanceof KeySet(Expression key, var keys)) {
        rowCount *= addShare(key, keys.size() / input.describeValues(key).distinctCount());
      } else if (BrokerExpressions.requiresBroker(conjunct)) {
        rowCount *= DEFAULT_SELECTIVITY;
      } else {
        translated.add(conjunct);
      }
    }
    // An estimate needs no overflow checks.
    Filter filter =
        FilterTranslator.translate(Expressions.combineConjuncts(translated), _ -> LongDomain.EMPTY);
    for (Filter operand : filter instanceof Filter.And and ? and.operands() : List.of(filter)) {
      double share = estimateFilter(operand);
      rowCount *= operand instanceof Filter.InDomain test ? addShare(test.column(), share) : share;
    }
    return new Estimate(
        rowCount,
        id -> {
          ColumnStatistics statistics =
              input.columns().apply(id).limitDistinctCount(input.rowCount());
          return statistics.limitDistinctCount(
              statistics.distinctCount() * columnShares.getOrDefault(id, 1.0));
        });
  }

  /** Returns the factor by which {@code share} narrows {@code key}. Key lists tend to be nested. */
  private double addShare(Expression key, double share) {
    if (!(key instanceof ColumnReference column)) {
      return Math.min(1, share);
    }
    double previous = columnShares.getOrDefault(column.column(), 1.0);
    columnShares.put(column.column(), Math.min(previous, share));
    return share < previous ? share / previous : 1;
  }

  private double estimateFilter(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) ->
          operands.stream().mapToDouble(this::estimateFilter).reduce(1, (a, b) -> a * b);
      case Filter.Or(var operands) ->
          Math.min(1, operands.stream().mapToDouble(this::estimateFilter).sum());
      case Filter.InDomain(var column, LongDomain domain) -> estimateRanges(column, domain);
      case Filter.InDomain(var column, TextDomain domain) -> estimateText(column, domain);
      case Filter.Residual(Expression predicate) -> estimateResidual(predicate);
    };
  }

  private double estimateRanges(ColumnReference column, LongDomain domain) {
    ColumnStatistics statistics = input.describeValues(column);
    boolean isDouble = column.type().getRepresentation() == Representation.DOUBLE;
    double valueShare = 1 / statistics.distinctCount();
    double share = domain.includesNull() ? 0.01 : 0;
    long[] bounds = domain.bounds();
    for (int index = 0; index < bounds.length; index += 2) {
      if (!statistics.hasBounds() || bounds[index] == bounds[index + 1]) {
        share +=
            bounds[index] == bounds[index + 1]
                ? valueShare
                : domain.getRangeCount() == 1 ? DEFAULT_SELECTIVITY : 0.5;
        continue;
      }
      // The keys beyond the infinities are NaN, which makes the comparisons false.
      double low = isDouble ? SortKeys.toDouble(bounds[index]) : (double) bounds[index];
      double high = isDouble ? SortKeys.toDouble(bounds[index + 1]) : (double) bounds[index + 1];
      double overlap =
          (high < statistics.maximum() ? high : statistics.maximum())
              - (low > statistics.minimum() ? low : statistics.minimum());
      double rangeShare = overlap / (statistics.maximum() - statistics.minimum());
      share +=
          overlap < 0
              ? 0
              : valueShare + (Double.isNaN(rangeShare) ? DEFAULT_SELECTIVITY : rangeShare);
    }
    return Math.min(1, share);
  }

  private double estimateText(ColumnReference column, TextDomain domain) {
    double distinctCount = input.describeValues(column).distinctCount();
    if (distinctCount > Synopsis.MAX_SET_SIZE) {
      distinctCount =
          Math.max(Synopsis.MAX_SET_SIZE, Math.pow(distinctCount, TEXT_DISTINCT_EXPONENT));
    }
    if (isValueList(domain)) {
      return Math.min(
          1, (domain.getRangeCount() + (domain.includesNull() ? 1 : 0)) / distinctCount);
    }
    TextDomain complement = domain.complement();
    return isValueList(complement)
        ? Math.max(PATTERN_SELECTIVITY, 1 - complement.getRangeCount() / distinctCount)
        : PATTERN_SELECTIVITY;
  }

  private static boolean isValueList(TextDomain domain) {
    byte[][] bounds = domain.bounds();
    return bounds.length % 2 == 0
        && IntStream.range(0, bounds.length / 2)
            .allMatch(range ->
                Arrays.equals(TextDomain.getSuccessor(bounds[2 * range]), bounds[2 * range + 1]));
  }

  private double estimateResidual(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return DEFAULT_SELECTIVITY;
    }
    return switch (call.function()) {
      case "=" ->
          1
              / Math.max(
                  input.describeValues(call.arguments().getFirst()).distinctCount(),
                  input.describeValues(call.arguments().getLast()).distinctCount());
      case "not" ->
          Math.max(PATTERN_SELECTIVITY, 1 - estimateResidual(call.arguments().getFirst()));
      case "<>" -> 1 - PATTERN_SELECTIVITY;
      case "like", "ilike" -> PATTERN_SELECTIVITY;
      default -> DEFAULT_SELECTIVITY;
    };
  }
}
