package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Distinguishes expressions that binding makes equal, of which only one may be a key of grouping
 * sets and thus NULL in subtotals. Binding drops casts to VARCHAR and constant conditions, and
 * replaces subqueries and outer columns by their values. An expression with such an operand is
 * wrapped in a tag, a call that must be removed before it enters a plan.
 *
 * <p>A parameter is not tagged: as in PostgreSQL's custom plans, it equals a literal of its value.
 */
final class GroupKeyTags {
  private static final String TAG = "group_key_tag";

  private final StringOperands strings;
  private final CanonicalSyntax syntax;
  private final IdentityHashMap<Node, BoundNode> boundNodes = new IdentityHashMap<>();

  /** The origins of a tag describe the syntax that binding dropped. */
  private final Map<List<Object>, Long> tagsByOrigins = new HashMap<>();

  /** The subtrees of a tagged value that may be keys. */
  private final Map<Expression, List<Expression>> operandsByTagged = new HashMap<>();

  /** {@code isSubstituted} if {@code value} is a constant from a subquery or an outer column. */
  private record BoundNode(Expression value, boolean isSubstituted) {}

  GroupKeyTags(BindContext context) {
    strings = context.strings;
    syntax = context.syntax.withoutLiteralTypes();
  }

  /** Returns {@code value}, the bound {@code node}, with a tag if it needs one. */
  Expression addTag(Node node, Expression value) {
    List<Object> origins = new ArrayList<>();
    List<Expression> operands = new ArrayList<>();
    List<Node> children = listOperands(node);
    for (int index = 0; index < children.size(); index++) {
      BoundNode child = boundNodes.get(children.get(index));
      if (child != null && child.isSubstituted) {
        origins.add(List.of(index, syntax.getId(children.get(index))));
      } else if (child != null && !(child.value instanceof Constant)) {
        operands.add(child.value);
      }
    }
    if (value instanceof Constant) {
      boundNodes.put(
          node,
          new BoundNode(
              value,
              !origins.isEmpty()
                  || node instanceof Node.Subquery
                  || node instanceof Node.ColumnName));
      return value;
    }
    if (Expressions.collectColumns(value).isEmpty()) {
      origins.clear();
    } else if (node instanceof Node.Cast cast
        && cast.target().name().equals("varchar")
        && value.type().equals(DataType.TEXT)) {
      if (operands.getFirst().type().equals(DataType.UNLIMITED_VARCHAR)
          || (operands.getFirst().equals(value)
              && strings.getType(cast.operand()) == StringType.VARCHAR)) {
        value = operands.getFirst();
      } else {
        origins.add(cast.target());
      }
    }
    if (!origins.isEmpty()) {
      value = createTag(value, origins, operands);
    }
    boundNodes.put(node, new BoundNode(value, false));
    return value;
  }

  /**
   * Tags a whole output or key that was folded to one of its operands, as a CASE with a constant
   * condition is. Within a larger expression it equals that operand, as in PostgreSQL.
   */
  Expression tagFoldedValue(Node node, Expression value) {
    Node call = node instanceof Node.Shorthand shorthand ? shorthand.expansion() : node;
    boolean isFolded =
        !(call instanceof Node.Cast)
            && !Expressions.collectColumns(value).isEmpty()
            && listOperands(call).stream()
                .map(boundNodes::get)
                .anyMatch(new BoundNode(value, false)::equals);
    return isFolded ? createTag(value, List.of(syntax.getId(node)), List.of(value)) : value;
  }

  private Expression createTag(Expression value, List<Object> origins, List<Expression> operands) {
    Long tag = tagsByOrigins.computeIfAbsent(origins, _ -> (long) tagsByOrigins.size());
    var tagged = new Call(TAG, List.of(value, new Constant(tag, DataType.BIGINT)), value.type());
    operandsByTagged.put(tagged, operands);
    return tagged;
  }

  private static List<Node> listOperands(Node node) {
    return switch (node) {
      case Node.Operation operation -> operation.operands();
      // The result of a window call is a column, which is never a key.
      case Node.FunctionCall call when call.window() == null -> call.arguments();
      case Node.Cast cast -> List.of(cast.operand());
      case Node.Shorthand shorthand -> List.of(shorthand.expansion());
      case Node.Quantified quantified -> List.of(quantified.left(), quantified.array());
      default -> List.of();
    };
  }

  static Expression removeTags(Expression expression) {
    return Expressions.rewrite(
        expression,
        node ->
            node instanceof Call call && call.function().equals(TAG)
                ? removeTags(call.arguments().getFirst())
                : null);
  }

  /**
   * Applies {@code mapper} to the operands of {@code expression}, and drops its tag if it has one.
   */
  Expression mapOperands(Expression expression, UnaryOperator<Expression> mapper) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> operands = operandsByTagged.get(call);
    if (operands == null) {
      return new Call(call.function(), call.arguments().stream().map(mapper).toList(), call.type());
    }
    return Expressions.rewrite(
        call.arguments().getFirst(),
        node ->
            operands.contains(node)
                    || node instanceof ColumnReference
                    || (node instanceof Call inner && inner.function().equals(TAG))
                ? mapper.apply(node)
                : null);
  }
}
