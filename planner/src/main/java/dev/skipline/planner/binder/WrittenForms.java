package dev.skipline.planner.binder;

import com.google.common.collect.Sets;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.planner.binder.ExpressionOrigins.Origin;
import dev.skipline.sql.Node;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds to an {@link Origin} how the operands of an expression are written, where binding makes
 * several spellings one value. A difference that PostgreSQL is known to keep is retained. Any other
 * is a {@link Form}: PostgreSQL may have one key or two for such a pair, so it is refused.
 */
final class WrittenForms {
  /** Their first argument is a unit, whose text PostgreSQL compares. */
  private static final Set<String> UNIT_FUNCTIONS = Set.of("extract", "date_part", "date_trunc");

  /** PostgreSQL passes their arguments without a cast. */
  private static final Set<String> UNCONVERTED_FUNCTIONS =
      Set.of("concat", "concat_ws", "format", "extract");

  /** Their constant operands may be dropped, which {@link ExpressionOrigins} records exactly. */
  private static final Set<String> CONDITIONALS = Set.of("case", "coalesce", "and", "or");

  private static final Pattern FRACTION = Pattern.compile("[+-]?\\d*\\.(\\d+)");

  private record Form(List<Object> description) {}

  /** An operator on an integer and a numeric, by the ID of its syntax without casts. */
  private record MixedOperator(int castlessId) {}

  private record Operand(DataType type, boolean readsColumn) {}

  private final CanonicalSyntax syntax;
  private final IdentityHashMap<Node, Operand> operandsByNode = new IdentityHashMap<>(2);
  private final Set<MixedOperator> operatorsWithCast = new HashSet<>();
  private final Set<MixedOperator> operatorsWithoutCast = new HashSet<>();

  WrittenForms(CanonicalSyntax syntax) {
    this.syntax = syntax;
  }

  void recordOperand(Node node, DataType type, boolean readsColumn) {
    operandsByNode.put(node, new Operand(type, readsColumn));
  }

  /** {@code node} reads a column, and it and its {@code operands} have been recorded. */
  void addForms(Node node, List<Node> operands, Origin origin) {
    switch (node) {
      case Node.Operation(String name, _) -> addCall(node, name, operands, origin);
      case Node.FunctionCall call -> addCall(node, call.name(), operands, origin);
      case Node.Cast(Node operand, _)
          when findConvertedType(operand) != null && findConvertedType(node) != null ->
          origin.retained().add(List.of("cast", getType(operand)));
      // An IN list of one item is a comparison in PostgreSQL too.
      case Node.Shorthand(_, Node.Operation(String name, _)) when !name.equals("in") ->
          addForm(origin, "shorthand", name);
      case Node.Quantified(String operator, boolean all, _, Node array) ->
          addForm(origin, operator, all, array.getClass());
      default -> {}
    }
  }

  private void addCall(Node node, String name, List<Node> operands, Origin origin) {
    boolean isOperator = node instanceof Node.Operation && Expressions.isOperator(name);
    if (name.equals("in") && operands.size() > 2) {
      addForm(origin, name);
    }
    boolean hasNumeric = operands.stream().anyMatch(operand -> isNumeric(getType(operand)));
    boolean hasFloat =
        operands.stream().anyMatch(operand -> getType(operand).kind().isFloatingPoint());
    for (int index = 0; !CONDITIONALS.contains(name) && index < operands.size(); index++) {
      Node operand = operands.get(index);
      DataType type = getType(operand);
      DataType convertedType = findConvertedType(operand);
      String literal = findLiteralText(operand);
      if (literal != null) {
        Matcher fraction = FRACTION.matcher(literal);
        if (index == 0 && UNIT_FUNCTIONS.contains(name)) {
          origin.retained().add(List.of("unit", literal));
        } else if (isOperator
            && type.kind().isDateTime()
            && operands.stream()
                .anyMatch(other -> readsColumn(other) && getType(other).kind() != type.kind())) {
          origin.retained().add(List.of("literal", type.kind()));
        } else if (isOperator && hasNumeric && !hasFloat && fraction.matches()) {
          origin.retained().add(List.of("scale", fraction.group(1).length()));
        }
      } else if (convertedType != null) {
        // PostgreSQL has an operator for each pair of integer types, and of dates and timestamps.
        if (UNCONVERTED_FUNCTIONS.contains(name)
            || (isOperator
                && (type.kind().isDateTime()
                    || (type.kind().isInteger() && !hasNumeric && !hasFloat)))) {
          origin.retained().add(List.of(name, index, type));
        } else {
          addForm(origin, name, index, type);
        }
      }
      if (isOperator && readsColumn(operand) && !SpellingRewriter.isComparison(name)) {
        addForm(origin, name, index, type.kind());
      }
      boolean hasCast =
          convertedType != null && convertedType.kind().isInteger() && isNumeric(type);
      if (isOperator
          && hasNumeric
          && readsColumn(operand)
          && (hasCast || type.kind().isInteger())) {
        var operator = new MixedOperator(syntax.withoutCasts().getId(node));
        (hasCast ? operatorsWithCast : operatorsWithoutCast).add(operator);
        origin.folded().add(operator);
      }
    }
  }

  /** Returns whether two keys of one value are certain to be compared as PostgreSQL does. */
  static boolean haveEqualForms(Origin first, Origin second) {
    return Sets.symmetricDifference(first.folded(), second.folded()).stream()
        .noneMatch(Form.class::isInstance);
  }

  /**
   * Returns whether the query has an operator of {@code origin} both with and without the cast of
   * an integer to numeric. PostgreSQL equates the two, but here their values differ in type.
   */
  boolean hasAmbiguousCast(Origin origin) {
    return Sets.intersection(operatorsWithCast, operatorsWithoutCast).stream()
        .anyMatch(origin.folded()::contains);
  }

  private static void addForm(Origin origin, Object... description) {
    origin.folded().add(new Form(List.of(description)));
  }

  /** Returns the source type if {@code node} casts a column's value to another kind of type. */
  private @Nullable DataType findConvertedType(Node node) {
    if (!(node instanceof Node.Cast(Node operand, _)) || !readsColumn(node)) {
      return null;
    }
    DataType source = getType(operand);
    DataType target = getType(node);
    return source.kind() == target.kind() || (isNumeric(source) && isNumeric(target))
        ? null
        : source;
  }

  private static @Nullable String findLiteralText(Node node) {
    return switch (node) {
      case Node.NumberLiteral(String text) -> text;
      case Node.Literal(Constant(String text, _)) -> text;
      case Node.Cast(Node operand, _) -> findLiteralText(operand);
      default -> null;
    };
  }

  private static boolean isNumeric(DataType type) {
    TypeKind kind = type.kind();
    return kind.isNumeric() && !kind.isInteger() && !kind.isFloatingPoint();
  }

  private DataType getType(Node node) {
    Operand operand = operandsByNode.get(node);
    return operand == null ? DataType.UNKNOWN : operand.type;
  }

  private boolean readsColumn(Node node) {
    Operand operand = operandsByNode.get(node);
    return operand != null && operand.readsColumn;
  }
}
