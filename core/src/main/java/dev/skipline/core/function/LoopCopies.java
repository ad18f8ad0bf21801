package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;

/**
 * Gives each class of scalar function its own copy of the bytecode of {@link RowLoopTemplate}, into
 * which the JIT compiler inlines it. One loop for all functions would make a virtual call per row.
 * There are at most as many copies as lambdas in this package. See journal/generated-code.md.
 */
final class LoopCopies {
  /** Fewer rows, as in constant folding, do not justify defining a class. */
  private static final int MIN_SPECIALIZED_ROWS = 512;

  private static final RowLoops SHARED = new RowLoopTemplate();
  private static final byte[] TEMPLATE = readTemplate();
  private static final ClassValue<RowLoops> COPIES =
      new ClassValue<>() {
        @Override
        protected RowLoops computeValue(Class<?> type) {
          return defineCopy();
        }
      };

  private LoopCopies() {}

  /** Returns the loops with which to apply {@code function} to {@code rowCount} rows. */
  static RowLoops selectLoops(Object function, int rowCount) {
    return rowCount < MIN_SPECIALIZED_ROWS ? SHARED : COPIES.get(function.getClass());
  }

  private static byte[] readTemplate() {
    try (InputStream bytecode =
        requireNonNull(RowLoopTemplate.class.getResourceAsStream("RowLoopTemplate.class"))) {
      return bytecode.readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static RowLoops defineCopy() {
    try {
      return (RowLoops)
          MethodHandles.lookup()
              .defineHiddenClass(TEMPLATE, true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("cannot copy class RowLoopTemplate", failure);
    }
  }
}
