package dev.skipline.core.expression;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.vector.Vector;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An expression compiled to a tree of vectorized kernels. Thread-safe. */
@FunctionalInterface
public interface ExpressionEvaluator {
  /**
   * Returns the value in each row. The result may be, or share arrays with, an input vector.
   *
   * @param columns returns the {@code rowCount} values of a {@link ColumnReference#column}
   */
  Vector evaluate(IntFunction<Vector> columns, int rowCount);

  /** Compiles {@code expression} and evaluates it once. */
  static Vector evaluate(Expression expression, IntFunction<Vector> columns, int rowCount) {
    return compile(expression).evaluate(columns, rowCount);
  }

  /** Returns the boxed value of an expression that reads no column. */
  static @Nullable Object evaluateConstant(Expression expression) {
    IntFunction<Vector> noColumns =
        column -> {
          throw new IllegalArgumentException("constant expression reads column " + column);
        };
    return expression instanceof Constant constant
        ? constant.value()
        : evaluate(expression, noColumns, 1).getValue(0);
  }

  static ExpressionEvaluator compile(Expression expression) {
    ExpressionEvaluator root = CallCompiler.compileNode(expression);
    return expression instanceof Call ? new SlicingEvaluator(root, expression.type()) : root;
  }

  /**
   * Returns null unless {@code call} is a conditional. Each of {@code operands}, which stand for
   * its arguments, is evaluated only for the rows that reach it.
   */
  static @Nullable ExpressionEvaluator compileConditional(
      Call call, List<ExpressionEvaluator> operands) {
    return CallCompiler.compileConditional(
        call, () -> operands.toArray(ExpressionEvaluator[]::new));
  }
}
