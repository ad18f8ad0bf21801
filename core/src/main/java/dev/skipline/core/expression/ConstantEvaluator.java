package dev.skipline.core.expression;

import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.Kernels;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.function.IntFunction;

/** Repeats a constant. The filled arrays are kept and shared by all results. */
final class ConstantEvaluator implements ExpressionEvaluator {
  private volatile Vector longest;

  ConstantEvaluator(Constant constant) {
    VectorBuilder builder = new VectorBuilder(constant.type(), 1);
    builder.appendValue(constant.value());
    longest = builder.build();
  }

  @Override
  public Vector evaluate(IntFunction<Vector> columns, int rowCount) {
    Vector vector = longest;
    if (vector.size() < rowCount) {
      vector = vector.selectRows(new int[rowCount], rowCount);
      longest = vector;
    }
    return vector.size() == rowCount
        ? vector
        : Kernels.shareValues(vector, rowCount, vector.nulls());
  }
}
