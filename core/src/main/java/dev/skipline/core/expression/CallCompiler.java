package dev.skipline.core.expression;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.FunctionDefinition;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.function.Kernel;
import dev.skipline.core.function.SearchPosition;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles calls. Conditionals evaluate an operand only for the rows that reach it. */
final class CallCompiler {
  /** Later operands of COALESCE keep only their non-NULL rows, which bounds their total size. */
  private static final int MAX_UNCOMPACTED_OPERANDS = 4;

  private static final int MAX_REMEMBERED_RANGES = 512;

  /** Their kernels hold the constants after the first argument as an index. */
  private static final Set<String> INDEXING_FUNCTIONS =
      Set.of("in", KeySet.FUNCTION, KeyLookup.FUNCTION, SearchPosition.FUNCTION);

  private CallCompiler() {}

  static ExpressionEvaluator compileNode(Expression expression) {
    Cancellation.checkCurrent();
    return switch (expression) {
      case ColumnReference(int column, _) -> (columns, _) -> columns.apply(column);
      case Constant constant -> new ConstantEvaluator(constant);
      case Parameter parameter ->
          throw SqlException.of(
              SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", parameter.number());
      case Call call -> compileCall(call);
    };
  }

  private static ExpressionEvaluator compileCall(Call call) {
    FloorQuotient quotient = FloorQuotient.matchCall(call);
    if (quotient != null && call.type().kind() == TypeKind.DECIMAL) {
      ExpressionEvaluator dividend = compileNode(quotient.dividend());
      return (columns, rowCount) ->
          quotient.divideVector(dividend.evaluate(columns, rowCount), rowCount);
    }
    ExpressionEvaluator branchFree = BranchFreeConditionals.compileCall(call);
    if (branchFree != null) {
      return branchFree;
    }
    ExpressionEvaluator conditional = compileConditional(call, () -> compileAll(call.arguments()));
    return conditional != null ? conditional : compileFunction(call);
  }

  static @Nullable ExpressionEvaluator compileConditional(
      Call call, Supplier<ExpressionEvaluator[]> operands) {
    return switch (call.function()) {
      case "and" -> compileLogical(operands.get(), 0);
      case "or" -> compileLogical(operands.get(), 1);
      case "case" -> compileCase(operands.get(), call.type());
      case "coalesce" -> compileCoalesce(operands.get(), call.type());
      default -> null;
    };
  }

  static ExpressionEvaluator[] compileAll(List<Expression> expressions) {
    ExpressionEvaluator[] evaluators = new ExpressionEvaluator[expressions.size()];
    Arrays.setAll(evaluators, i -> compileNode(expressions.get(i)));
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

    ExpressionEvaluator[] operands =
        compileAll(
            INDEXING_FUNCTIONS.contains(call.function())
                ? call.arguments().subList(0, 1)
                : call.arguments());
    // Each row may scan a constant, so a long one also limits the rows between cancellation checks.
    long constantTextBytes = sumLongConstants(call.arguments().subList(0, operands.length));
    return (columns, rowCount) -> {
      TaskMemory memory = TaskMemory.getCurrent();
      long mark = memory.getUsedBytes();
      long argumentBytes = 0;
      Vector[] arguments = new Vector[operands.length];
      for (int i = 0; i < operands.length; i++) {
        arguments[i] = operands[i].evaluate(columns, rowCount);
        argumentBytes +=
            call.arguments().get(i) instanceof Call
                ? arguments[i].estimateOwnBytes()
                : (long) Long.BYTES * rowCount;
        BatchLimits.checkBytes(argumentBytes + constantTextBytes * rowCount);
        memory.setUsedBytes(mark + argumentBytes);
      }
      Cancellation.checkCurrent();
      Vector result = kernel.apply(arguments, rowCount);
      memory.setUsedBytes(mark);
      return result;
    };
  }

  private static long sumLongConstants(List<Expression> arguments) {
    long length = 0;
    for (Expression argument : arguments) {
      if (argument instanceof Constant(String text, _) && text.length() > 1024) {
        length += text.length();
      }
    }
    return length;
  }

  /** Groups the rows by the argument at {@code index}, and compiles the call for each group. */
  private static ExpressionEvaluator compilePerValue(Call call, int index) {
    Expression argument = call.arguments().get(index);
    ExpressionEvaluator argumentEvaluator = compileNode(argument);
    return (columns, rowCount) -> {
      Vector values = argumentEvaluator.evaluate(columns, rowCount);
      Map<@Nullable Object, IntArrayList> groups = groupRows(values, rowCount);
      BranchMerger merger = new BranchMerger(call.type(), rowCount);
      groups.forEach((value, rows) -> {
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(index, new Constant(value, argument.type()));
        BatchRows selection = new BatchRows(rows.elements(), rows.size(), rowCount);
        merger.setRows(
            selection,
            selection.evaluate(
                compileFunction(new Call(call.function(), arguments, call.type())), columns));
      });
      return merger.build();
    };
  }

  private static Map<@Nullable Object, IntArrayList> groupRows(Vector values, int rowCount) {
    Map<@Nullable Object, IntArrayList> groups = new HashMap<>();
    // Rows from one dictionary entry share a byte range, which is found without decoding it.
    Long2ObjectMap<IntArrayList> groupsByRange = new Long2ObjectOpenHashMap<>();
    for (int row = 0; row < rowCount; row++) {
      long range =
          values instanceof TextVector text && !text.isNull(row)
              ? (long) text.starts()[row] << Integer.SIZE | text.ends()[row]
              : -1;
      IntArrayList rows = groupsByRange.get(range);
      if (rows == null) {
        rows = groups.computeIfAbsent(values.getValue(row), _ -> new IntArrayList());
        if (range >= 0 && groupsByRange.size() < MAX_REMEMBERED_RANGES) {
          groupsByRange.put(range, rows);
        }
      }
      rows.add(row);
    }
    return groups;
  }

  /** An operand whose value is {@code decisive} decides the result: 0 for AND, 1 for OR. */
  private static ExpressionEvaluator compileLogical(ExpressionEvaluator[] operands, long decisive) {
    return (columns, rowCount) -> {
      boolean[] sawNull = null;
      BatchRows undecided = BatchRows.ofAll(rowCount);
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
      BatchRows undecided = BatchRows.ofAll(rowCount);
      for (int when = 0; when + 1 < operands.length && undecided.count() > 0; when += 2) {
        boolean[] matches = findMatches(undecided.evaluate(operands[when], columns), 1);
        BatchRows matched = undecided.filterRows(matches, true);
        if (matched.count() > 0) {
          merger.setRows(matched.trimArray(), matched.evaluate(operands[when + 1], columns));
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
      BatchRows undecided = BatchRows.ofAll(rowCount);
      for (int operand = 0; operand < operands.length && undecided.count() > 0; operand++) {
        Vector values = undecided.evaluate(operands[operand], columns);
        boolean[] nulls = values.nulls();
        if (nulls == null) {
          merger.setRows(undecided, values);
          break;
        }
        BatchRows remaining = undecided.filterRows(nulls, true);
        if (operand < MAX_UNCOMPACTED_OPERANDS) {
          merger.setRows(undecided, values);
        } else {
          BatchRows present = BatchRows.ofAll(undecided.count()).filterRows(nulls, false);
          merger.setRows(
              undecided.filterRows(nulls, false).trimArray(),
              values.selectRows(present.rows(), present.count()));
        }
        undecided = remaining;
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
