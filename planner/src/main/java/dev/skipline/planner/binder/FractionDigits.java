package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.sql.Node;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the {@code p} of {@code time(p)} and {@code timestamp(p)}, which no data type has, as
 * PostgreSQL tracks a type modifier. CREATE TABLE AS gives it to the new columns. It also tracks
 * the precision of a numeric or varchar, to tell a declared one from one that binding has inferred.
 *
 * <p>A <i>value</i> is a bound {@link Node} or the {@link Expression} of a column, and is compared
 * by identity. Folding therefore has no effect on the result.
 */
public final class FractionDigits {
  private final IdentityHashMap<Object, Integer> digitsByValue = new IdentityHashMap<>(0);

  /** Returns null if {@code value} has all digits, or another type. */
  public @Nullable Integer findDigits(Object value) {
    return digitsByValue.isEmpty() ? null : digitsByValue.get(value);
  }

  /** Whether a cast or a stored column gives {@code value} the precision of {@code type}. */
  public boolean hasDeclaredPrecision(Object value, DataType type) {
    return Objects.equals(findDigits(value), type.precision());
  }

  /** {@code fractionDigits} is null unless {@code type} is a time or timestamp that is rounded. */
  void declareType(Object value, DataType type, @Nullable Integer fractionDigits) {
    setDigits(value, type.precision() > 0 ? Integer.valueOf(type.precision()) : fractionDigits);
  }

  private void setDigits(Object value, @Nullable Integer digitCount) {
    if (digitCount != null) {
      digitsByValue.put(value, digitCount);
    }
  }

  void copyDigits(Object source, Object target) {
    setDigits(target, findDigits(source));
  }

  /** Gives each of {@code targets} the digits on which all {@code rows} agree at its index. */
  void mergeRows(List<? extends List<?>> rows, List<?> targets) {
    for (int index = 0; index < targets.size() && !digitsByValue.isEmpty(); index++) {
      int column = index;
      setDigits(
          targets.get(index), findCommonDigits(rows.stream().map(row -> row.get(column)).toList()));
    }
  }

  /** Returns {@code merged}, the USING column of {@code sides}, as a value of its own. */
  Expression mergeSides(List<Expression> sides, Expression merged) {
    Expression value =
        merged instanceof ColumnReference side && findDigits(side) != null
            ? new ColumnReference(side.column(), side.type())
            : merged;
    setDigits(value, findCommonDigits(sides));
    return value;
  }

  /** Derives the digits of {@code node} from those of its operands. */
  void deriveDigits(Node node) {
    switch (node) {
      case Node.Cast(_, TypeName(_, DataType type, int digitCount)) ->
          declareType(node, type, digitCount == TypeName.ALL_FRACTION_DIGITS ? null : digitCount);
      case Node.Shorthand shorthand -> copyDigits(shorthand.expansion(), node);
      case Node.Operation(String name, List<Node> operands) ->
          setDigits(node, findCommonDigits(listResults(name, operands)));
      case Node.FunctionCall call ->
          setDigits(node, findCommonDigits(listResults(call.name(), call.arguments())));
      default -> {}
    }
  }

  /** Returns the operands that a conditional can return; none for any other function. */
  private static List<Node> listResults(String name, List<Node> operands) {
    return switch (name) {
      case "coalesce", "greatest", "least" -> operands;
      case "nullif" -> operands.subList(0, 1);
      case "case" -> {
        List<Node> results = new ArrayList<>(List.of(operands.getLast()));
        for (int index = 1; index < operands.size(); index += 2) {
          results.add(operands.get(index));
        }
        yield results;
      }
      default -> List.of();
    };
  }

  private @Nullable Integer findCommonDigits(List<?> values) {
    Integer digitCount = values.isEmpty() ? null : findDigits(values.getFirst());
    return digitCount != null
            && values.stream().allMatch(value -> digitCount.equals(findDigits(value)))
        ? digitCount
        : null;
  }
}
