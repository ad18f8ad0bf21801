package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Building blocks of kernels. Hot kernels have loops of their own, which the JIT can vectorize. */
public final class Kernels {
  /** The most text that a function may produce for one batch. */
  private static final int MAX_TEXT_LENGTH = 64 << 20;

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

  /** Returns the value of an argument that the function's definition declares constant. */
  static Object getConstant(Call call, int index) {
    return requireNonNull(((Constant) call.arguments().get(index)).value());
  }

  static String getConstantText(Call call, int index) {
    return (String) getConstant(call, index);
  }

  /** Returns the zone that the last argument names. */
  static ZoneId getZoneId(Call call) {
    return TimeZones.parseName(getConstantText(call, call.arguments().size() - 1));
  }

  static ZoneOffsets getZone(Call call) {
    return ZoneOffsets.of(getZoneId(call));
  }

  static DataType getArgumentType(Call call, int index) {
    return call.arguments().get(index).type();
  }

  /** Returns {@code length}, or throws if one batch may not have that much computed text. */
  public static int checkTextLength(long length) {
    if (length > MAX_TEXT_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "function result exceeds %d MiB of text for one batch of rows",
          MAX_TEXT_LENGTH >> 20);
    }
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
      case ObjectVector objects -> new ObjectVector(size, objects.values(), nulls);
    };
  }

  /** Returns a kernel that applies {@code operator} to the non-NULL rows of one argument. */
  static Kernel mapLongs(int argumentIndex, LongUnaryOperator operator) {
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[argumentIndex]);
      boolean[] nulls = arguments[argumentIndex].nulls();
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] = operator.applyAsLong(input[row]);
        }
      }
      return new LongVector(rowCount, output, nulls);
    };
  }

  static Kernel combineLongs(LongBinaryOperator operator) {
    return (arguments, rowCount) -> {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      boolean[] nulls = mergeNulls(arguments, rowCount);
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] = operator.applyAsLong(left[row], right[row]);
        }
      }
      return new LongVector(rowCount, output, nulls);
    };
  }

  static Kernel mapDoubles(DoubleUnaryOperator operator) {
    return (arguments, rowCount) -> {
      double[] input = getDoubles(arguments[0]);
      boolean[] nulls = arguments[0].nulls();
      double[] output = new double[rowCount];
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] = operator.applyAsDouble(input[row]);
        }
      }
      return new DoubleVector(rowCount, output, nulls);
    };
  }

  /** Returns a kernel that computes a boxed result for each row that has no NULL argument. */
  static Kernel mapRows(DataType resultType, RowArguments.RowFunction function) {
    return (arguments, rowCount) -> {
      boolean[] nulls = mergeNulls(arguments, rowCount);
      VectorBuilder output = new VectorBuilder(resultType, rowCount);
      long textLength = 0;
      for (int row = 0; row < rowCount; row++) {
        Object value =
            isPresent(nulls, row) ? function.apply(new RowArguments(arguments, row)) : null;
        if (value instanceof String text) {
          textLength = checkTextLength(textLength + text.length());
        }
        output.appendValue(value);
      }
      return output.build();
    };
  }
}
