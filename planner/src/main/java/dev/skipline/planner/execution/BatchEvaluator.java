package dev.skipline.planner.execution;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions, which may call {@link BrokerFunction}s, on the batches of an operator. */
public final class BatchEvaluator {
  private final RowLayout layout;
  private final PlanContext context;
  private final List<Function<Batch, Vector>> kernels;

  public BatchEvaluator(
      List<? extends Expression> expressions, List<ColumnReference> inputs, PlanContext context) {
    this.layout = new RowLayout(inputs);
    this.context = context;
    this.kernels = compileAll(expressions);
  }

  /** Returns a column per expression. */
  public Batch evaluateBatch(Batch input) {
    return applyKernels(kernels, input);
  }

  /** Returns the rows for which all expressions are true; each sees only the rows still left. */
  int[] findMatchingRows(Batch input) {
    int[] rows = Vectors.createSequence(0, input.rowCount());
    int count = rows.length;
    for (int index = 0; index < kernels.size() && count > 0; index++) {
      LongVector result =
          (LongVector)
              kernels
                  .get(index)
                  .apply(count == rows.length ? input : input.selectRows(rows, count));
      int matchCount = 0;
      for (int row = 0; row < count; row++) {
        if (result.values()[row] != 0 && !result.isNull(row)) {
          rows[matchCount++] = rows[row];
        }
      }
      count = matchCount;
    }
    return Arrays.copyOf(rows, count);
  }

  private static Batch applyKernels(List<Function<Batch, Vector>> kernels, Batch input) {
    List<Vector> columns = new ArrayList<>(kernels.size());
    for (Function<Batch, Vector> kernel : kernels) {
      columns.add(kernel.apply(input));
    }
    return new Batch(input.rowCount(), columns);
  }

  private List<Function<Batch, Vector>> compileAll(List<? extends Expression> expressions) {
    List<Function<Batch, Vector>> compiled = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      compiled.add(compileExpression(expression));
    }
    return compiled;
  }

  private Function<Batch, Vector> compileExpression(Expression expression) {
    if (!(expression instanceof Call call && PlanContext.requiresBroker(call))) {
      var evaluator = ExpressionEvaluator.compile(expression);
      return input ->
          evaluator.evaluate(id -> input.getColumn(layout.getIndex(id)), input.rowCount());
    }
    List<Function<Batch, Vector>> arguments = compileAll(call.arguments());
    BrokerFunction function = context.findBrokerFunction(call);
    if (function != null) {
      return input -> callPerRow(function, applyKernels(arguments, input));
    }
    if (ConditionalEvaluator.isConditional(call)) {
      return input -> ConditionalEvaluator.evaluateCall(call, arguments, input);
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      operands.add(
          argument instanceof Constant
              ? argument
              : new ColumnReference(operands.size(), argument.type()));
    }
    var evaluator = ExpressionEvaluator.compile(new Call(call.function(), operands, call.type()));
    return input -> evaluator.evaluate(applyKernels(arguments, input)::getColumn, input.rowCount());
  }

  private static Vector callPerRow(BrokerFunction function, Batch arguments) {
    VectorBuilder results = new VectorBuilder(function.resultType(), arguments.rowCount());
    for (int row = 0; row < arguments.rowCount(); row++) {
      List<@Nullable Object> values = new ArrayList<>();
      for (Vector argument : arguments.columns()) {
        values.add(argument.getValue(row));
      }
      results.appendValue(function.computeValue(values));
    }
    return results.build();
  }
}
