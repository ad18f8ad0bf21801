package dev.skipline.core.expression;

import static dev.skipline.core.vector.ScratchArrays.takeUninitializedDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedInts;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FlagKernels;
import dev.skipline.core.function.Kernels;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conditionals whose operands are cheap and cannot fail. Evaluating every operand on every row and
 * blending the results with bit masks is several times faster than selecting rows.
 */
final class BranchFreeConditionals {
  private BranchFreeConditionals() {}

  /** Returns null unless {@code call} is such a conditional. */
  static @Nullable ExpressionEvaluator compileCall(Call call) {
    List<Expression> arguments = call.arguments();
    if (call.function().equals("coalesce")
        && isPrimitive(call)
        && arguments.stream().skip(1).allMatch(BranchFreeConditionals::isCheap)) {
      return compileCoalesce(CallCompiler.compileAll(arguments));
    }
    boolean isCase = call.function().equals("case");
    if (!(isCase || call.function().equals("and") || call.function().equals("or"))
        || arguments.isEmpty()
        || !arguments.stream().skip(1).allMatch(BranchFreeConditionals::isCheap)) {
      return null;
    }
    if (!isCase) {
      return compileLogical(
          CallCompiler.compileAll(arguments), call.function().equals("or") ? 1 : 0);
    }
    return isPrimitive(call)
        ? compileCase(CallCompiler.compileAll(arguments))
        : compileLookup(call);
  }

  private static boolean isPrimitive(Expression expression) {
    return expression.type().getRepresentation() == Representation.LONG
        || expression.type().kind().isFloatingPoint();
  }

  private static boolean isCheap(Expression expression) {
    if (!(expression instanceof Call call)) {
      return true;
    }
    boolean isTotal =
        switch (call.function()) {
          case "=",
              "<>",
              "<",
              "<=",
              ">",
              ">=",
              "in",
              "in_set",
              "and",
              "or",
              "not",
              "is_null",
              "is_true",
              "is_false" ->
              true;
          case "cast" ->
              TypeRules.isBinaryCompatible(call.arguments().getFirst().type(), call.type());
          default -> false;
        };
    for (Expression argument : call.arguments()) {
      isTotal = isTotal && isPrimitive(argument) && isCheap(argument);
    }
    return isTotal;
  }

  private static ExpressionEvaluator compileLogical(ExpressionEvaluator[] operands, long decisive) {
    return (columns, rowCount) -> {
      Vector result = operands[0].evaluate(columns, rowCount);
      for (int i = 1; i < operands.length; i++) {
        result =
            combineBooleans(
                (LongVector) result,
                (LongVector) operands[i].evaluate(columns, rowCount),
                decisive,
                rowCount);
      }
      return result;
    };
  }

