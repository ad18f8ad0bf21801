package dev.skipline.core.function;

import dev.skipline.core.vector.Vector;

/**
 * The vectorized implementation of one call. It is thread-safe and never modifies its arguments.
 */
@FunctionalInterface
public interface Kernel {
  /** Returns the results, which may share arrays with {@code arguments}. */
  Vector apply(Vector[] arguments, int rowCount);
}
