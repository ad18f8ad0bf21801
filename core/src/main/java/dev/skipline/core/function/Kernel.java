package dev.skipline.core.function;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * The vectorized implementation of one call. It is thread-safe and never modifies its arguments.
 */
@FunctionalInterface
public interface Kernel {
  /** Returns the results, which may share arrays with {@code arguments}. */
  Vector apply(Vector[] arguments, int rowCount);

  /** Returns a vector over the arrays of {@code source}, with another size and other NULL flags. */
  static Vector shareValues(Vector source, int size, boolean @Nullable [] nulls) {
    return switch (source) {
      case LongVector longs -> new LongVector(size, longs.values(), nulls);
      case DoubleVector doubles -> new DoubleVector(size, doubles.values(), nulls);
      case TextVector text -> new TextVector(size, text.bytes(), text.starts(), text.ends(), nulls);
      case ObjectVector objects -> new ObjectVector(size, objects.values(), nulls);
    };
  }
}