  /** The majority of {@code left}, {@code right} and {@code decisive} is their AND or their OR. */
  private static Vector combineBooleans(
      LongVector left, LongVector right, long decisive, int rowCount) {
    long[] leftValues = replaceNulls(left, decisive ^ 1, rowCount);
    long[] rightValues = replaceNulls(right, decisive ^ 1, rowCount);
    long[] output = takeUninitializedLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] =
          (leftValues[row] & rightValues[row]) | (decisive & (leftValues[row] | rightValues[row]));
    }
    boolean[] operandNulls = Kernels.mergeNulls(new Vector[] {left, right}, rowCount);
    if (operandNulls == null) {
      return new LongVector(rowCount, output, null);
    }
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = output[row] != decisive;
      nulls[row] &= operandNulls[row];
    }
    return new LongVector(rowCount, output, nulls);
  }

  private static long[] replaceNulls(LongVector booleans, long replacement, int rowCount) {
    long[] values = booleans.values();
    boolean[] nulls = booleans.nulls();
    if (nulls == null) {
      return values;
    }
    long[] output = FlagKernels.convertToLongs(nulls, rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = blendBits(output[row], replacement, values[row]);
    }
    return output;
  }

  private static ExpressionEvaluator compileCoalesce(ExpressionEvaluator[] operands) {
    return (columns, rowCount) -> {
      Vector result = operands[0].evaluate(columns, rowCount);
      for (int index = 1; index < operands.length && result.nulls() != null; index++) {
        long[] conditions = FlagKernels.convertToLongs(result.nulls(), rowCount);
        result =
            blendVectors(
                conditions,
                operands[index].evaluate(columns, rowCount),
                Kernels.shareValues(result, rowCount, null),
                rowCount);
      }
      return result;
    };
  }

  private static ExpressionEvaluator compileCase(ExpressionEvaluator[] operands) {
    return (columns, rowCount) -> {
      Vector result = operands[operands.length - 1].evaluate(columns, rowCount);
      for (int when = operands.length - 3; when >= 0; when -= 2) {
        long[] conditions =
            replaceNulls((LongVector) operands[when].evaluate(columns, rowCount), 0, rowCount);
        result =
            blendVectors(
                conditions, operands[when + 1].evaluate(columns, rowCount), result, rowCount);
      }
      return result;
    };
  }

  /** Compiles a CASE whose results are all constants as a CASE of their indexes; otherwise null. */
  private static @Nullable ExpressionEvaluator compileLookup(Call call) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    VectorBuilder builder = new VectorBuilder(call.type(), arguments.size());
    for (int i = 0; i < arguments.size(); i += 2) {
      int resultIndex = Math.min(i + 1, arguments.size() - 1);
      if (!(arguments.get(resultIndex) instanceof Constant constant)) {
        return null;
      }
      arguments.set(resultIndex, new Constant((long) builder.size(), DataType.INTEGER));
      builder.appendValue(constant.value());
    }
    Vector results = builder.build();
    ExpressionEvaluator indexEvaluator = compileCase(CallCompiler.compileAll(arguments));
    return (columns, rowCount) -> {
      long[] indexes = ((LongVector) indexEvaluator.evaluate(columns, rowCount)).values();
      int[] rows = takeUninitializedInts(rowCount);
      for (int row = 0; row < rowCount; row++) {
        rows[row] = (int) indexes[row];
      }
      return ScratchArrays.selectRows(results, rows, rowCount);
    };
  }

  private static Vector blendVectors(
      long[] conditions, Vector ifTrue, Vector ifFalse, int rowCount) {
    boolean[] nulls = blendNulls(conditions, ifTrue.nulls(), ifFalse.nulls(), rowCount);
    if (ifTrue instanceof LongVector longs) {
      long[] trueValues = longs.values();
      long[] falseValues = ((LongVector) ifFalse).values();
      long[] output = takeUninitializedLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = blendBits(conditions[row], trueValues[row], falseValues[row]);
      }
      return new LongVector(rowCount, output, nulls);
    }
    double[] trueValues = ((DoubleVector) ifTrue).values();
    double[] falseValues = ((DoubleVector) ifFalse).values();
    double[] output = takeUninitializedDoubles(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] =
          Double.longBitsToDouble(
              blendBits(
                  conditions[row],
                  Double.doubleToRawLongBits(trueValues[row]),
                  Double.doubleToRawLongBits(falseValues[row])));
    }
    return new DoubleVector(rowCount, output, nulls);
  }

  private static boolean @Nullable [] blendNulls(
      long[] conditions, boolean @Nullable [] ifTrue, boolean @Nullable [] ifFalse, int rowCount) {
    if (ifTrue == null && ifFalse == null) {
      return null;
    }
    boolean[] output = new boolean[rowCount];
    boolean[][] sources = {ifFalse == null ? output : ifFalse, ifTrue == null ? output : ifTrue};
    for (int row = 0; row < rowCount; row++) {
      output[row] = sources[(int) conditions[row]][row];
    }
    return output;
  }

  private static long blendBits(long condition, long ifTrue, long ifFalse) {
    return ifFalse ^ ((ifFalse ^ ifTrue) & -condition);
  }
}
