package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getDoubles;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.vector.ScratchArrays.takeDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The class that {@link LoopCopies} copies. It must have no lambda and no nested class. */
final class RowLoopTemplate implements RowLoops {
  @Override
  public LongVector mapLongs(LongUnaryOperator operator, Vector input, int rowCount) {
    long[] values = getLongs(input);
    boolean[] nulls = input.nulls();
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        output[row] = operator.applyAsLong(values[row]);
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  @Override
  public LongVector combineLongs(LongBinaryOperator operator, Vector[] arguments, int rowCount) {
    long[] left = getLongs(arguments[0]);
    long[] right = getLongs(arguments[1]);
    boolean[] nulls = mergeNulls(arguments, rowCount);
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        output[row] = operator.applyAsLong(left[row], right[row]);
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  @Override
  public DoubleVector mapDoubles(DoubleUnaryOperator operator, Vector input, int rowCount) {
    double[] values = getDoubles(input);
    boolean[] nulls = input.nulls();
    double[] output = takeDoubles(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        output[row] = operator.applyAsDouble(values[row]);
      }
    }
    return new DoubleVector(rowCount, output, nulls);
  }

  @Override
  public LongVector testTexts(TextKernels.TextPredicate predicate, TextVector input, int rowCount) {
    byte[] bytes = input.bytes();
    int[] starts = input.starts();
    int[] ends = input.ends();
    boolean[] nulls = input.nulls();
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        output[row] = predicate.test(bytes, starts[row], ends[row]) ? 1 : 0;
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  @Override
  public Vector mapRows(
      RowArguments.RowFunction function, DataType resultType, Vector[] arguments, int rowCount) {
    boolean[] nulls = mergeNulls(arguments, rowCount);
    boolean hasLargeValues = false;
    for (Vector argument : arguments) {
      hasLargeValues |= argument instanceof TextVector || argument instanceof ObjectVector;
    }
    VectorBuilder output = new VectorBuilder(resultType, rowCount);
    long textLength = 0;
    for (int row = 0; row < rowCount; row++) {
      Cancellation.checkCurrent(hasLargeValues ? 0 : row);
      Object value =
          nulls == null || !nulls[row] ? function.apply(new RowArguments(arguments, row)) : null;
      if (value instanceof Long number) {
        output.appendLong(number);
      } else if (value instanceof Double number) {
        output.appendDouble(number);
      } else {
        if (value instanceof String text) {
          textLength = Kernels.checkTextLength(textLength + text.length());
        } else if (resultType.elementType() != null && value instanceof List<?>) {
          textLength = Kernels.checkTextLength(textLength + ObjectVector.estimateValueBytes(value));
        }
        output.appendValue(value);
      }
    }
    return output.build();
  }

  @Override
  public void writeTexts(
      TextOutput.RowWriter writer,
      TextOutput output,
      boolean @Nullable [] nulls,
      int[] starts,
      int[] ends,
      int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        Cancellation.checkCurrent(row);
        starts[row] = output.getLength();
        writer.writeRow(row, output);
        ends[row] = output.getLength();
      }
    }
  }
}
