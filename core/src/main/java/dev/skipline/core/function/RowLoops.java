package dev.skipline.core.function;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The loops that apply a scalar function to the rows without a NULL argument. */
interface RowLoops {
  LongVector mapLongs(LongUnaryOperator operator, Vector input, int rowCount);

  LongVector combineLongs(LongBinaryOperator operator, Vector[] arguments, int rowCount);

  DoubleVector mapDoubles(DoubleUnaryOperator operator, Vector input, int rowCount);

  LongVector testTexts(TextKernels.TextPredicate predicate, TextVector input, int rowCount);

  Vector mapRows(
      RowArguments.RowFunction function, DataType resultType, Vector[] arguments, int rowCount);

  void writeTexts(
      TextOutput.RowWriter writer,
      TextOutput output,
      boolean @Nullable [] nulls,
      int[] starts,
      int[] ends,
      int rowCount);
}
