package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.TypeName;
import java.util.List;
import java.util.stream.Collectors;

/**
 * PostgreSQL's {@code int2vector}, the type of two columns of {@code pg_index}: an array whose
 * subscripts start at 0 and whose text form, which SQLAlchemy parses, is separated by spaces.
 */
final class CatalogVectors {
  private CatalogVectors() {}

  static boolean isVector(Expression value) {
    return value.type().equals(TypeName.INT2_VECTOR.type());
  }

  static Expression bindSubscript(Expression vector, Expression index, BindContext context) {
    return context.createCall(
        "subscript",
        List.of(
            vector, context.createCall("+", List.of(index, new Constant(1L, DataType.INTEGER)))));
  }

  static Expression bindText(Expression vector, BindContext context) {
    BrokerFunction.Body body =
        arguments ->
            arguments.getArray(0).stream().map(String::valueOf).collect(Collectors.joining(" "));
    return context.plans.createBrokerCall(
        "int2vectorout", BrokerFunction.of(DataType.TEXT, body, vector.type()), List.of(vector));
  }
}
