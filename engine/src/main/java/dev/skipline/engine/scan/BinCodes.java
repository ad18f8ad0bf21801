package dev.skipline.engine.scan;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.BitmapKernels;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bins of a numeric column that has too many values to evaluate each. A bin is a monotonic
 * function with whole results, so the bounds of a chunk bound it, and its code is the distance from
 * the least bin so far. This object follows its reader from chunk to chunk.
 */
final class BinCodes implements CodedValues {
  private static final int MAX_BIN_COUNT = 4096;

  /** Bounds are rounded to multiples of this, so that they seldom change. */
  private static final int BIN_ALIGNMENT = 4;

  /** Up to this magnitude, every whole number is a float. */
  private static final long MAX_BIN = 1 << 23;

  private static final int NULL_CODE = 0;

  private final ColumnReader column;
  private final ExpressionEvaluator evaluator;
  private final boolean isDouble;
  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final ScanWorkerMemory.Charge charge;

  /** The bins, as by {@link #toBin}, that have the codes from 1 on. */
  private long first = Long.MAX_VALUE;

  private long last = Long.MIN_VALUE;
  private @Nullable Mapped mapping;

  BinCodes(Expression expression, ColumnReader column, ChunkReader reader) {
    this.column = column;
    evaluator = reader.getContext().getEvaluator(expression);
    isDouble = expression.type().kind().isFloatingPoint();
    charge = reader.getMemory().createCharge();
  }

  /** Whether {@code expression} is a bin of one column. */
  static boolean isBin(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case "floor", "ceil", "round", "trunc", "width_bucket" -> true;
          case "/" -> call.type().kind().isInteger();
          case "cast" ->
              call.type().kind().isInteger()
                  && call.arguments().getFirst().type().kind().isFloatingPoint();
          default -> false;
        }
        && isMonotonic(call);
  }

  /** Rounded arithmetic with a constant keeps or reverses the order, and maps only NULL to NULL. */
  private static boolean isMonotonic(Expression expression) {
    DataType type = expression.type();
    if (!type.kind().isInteger() && !type.kind().isFloatingPoint()) {
      return false;
    }
    if (!(expression instanceof Call(String function, List<Expression> arguments, _))) {
      return expression instanceof Expression.ColumnReference;
    }
    return switch (function) {
      case "floor", "ceil", "round", "trunc", "sqrt" ->
          arguments.size() == 1 && isMonotonic(arguments.getFirst());
      case "cast", "width_bucket", "/" -> isMonotonicIn(arguments, 0);
      case "+", "-", "*" ->
          isMonotonicIn(arguments, 0) || isMonotonicIn(arguments, arguments.size() - 1);
      default -> false;
    };
  }

  private static boolean isMonotonicIn(List<Expression> arguments, int variableIndex) {
    for (int index = 0; index < arguments.size(); index++) {
      if (index != variableIndex
          && !(arguments.get(index) instanceof Constant(Number number, _)
              && Double.isFinite(number.doubleValue()))) {
        return false;
      }
    }
    return isMonotonic(arguments.get(variableIndex));
  }

  /** Returns the values of the current chunk, or null if its bins are too many or not finite. */
  @Nullable CodedValues prepareChunk() {
    Vector extremes = column.accessPages(0).getChunkSynopsis().getExtremes(0);
    if (extremes == null || extremes.isNull(0)) {
      return mapping;
    }
    Vector bins;
    try {
      bins = evaluator.evaluate(_ -> extremes, 2);
    } catch (SqlException _) {
      Cancellation.checkCurrent();
      // The failing value may belong to no selected row.
      return null;
    }
    long min = Math.min(toBin(bins, 0), toBin(bins, 1));
    long max = Math.max(toBin(bins, 0), toBin(bins, 1));
    // Arithmetic can turn values between two that give 0.0 into -0.0, and the reverse.
    long newFirst = Math.min(first, (isDouble && min == 0 ? -1 : min) & -BIN_ALIGNMENT);
    long newLast = Math.max(last, (isDouble && max == -1 ? 0 : max) | (BIN_ALIGNMENT - 1));
    if (min < -MAX_BIN || max > MAX_BIN || newLast - newFirst >= MAX_BIN_COUNT) {
      return null;
    }
    if (newFirst != first || newLast != last) {
      first = newFirst;
      last = newLast;
      mapping = new Mapped(this, readDictionary(), getDictionaryKey());
    }
    return mapping;
  }

  private static long toBin(Vector bins, int row) {
    return bins instanceof DoubleVector doubles
        ? toBin(doubles.values()[row])
        : ((LongVector) bins).values()[row];
  }

  /** Numbers the whole doubles in their order: -0.0 is -1, and -1.0 is -2. */
  private static long toBin(double value) {
    return Math.abs(value) <= MAX_BIN
        ? (long) value + (Double.doubleToRawLongBits(value) >> 63)
        : Long.MAX_VALUE;
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    Vector values = column.readTransient(block);
    boolean[] nulls = values.nulls();
    scratchArrays.callReusing(() -> {
      if (nulls == null) {
        computeCodes(values, codes);
        return codes;
      }
      int[] rows = ScratchArrays.takeUninitializedInts(values.size());
      int count = BitmapKernels.listValueRows(nulls, values.size(), rows);
      int[] valueCodes = ScratchArrays.takeUninitializedInts(count);
      computeCodes(ScratchArrays.selectRows(values, rows, count), valueCodes);
      Arrays.fill(codes, 0, values.size(), NULL_CODE);
      for (int i = 0; i < count; i++) {
        codes[rows[i]] = valueCodes[i];
      }
      return codes;
    });
    charge.declareBytes(scratchArrays.getRetainedBytes());
  }

  private void computeCodes(Vector values, int[] codes) {
    int count = values.size();
    Vector bins = count == 0 ? values : evaluator.evaluate(_ -> values, count);
    long signs = 0;
    for (int row = 0; row < count; row++) {
      long bin = toBin(bins, row);
      signs |= (bin - first) | (last - bin);
      codes[row] = (int) (bin - first) + 1;
    }
    checkState(signs >= 0, "a bin is outside the range %s to %s of its chunk", first, last);
  }

  @Override
  public Object getDictionaryKey() {
    return List.of(BinCodes.class, first, last);
  }

  @Override
  public int getCodeCount() {
    return (int) (last - first) + 2;
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    boolean[] nulls = new boolean[count];
    long[] bins = new long[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = codes[index] == NULL_CODE;
      bins[index] = nulls[index] ? 0 : first + codes[index] - 1;
    }
    if (!isDouble) {
      return new LongVector(count, bins, nulls);
    }
    double[] values = new double[count];
    Arrays.setAll(values, index -> bins[index] < 0 ? -(double) ~bins[index] : (double) bins[index]);
    return new DoubleVector(count, values, nulls);
  }
}
