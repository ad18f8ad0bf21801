package dev.skipline.core.expression;

import com.google.common.collect.MapMaker;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.Kernels;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a constant. The filled arrays are shared by all results until the next garbage
 * collection, so thousands of constants retain no memory in proportion to the batch.
 */
final class ConstantEvaluator implements ExpressionEvaluator {
  private static final int MAX_COPIED_LENGTH = 1024;

  /** By identity, so that a parameter that occurs many times is encoded once. */
  private static final Map<String, Vector> LONG_TEXTS =
      new MapMaker().weakKeys().weakValues().makeMap();

  private final Vector value;
  private volatile @Nullable WeakReference<Vector> longest;

  ConstantEvaluator(Constant constant) {
    value =
        constant.value() instanceof String text && text.length() > MAX_COPIED_LENGTH
            ? LONG_TEXTS.computeIfAbsent(text, _ -> buildVector(constant))
            : buildVector(constant);
  }

  private static Vector buildVector(Constant constant) {
    if (constant.value() != null && constant.type().getRepresentation() == Representation.OBJECT) {
      return ObjectVector.ofValue(constant.value());
    }
    VectorBuilder builder = new VectorBuilder(constant.type(), 1);
    if (constant.value() instanceof String text && text.length() <= MAX_COPIED_LENGTH) {
      // Kernels read whole words only where the array extends that far.
      builder.reserveText(text.length() + 2L * Long.BYTES);
    }
    builder.appendValue(constant.value());
    return builder.build();
  }

  @Override
  public Vector evaluate(IntFunction<Vector> columns, int rowCount) {
    WeakReference<Vector> reference = longest;
    Vector vector = rowCount <= 1 ? value : reference == null ? null : reference.get();
    if (vector == null || vector.size() < rowCount) {
      vector = value.selectRows(new int[rowCount], rowCount);
      longest = new WeakReference<>(vector);
    }
    return vector.size() == rowCount
        ? vector
        : Kernels.shareValues(vector, rowCount, vector.nulls());
  }
}
