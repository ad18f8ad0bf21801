package dev.skipline.planner.execution;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates conditionals row by row, so that an operand not needed calls no broker function. */
final class ConditionalEvaluator {
  private static final Long TRUE = 1L;
  private static final Long FALSE = 0L;

  private ConditionalEvaluator() {}

  static boolean isConditional(Call call) {
    return Set.of("case", "coalesce", "and", "or").contains(call.function());
  }

  static Vector evaluateCall(Call call, List<Function<Batch, Vector>> arguments, Batch input) {
    VectorBuilder results = new VectorBuilder(call.type(), input.rowCount());
    for (int row = 0; row < input.rowCount(); row++) {
      Batch singleRow = input.selectRows(new int[] {row}, 1);
      Operands operands = index -> arguments.get(index).apply(singleRow).getValue(0);
      results.appendValue(
          switch (call.function()) {
            case "case" -> evaluateCase(operands, arguments.size());
            case "coalesce" -> evaluateCoalesce(operands, arguments.size());
            case "and" -> evaluateLogical(operands, arguments.size(), TRUE);
            default -> evaluateLogical(operands, arguments.size(), FALSE);
          });
    }
    return results.build();
  }

  private interface Operands {
    @Nullable Object evaluateOperand(int index);
  }

  private static @Nullable Object evaluateCase(Operands operands, int count) {
    for (int index = 0; index < count - 1; index += 2) {
      if (TRUE.equals(operands.evaluateOperand(index))) {
        return operands.evaluateOperand(index + 1);
      }
    }
    return operands.evaluateOperand(count - 1);
  }

  private static @Nullable Object evaluateCoalesce(Operands operands, int count) {
    Object value = null;
    for (int index = 0; index < count && value == null; index++) {
      value = operands.evaluateOperand(index);
    }
    return value;
  }

  private static @Nullable Object evaluateLogical(Operands operands, int count, Long identity) {
    Object result = identity;
    for (int index = 0; index < count; index++) {
      Object value = operands.evaluateOperand(index);
      if (value == null) {
        result = null;
      } else if (!value.equals(identity)) {
        return value;
      }
    }
    return result;
  }
}
