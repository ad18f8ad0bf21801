package dev.skipline.core.expression;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.FunctionDefinition;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.function.Kernel;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles calls. Conditionals evaluate an operand only for the rows that reach it. */
final class CallCompiler {
  private CallCompiler() {}

  static ExpressionEvaluator compileCall(Call call) {
    FloorQuotient quotient = FloorQuotient.matchCall(call);
    if (quotient != null && call.type().kind() == TypeKind.DECIMAL) {
      ExpressionEvaluator dividend = ExpressionEvaluator.compile(quotient.dividend());
      return (columns, rowCount) ->
          quotient.divideVector(dividend.evaluate(columns, rowCount), rowCount);
    }
    ExpressionEvaluator branchFree = BranchFreeConditionals.compileCall(call);
    if (branchFree != null) {
      return branchFree;
    }
    return switch (call.function()) {
      case "and" -> compileLogical(compileAll(call.arguments()), 0);
      case "or" -> compileLogical(compileAll(call.arguments()), 1);
      case "case" -> compileCase(compileAll(call.arguments()), call.type());
      case "coalesce" -> compileCoalesce(compileAll(call.arguments()), call.type());
      default -> compileFunction(call);
    };
  }

  static ExpressionEvaluator[] compileAll(List<Expression> expressions) {
    ExpressionEvaluator[] evaluators = new ExpressionEvaluator[expressions.size()];
    Arrays.setAll(evaluators, i -> ExpressionEvaluator.compile(expressions.get(i)));
    return evaluators;
  }

  private static ExpressionEvaluator compileFunction(Call call) {
    FunctionDefinition definition = FunctionRegistry.getDefinition(call);
    for (int index : definition.constantIndexes()) {
      if (!(call.arguments().get(index) instanceof Constant constant)) {
        return compilePerValue(call, index);
      }
      if (constant.value() == null) {
        return new ConstantEvaluator(new Constant(null, call.type()));
      }
    }
    Kernel kernel = definition.kernelFactory().apply(call);
    // The kernel of IN holds its list of constants as a set.
    ExpressionEvaluator[] operands =
        compileAll(
            call.function().equals("in") ? call.arguments().subList(0, 1) : call.arguments());
    return (columns, rowCount) -> {
      Vector[] arguments = new Vector[operands.length];
      for (int i = 0; i < operands.length; i++) {
        arguments[i] = operands[i].evaluate(columns, rowCount);
      }
      return kernel.apply(arguments, rowCount);
    };
  }

  /** Groups the rows by the argument at {@code index}, and compiles the call for each group. */
  private static ExpressionEvaluator compilePerValue(Call call, int index) {
    Expression argument = call.arguments().get(index);
    ExpressionEvaluator argumentEvaluator = ExpressionEvaluator.compile(argument);
    return (columns, rowCount) -> {
      Vector values = argumentEvaluator.evaluate(columns, rowCount);
      Map<@Nullable Object, IntArrayList> groups = new HashMap<>();
      for (int row = 0; row < rowCount; row++) {
        groups.computeIfAbsent(values.getValue(row), _ -> new IntArrayList()).add(row);
      }
      BranchMerger merger = new BranchMerger(call.type(), rowCount);
      groups.forEach((value, rows) -> {
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(index, new Constant(value, argument.type()));
        RowSelection selection = new RowSelection(rows.elements(), rows.size(), rowCount);
        merger.setRows(
            selection,
            selection.evaluate(
                compileFunction(new Call(call.function(), arguments, call.type())), columns));
      });
      return merger.build();
    };
  }

  /** An operand whose value is {@code decisive} decides the result: 0 for AND, 1 for OR. */
  private static ExpressionEvaluator compileLogical(ExpressionEvaluator[] operands, long decisive) {
    return (columns, rowCount) -> {
      boolean[] sawNull = null;
      RowSelection undecided = RowSelection.ofAll(rowCount);
      for (int operand = 0; operand < operands.length && undecided.count() > 0; operand++) {
        Vector values = undecided.evaluate(operands[operand], columns);
        boolean[] nulls = values.nulls();
        if (nulls != null) {
          sawNull = sawNull == null ? new boolean[rowCount] : sawNull;
          for (int i = 0; i < undecided.count(); i++) {
            sawNull[undecided.rows()[i]] |= nulls[i];
          }
        }
        undecided = undecided.filterRows(findMatches(values, decisive), false);
      }
      long[] output = new long[rowCount];
      Arrays.fill(output, decisive);
      for (int i = 0; i < undecided.count(); i++) {
        output[undecided.rows()[i]] = decisive ^ 1;
      }
      for (int row = 0; sawNull != null && row < rowCount; row++) {
        sawNull[row] &= output[row] != decisive;
      }
      return new LongVector(rowCount, output, sawNull);
    };
  }

  private static ExpressionEvaluator compileCase(ExpressionEvaluator[] operands, DataType type) {
    return (columns, rowCount) -> {
      BranchMerger merger = new BranchMerger(type, rowCount);
      RowSelection undecided = RowSelection.ofAll(rowCount);
      for (int when = 0; when + 1 < operands.length && undecided.count() > 0; when += 2) {
        boolean[] matches = findMatches(undecided.evaluate(operands[when], columns), 1);
        RowSelection matched = undecided.filterRows(matches, true);
        if (matched.count() > 0) {
          merger.setRows(matched, matched.evaluate(operands[when + 1], columns));
          undecided = undecided.filterRows(matches, false);
        }
      }
      if (undecided.count() > 0) {
        merger.setRows(undecided, undecided.evaluate(operands[operands.length - 1], columns));
      }
      return merger.build();
    };
  }

  private static ExpressionEvaluator compileCoalesce(
      ExpressionEvaluator[] operands, DataType type) {
    return (columns, rowCount) -> {
      BranchMerger merger = new BranchMerger(type, rowCount);
      RowSelection undecided = RowSelection.ofAll(rowCount);
      for (int operand = 0; operand < operands.length && undecided.count() > 0; operand++) {
        Vector values = undecided.evaluate(operands[operand], columns);
        merger.setRows(undecided, values);
        boolean[] nulls = values.nulls();
        if (nulls == null) {
          break;
        }
        undecided = undecided.filterRows(nulls, true);
      }
      return merger.build();
    };
  }

  /** Flags the rows of {@code booleans} that are not NULL and equal {@code expected}. */
  private static boolean[] findMatches(Vector booleans, long expected) {
    long[] values = ((LongVector) booleans).values();
    boolean[] nulls = booleans.nulls();
    boolean[] matches = new boolean[booleans.size()];
    for (int row = 0; row < matches.length; row++) {
      matches[row] = values[row] == expected;
    }
    for (int row = 0; nulls != null && row < matches.length; row++) {
      matches[row] &= !nulls[row];
    }
    return matches;
  }
}
