package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.sql.Node;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code value operator ANY (array)}, or ALL, for an array that varies by row. */
final class QuantifiedComparison {
  private QuantifiedComparison() {}

  static Expression bindComparison(
      Node.Quantified node, Expression left, Expression array, BindContext context) {
    DataType elementType = requireNonNull(array.type().elementType());
    Expression value =
        left.type().equals(DataType.UNKNOWN)
            ? context.createCast(left, Parameters.removeModifiers(elementType))
            : left;
    ExpressionEvaluator comparison =
        ExpressionEvaluator.compile(
            context.factory.coerceToBoolean(
                context.createCall(
                    node.operator(),
                    List.of(
                        new ColumnReference(0, value.type()),
                        new ColumnReference(1, elementType)))));
    Long decisiveResult = node.all() ? 0L : 1L;
    BrokerFunction.Body body =
        arguments -> {
          if (!arguments.hasValue(1)) {
            return null;
          }
          List<?> elements = arguments.getArray(1);
          List<Vector> operands =
              List.of(
                  VectorBuilder.buildVector(
                      value.type(),
                      Collections.nCopies(elements.size(), arguments.values().getFirst())),
                  VectorBuilder.buildVector(elementType, elements));
          List<@Nullable Object> results =
              elements.isEmpty()
                  ? List.of()
                  : Vectors.boxValues(comparison.evaluate(operands::get, elements.size()));
          if (results.stream().anyMatch(decisiveResult::equals)) {
            return decisiveResult;
          }
          return results.stream().anyMatch(Objects::isNull) ? null : node.all();
        };
    return BrokerCalls.bindCall(
        node.all() ? "all" : "any",
        BrokerFunction.of(DataType.BOOLEAN, body, value.type(), array.type()).asNonStrict(),
        List.of(value, array),
        context);
  }
}
