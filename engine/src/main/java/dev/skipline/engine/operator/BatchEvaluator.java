package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions, which may call {@link BrokerFunction}s, on the batches of an operator. */
public final class BatchEvaluator {
  private final RowLayout layout;
  private final Map<String, BrokerFunction> functions;
  private final List<ExpressionEvaluator> evaluators;

  /** The column ID that stands for the variable of the next let-call. */
  private int nextVariableId;

  public BatchEvaluator(
      List<? extends Expression> expressions,
      List<ColumnReference> inputs,
      OperatorContext context) {
    layout = new RowLayout(inputs);
    functions = context.functions();
    nextVariableId = collectColumnIds(inputs).length();
    evaluators = compileAll(expressions);
  }

  /** Returns a column per expression. */
  public Batch evaluateBatch(Batch input) {
    return evaluateAll(evaluators, id -> input.getColumn(layout.getIndex(id)), input.rowCount());
  }

  /** Returns the rows for which all expressions are true; each sees only the rows still left. */
  int[] findMatchingRows(Batch input) {
    int[] rows = Vectors.createSequence(0, input.rowCount());
    int count = rows.length;
    for (int index = 0; index < evaluators.size() && count > 0; index++) {
      int rowCount = count;
      IntFunction<Vector> columns =
          id -> {
            Vector column = input.getColumn(layout.getIndex(id));
            return rowCount == rows.length ? column : column.selectRows(rows, rowCount);
          };
      var result = (LongVector) evaluators.get(index).evaluate(columns, rowCount);
      count = 0;
      for (int row = 0; row < rowCount; row++) {
        rows[count] = rows[row];
        count += result.values()[row] != 0 && !result.isNull(row) ? 1 : 0;
      }
    }
    return Arrays.copyOf(rows, count);
  }

  private static Batch evaluateAll(
      List<ExpressionEvaluator> evaluators, IntFunction<Vector> inputs, int rowCount) {
    return TaskMemory.callScoped(() -> {
      List<Vector> columns = new ArrayList<>(evaluators.size());
      for (ExpressionEvaluator evaluator : evaluators) {
        Vector column = evaluator.evaluate(inputs, rowCount);
        TaskMemory.chargeBytes(column.estimateOwnBytes());
        columns.add(column);
      }
      return new Batch(rowCount, columns);
    });
  }

  private List<ExpressionEvaluator> compileAll(List<? extends Expression> expressions) {
    List<ExpressionEvaluator> compiled = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      compiled.add(compileExpression(expression));
    }
    return compiled;
  }

  private ExpressionEvaluator compileExpression(Expression expression) {
    if (!(expression instanceof Call call && BrokerExpressions.requiresBroker(call))) {
      return ExpressionEvaluator.compile(expression);
    }
    if (BrokerExpressions.isLet(call)) {
      return compileLet(call);
    }
    List<ExpressionEvaluator> arguments = compileAll(call.arguments());
    BrokerFunction function = functions.get(call.function());
    if (function != null) {
      return (columns, rowCount) -> callPerRow(function, evaluateAll(arguments, columns, rowCount));
    }
    ExpressionEvaluator conditional = ExpressionEvaluator.compileConditional(call, arguments);
    if (conditional != null) {
      return conditional;
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      operands.add(
          argument instanceof Constant
              ? argument
              : new ColumnReference(operands.size(), argument.type()));
    }
    var evaluator = ExpressionEvaluator.compile(new Call(call.function(), operands, call.type()));
    return (columns, rowCount) ->
        evaluator.evaluate(evaluateAll(arguments, columns, rowCount)::getColumn, rowCount);
  }

  /** Evaluates the body with the variable as one more input column. */
  private ExpressionEvaluator compileLet(Call call) {
    Expression variable = call.arguments().getFirst();
    ExpressionEvaluator value = compileExpression(call.arguments().get(1));
    var column = new ColumnReference(nextVariableId++, variable.type());
    ExpressionEvaluator body =
        compileExpression(
            Expressions.rewrite(
                call.arguments().getLast(), node -> node.equals(variable) ? column : null));
    return (columns, rowCount) -> {
      Vector values = value.evaluate(columns, rowCount);
      return body.evaluate(id -> id == column.column() ? values : columns.apply(id), rowCount);
    };
  }

  private static Vector callPerRow(BrokerFunction function, Batch arguments) {
    VectorBuilder results = new VectorBuilder(function.resultType(), arguments.rowCount());
    for (int row = 0; row < arguments.rowCount(); row++) {
      Cancellation.checkCurrent();
      List<@Nullable Object> values = new ArrayList<>();
      for (Vector argument : arguments.columns()) {
        values.add(argument.getValue(row));
      }
      results.appendValue(function.computeValue(values));
    }
    return results.build();
  }
}
