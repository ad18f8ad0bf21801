package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the precision and scale of results that were cast to a numeric of over 18 digits. Such a
 * cast rounds its operand, but its result has the type NUMERIC without modifiers.
 */
public final class DeclaredNumerics {
  /** Stands for the type of a plain NULL, which agrees with any modifiers. */
  private static final DataType NULL_TYPE = DataType.UNKNOWN;

  /** A cast of a constant leaves no call in the plan. */
  private final IdentityHashMap<Expression, DataType> foldedCasts = new IdentityHashMap<>(0);

  /** Returns {@code result}, the value of a cast to {@code type}. */
  Expression recordCast(Expression result, DataType type) {
    if (!(result instanceof Constant constant)) {
      return result;
    }
    Constant copy = new Constant(constant.value(), constant.type());
    foldedCasts.put(copy, type);
    return copy;
  }

  /** Like {@link BoundQuery#listColumns}, with the modifiers that casts declare. */
  public List<Column> listColumns(BoundQuery query) {
    Map<Integer, DataType> types = new HashMap<>();
    collectTypes(query.plan(), types);
    List<Column> columns = new ArrayList<>();
    for (Column column : query.listColumns()) {
      DataType type = findType(query.plan().outputs().get(columns.size()), types);
      columns.add(
          new Column(column.id(), column.name(), type.equals(NULL_TYPE) ? column.type() : type));
    }
    return columns;
  }

  /** Adds the declared types of the columns of {@code plan} and of its inputs, by column ID. */
  private void collectTypes(Plan plan, Map<Integer, DataType> types) {
    plan.getInputs().forEach(input -> collectTypes(input, types));
    List<? extends List<? extends Expression>> alternatives =
        switch (plan) {
          case Plan.Project project -> List.of(project.expressions());
          case Plan.Aggregate aggregate -> List.of(aggregate.groups().keys());
          case Plan.Values values -> values.rows();
          case Plan.Union union -> union.branches().stream().map(Plan::outputs).toList();
          default -> List.<List<Expression>>of();
        };
    for (int row = 0; row < alternatives.size(); row++) {
      for (int index = 0; index < alternatives.get(row).size(); index++) {
        ColumnReference output = plan.outputs().get(index);
        DataType type = findType(alternatives.get(row).get(index), types);
        DataType previous = row == 0 ? NULL_TYPE : types.getOrDefault(output.column(), NULL_TYPE);
        types.put(output.column(), mergeTypes(previous, type, output.type()));
      }
    }
  }

  private DataType findType(Expression value, Map<Integer, DataType> types) {
    if (!getScalarType(value.type()).equals(DataType.NUMERIC)) {
      return value.type();
    }
    return switch (value) {
      case ColumnReference reference -> types.getOrDefault(reference.column(), value.type());
      case Call call
          when call.function().equals("cast")
              && getScalarType(call.arguments().getFirst().type()).kind() == TypeKind.NUMERIC ->
          call.arguments().getFirst().type();
      case Call call when call.function().equals("case") -> findCaseType(call, types);
      case Constant constant ->
          foldedCasts.getOrDefault(value, constant.value() == null ? NULL_TYPE : value.type());
      default -> value.type();
    };
  }

  /** The arguments are pairs of a condition and a result, and then the result of ELSE. */
  private DataType findCaseType(Call call, Map<Integer, DataType> types) {
    List<Expression> arguments = call.arguments();
    DataType type = findType(arguments.getLast(), types);
    for (int index = 1; index < arguments.size(); index += 2) {
      type = mergeTypes(type, findType(arguments.get(index), types), call.type());
    }
    return type;
  }

  /** Returns {@code baseType} if the two types disagree. */
  private static DataType mergeTypes(DataType left, DataType right, DataType baseType) {
    if (left.equals(NULL_TYPE)) {
      return right;
    }
    return right.equals(NULL_TYPE) || right.equals(left) ? left : baseType;
  }

  private static DataType getScalarType(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type);
  }
}
