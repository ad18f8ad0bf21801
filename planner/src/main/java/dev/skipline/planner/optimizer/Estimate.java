package dev.skipline.planner.optimizer;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.ColumnStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The expected output of an operator.
 *
 * @param columns gives the statistics of a column ID on demand, as they may have to be fetched
 */
record Estimate(double rowCount, IntFunction<ColumnStatistics> columns) {
  private static final double MAX_ROW_COUNT = 1e30;

  /** The distinct values that a function such as date_trunc or CASE is assumed to leave at most. */
  private static final double MAX_COMPUTED_VALUES = 10_000;

  private static final int TEXT_BYTES = 24;

  Estimate {
    rowCount = Math.clamp(rowCount, 1, MAX_ROW_COUNT);
  }

  static Estimate ofUnknown(double rowCount) {
    return new Estimate(rowCount, _ -> ColumnStatistics.ofUnknown(rowCount));
  }

  /** Returns the expected heap bytes of one row of {@code columns}. */
  static long estimateRowBytes(List<ColumnReference> columns) {
    return columns.stream()
        .mapToLong(column -> Vectors.hasSortKeys(column.type()) ? Long.BYTES : TEXT_BYTES)
        .sum();
  }

  Estimate withRowCount(double count) {
    return new Estimate(count, columns);
  }

  ColumnStatistics describeValues(Expression expression) {
    if (expression instanceof ColumnReference column) {
      return columns.apply(column.column()).limitDistinctCount(rowCount);
    }
    double distinctCount = countCombinations(List.copyOf(Expressions.collectColumns(expression)));
    if (expression.type().kind() == TypeKind.BOOLEAN) {
      distinctCount = Math.min(distinctCount, 2);
    } else if (expression instanceof Call call
        && !Set.of("cast", "+", "-", "||", "coalesce").contains(call.function())) {
      distinctCount = Math.min(distinctCount, MAX_COMPUTED_VALUES);
    }
    return new ColumnStatistics(distinctCount, Double.NaN, Double.NaN);
  }

  /** Returns the number of groups by {@code keys}. */
  double countCombinations(List<? extends Expression> keys) {
    double count = 1;
    for (int index = 0; index < keys.size() && count < rowCount; index++) {
      count *= describeValues(keys.get(index)).distinctCount();
    }
    return Math.min(count, rowCount);
  }

  /**
   * Returns the estimate of {@code count} rows whose leading {@code outputs} hold {@code
   * expressions}.
   */
  Estimate projectColumns(
      double count, List<Expression> expressions, List<ColumnReference> outputs) {
    Map<Integer, ColumnStatistics> described = new HashMap<>();
    return new Estimate(
        count,
        id ->
            described.computeIfAbsent(
                id,
                _ -> {
                  int index = Iterables.indexOf(outputs, output -> output.column() == id);
                  return index >= 0 && index < expressions.size()
                      ? describeValues(expressions.get(index))
                      : ColumnStatistics.ofUnknown(count);
                }));
  }
}
