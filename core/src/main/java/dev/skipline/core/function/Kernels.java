package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Building blocks of kernels. Hot kernels have loops of their own, which the JIT can vectorize. */
public final class Kernels {
  private Kernels() {}

  static long[] getLongs(Vector vector) {
    return ((LongVector) vector).values();
  }

  static double[] getDoubles(Vector vector) {
    return ((DoubleVector) vector).values();
  }

  static boolean isPresent(boolean @Nullable [] nulls, int row) {
    return nulls == null || !nulls[row];
  }

  /** Whether the first {@code rowCount} rows, at least one, all have the same range of bytes. */
  static boolean isConstant(TextVector text, int rowCount) {
    return Arrays.equals(text.starts(), 0, rowCount - 1, text.starts(), 1, rowCount)
        && Arrays.equals(text.ends(), 0, rowCount - 1, text.ends(), 1, rowCount);
  }

  /** Returns the value of an argument that the function's definition declares constant. */
  static Object getConstant(Call call, int index) {
    return requireNonNull(((Constant) call.arguments().get(index)).value());
  }

  static String getConstantText(Call call, int index) {
    return (String) getConstant(call, index);
  }

  /** Returns the zone that the last argument names. */
  static ZoneOffsets getZone(Call call) {
    return TimeZones.parseName(getConstantText(call, call.arguments().size() - 1));
  }

  static DataType getArgumentType(Call call, int index) {
    return call.arguments().get(index).type();
  }

  /** Returns {@code length}, once {@link BatchLimits} has accepted that much computed text. */
  public static int checkTextLength(long length) {
    BatchLimits.reserveBuffer(length);
    return (int) length;
  }

  /** Returns the flags of the rows in which any argument is NULL. */
  public static boolean @Nullable [] mergeNulls(Vector[] arguments, int rowCount) {
    boolean[] merged = null;
    for (Vector argument : arguments) {
      boolean[] nulls = argument.nulls();
      if (merged == null) {
        merged = nulls;
      } else if (nulls != null) {
        merged = Arrays.copyOf(merged, rowCount);
        for (int row = 0; row < rowCount; row++) {
          merged[row] |= nulls[row];
        }
      }
    }
    return merged;
  }

  /** Returns a vector over the arrays of {@code source}, with another size and other NULL flags. */
  public static Vector shareValues(Vector source, int size, boolean @Nullable [] nulls) {
    return switch (source) {
      case LongVector longs -> new LongVector(size, longs.values(), nulls);
      case DoubleVector doubles -> new DoubleVector(size, doubles.values(), nulls);
      case TextVector text -> new TextVector(size, text.bytes(), text.starts(), text.ends(), nulls);
      case ObjectVector objects -> objects.shareValues(size, nulls);
    };
  }

  /** Returns a kernel that applies {@code operator} to the non-NULL rows of one argument. */
  static Kernel mapLongs(int argumentIndex, LongUnaryOperator operator) {
    return (arguments, rowCount) ->
        LoopCopies.selectLoops(operator, rowCount)
            .mapLongs(operator, arguments[argumentIndex], rowCount);
  }

  static Kernel combineLongs(LongBinaryOperator operator) {
    return (arguments, rowCount) ->
        LoopCopies.selectLoops(operator, rowCount).combineLongs(operator, arguments, rowCount);
  }

  static Kernel mapDoubles(DoubleUnaryOperator operator) {
    return (arguments, rowCount) ->
        LoopCopies.selectLoops(operator, rowCount).mapDoubles(operator, arguments[0], rowCount);
  }

  /** A kernel that returns null for the arguments that it cannot handle. */
  interface PartialKernel {
    @Nullable Vector apply(Vector[] arguments, int rowCount);
  }

  /** Like {@link #mapRows(DataType, RowArguments.RowFunction)}, after trying {@code unboxed}. */
  static Kernel mapRows(
      DataType resultType, PartialKernel unboxed, RowArguments.RowFunction function) {
    Kernel boxed = mapRows(resultType, function);
    return (arguments, rowCount) -> {
      Vector result = unboxed.apply(arguments, rowCount);
      return result != null ? result : boxed.apply(arguments, rowCount);
    };
  }

  /** Returns a kernel that computes a boxed result for each row that has no NULL argument. */
  static Kernel mapRows(DataType resultType, RowArguments.RowFunction function) {
    return (arguments, rowCount) ->
        LoopCopies.selectLoops(function, rowCount)
            .mapRows(function, resultType, arguments, rowCount);
  }
}
