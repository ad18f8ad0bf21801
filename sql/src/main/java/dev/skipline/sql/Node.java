package dev.skipline.sql;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression as parsed, before names and types are resolved. Shorthand such as BETWEEN is
 * already expanded and shares its operands, so a traversal must bound the number of nodes that it
 * visits.
 */
public sealed interface Node {
  Node NULL = new Literal(new Expression.Constant(null, DataType.UNKNOWN));

  static Node ofString(String text) {
    return new Literal(new Expression.Constant(text, DataType.UNKNOWN));
  }

  static Node ofOperation(String name, Node... operands) {
    return new Operation(name, List.of(operands));
  }

  static FunctionCall ofFunction(String name, List<Node> arguments) {
    return new FunctionCall(name, arguments, false, List.of(), false, null, null);
  }

  record ColumnName(@Nullable String qualifier, String name) implements Node {}

  /** {@code *} or {@code qualifier.*}. */
  record Star(@Nullable String qualifier) implements Node {}

  /** A string, boolean or NULL. */
  record Literal(Expression.Constant value) implements Node {}

  record NumberLiteral(String text) implements Node {}

  /** {@code $number}. */
  record Placeholder(int number) implements Node {}

  /** An operator or conditional, under its name in {@code ExpressionFactory}. */
  record Operation(String name, List<Node> operands) implements Node {}

  /** A scalar, aggregate or window function call; {@code count(*)} has a {@link Star} argument. */
  record FunctionCall(
      String name,
      List<Node> arguments,
      boolean distinct,
      List<OrderItem> order,
      boolean withinGroup,
      @Nullable Node filter,
      @Nullable WindowDefinition window)
      implements Node {
    public boolean hasAggregateClauses() {
      return distinct || !order.isEmpty() || filter != null;
    }
  }

  /**
   * Shorthand whose {@code expansion} repeats the {@code operands}, each of which has one value.
   */
  record Shorthand(List<Node> operands, Node expansion) implements Node {
    /** Takes time exponential in the nesting depth, so it checks for cancellation. */
    @Override
    public boolean equals(@Nullable Object other) {
      Cancellation.checkCurrent();
      return other instanceof Shorthand shorthand && expansion.equals(shorthand.expansion);
    }

    @Override
    public int hashCode() {
      return operands.hashCode();
    }
  }

  record Cast(Node operand, TypeName target) implements Node {}

  /**
   * {@code operand COLLATE collation}. All supported collations compare bytes.
   *
   * @param overridden the collations of the clauses directly before this one, which have no effect
   */
  record Collate(Node operand, String collation, List<String> overridden) implements Node {}

  /** {@code left operator ANY (array)}, or ALL. */
  record Quantified(String operator, boolean all, Node left, Node array) implements Node {}

  /** {@code (operand).field}. */
  record FieldAccess(Node operand, String field) implements Node {}

  /** {@code (a, b)}, which is valid only in comparisons. */
  record RowConstructor(List<Node> fields) implements Node {}

  record Subquery(SubqueryKind kind, Query query) implements Node {}

  /** How a subquery's rows become one value. */
  enum SubqueryKind {
    SCALAR,
    EXISTS,
    ARRAY,
    /** An array of the distinct values in any order, for IN, ANY and ALL. */
    SET
  }
}
