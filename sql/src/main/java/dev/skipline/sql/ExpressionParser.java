package dev.skipline.sql;

import static dev.skipline.sql.Node.ofOperation;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses operators by precedence climbing, with PostgreSQL's precedence and associativity. */
final class ExpressionParser {
  /** The operations that also have a spelling with an inner NOT. */
  private static final Set<String> NEGATABLE_TESTS =
      Set.of("in", "like", "ilike", "~", "is_null", "is_true", "is_false");

  private static final int NONE = 0;
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int NOT = 3;
  private static final int IS = 4;
  private static final int COMPARISON = 5;
  private static final int MEMBERSHIP = 6;
  private static final int OTHER_OPERATOR = 7;
  private static final int ADDITION = 8;
  private static final int MULTIPLICATION = 9;
  private static final int EXPONENT = 10;
  private static final int TIME_ZONE = 11;
  private static final int COLLATION = 12;
  private static final int SIGN = 13;
  private static final int POSTFIX = 14;

  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic");

  private final TokenStream tokens;
  private final PrimaryParser primaries;

  ExpressionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.primaries = new PrimaryParser(tokens, this, queries);
  }

  Node parseExpression() {
    return parseAbove(NONE);
  }

  /** Parses an expression that ends before IN, LIKE, a comparison or a boolean operator. */
  Node parseOperand() {
    return parseAbove(MEMBERSHIP);
  }

  Node parsePrimary() {
    return primaries.parsePrimary();
  }

  /** Parses ORDER BY, if it is next. */
  List<OrderItem> parseOrderBy() {
    List<OrderItem> items =
        tokens.accept("order", "by") ? tokens.readList(this::parseOrderItem) : List.of();
    SqlLimits.checkCount(items.size(), SqlLimits.MAX_COLUMNS, "ORDER BY items");
    return items;
  }

  private OrderItem parseOrderItem() {
    Node expression = parseExpression();
    tokens.rejectKeywords("using");
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new OrderItem(expression, descending, nullsFirst);
  }

  /** Parses an expression whose infix operators all bind tighter than {@code minPrecedence}. */
  private Node parseAbove(int minPrecedence) {
    tokens.enterNesting();
    Node left = parsePrefix();
    for (int precedence = peekPrecedence();
        precedence > minPrecedence;
        precedence = peekPrecedence()) {
      left = parseInfix(left, precedence);
    }
    tokens.exitNesting();
    return left;
  }

  private Node parsePrefix() {
    if (tokens.accept("not")) {
      return createNegation(parseAbove(NOT));
    }
    if (!tokens.isAt(Token.Kind.OPERATOR)) {
      return primaries.parsePrimary();
    }
    int precedence = peekPrecedence();
    if (precedence != ADDITION && precedence != OTHER_OPERATOR) {
      throw tokens.createSyntaxError();
    }
    String operator = tokens.readToken().text();
    Node operand = parseAbove(precedence == ADDITION ? SIGN : OTHER_OPERATOR);
    // The sign is part of a literal, so that -2147483648 is an integer.
    if (operator.equals("-") && operand instanceof Node.NumberLiteral(String text)) {
      return new Node.NumberLiteral(text.startsWith("-") ? text.substring(1) : "-" + text);
    }
    return ofOperation(operator, operand);
  }

  private int peekPrecedence() {
    return switch (tokens.peekSymbol(0)) {
      case "or" -> OR;
      case "and" -> AND;
      case "is", "isnull", "notnull" -> IS;
      case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
      case "not", "between", "in", "like", "ilike", "similar" -> MEMBERSHIP;
      case "+", "-" -> ADDITION;
      case "*", "/", "%" -> MULTIPLICATION;
      case "^" -> EXPONENT;
      case "at" -> tokens.peekSymbol(1).equals("time") ? TIME_ZONE : NONE;
      case "collate" -> COLLATION;
      case "::", "[" -> POSTFIX;
      case "operator" -> tokens.peekSymbol(1).equals("(") ? OTHER_OPERATOR : NONE;
      case "overlaps" -> throw tokens.createUnsupportedError("");
      default -> tokens.isAt(Token.Kind.OPERATOR) ? OTHER_OPERATOR : NONE;
    };
  }

  private Node parseInfix(Node left, int precedence) {
    return switch (precedence) {
      case OR, AND -> {
        String operator = tokens.peekSymbol(0);
        List<Node> operands = new ArrayList<>();
        operands.add(left);
        while (tokens.accept(operator)) {
          operands.add(parseAbove(precedence));
        }
        yield new Node.Operation(operator, operands);
      }
      case IS -> parseIsTest(left);
      case MEMBERSHIP -> parseMembership(left);
      case TIME_ZONE -> {
        tokens.accept("at", "time");
        tokens.expect("zone");
        yield Node.ofFunction("timezone", List.of(parseAbove(TIME_ZONE), left));
      }
      case COLLATION -> {
        tokens.expect("collate");
        String collation = tokens.readRelationName().name();
        if (!BYTE_ORDER_COLLATIONS.contains(collation)) {
          throw SqlErrors.createUnsupportedError("collation \"" + collation + "\"");
        }
        if (left instanceof Node.Collate inner) {
          List<String> overridden = new ArrayList<>(inner.overridden());
          overridden.add(inner.collation());
          yield new Node.Collate(inner.operand(), collation, overridden);
        }
        yield new Node.Collate(left, collation, List.of());
      }
      case POSTFIX ->
          tokens.accept("::")
              ? new Node.Cast(left, TypeParser.parseType(tokens))
              : parseSubscript(left);
      default -> parseBinaryOperator(left, precedence);
    };
  }

  private Node parseSubscript(Node array) {
    tokens.expect("[");
    Node index = parseExpression();
    if (tokens.isAt(":")) {
      throw SqlErrors.createUnsupportedError("an array slice");
    }
    tokens.expect("]");
    return ofOperation("subscript", array, index);
  }

  private Node parseBinaryOperator(Node left, int precedence) {
    boolean qualified = tokens.accept("operator", "(");
    if (qualified) {
      tokens.accept(RelationName.CATALOG_SCHEMA, ".");
    }
    if (!tokens.isAt(Token.Kind.OPERATOR)) {
      throw tokens.createSyntaxError();
    }
    String symbol = tokens.readToken().text();
    if (qualified) {
      tokens.expect(")");
    }
    boolean negated = symbol.startsWith("!~");
    String positiveSymbol = negated ? symbol.substring(1) : symbol;
    String operator =
        switch (positiveSymbol) {
          case "~~" -> "like";
          case "~~*" -> "ilike";
          default -> positiveSymbol;
        };
    if (isAtQuantifier()) {
      return parseQuantified(operator, negated, left);
    }
    Node right = parseAbove(precedence);
    if (precedence != COMPARISON) {
      return negateIf(negated, ofOperation(operator, left, right));
    }
    if (peekPrecedence() == COMPARISON) {
      throw tokens.createSyntaxError();
    }
    return createComparison(operator, left, right);
  }

  private boolean isAtQuantifier() {
    return tokens.isAt("any") || tokens.isAt("some") || tokens.isAt("all");
  }

  private Node parseQuantified(String operator, boolean negated, Node left) {
    boolean all = tokens.readToken().text().equals("all");
    List<Node> items = primaries.parseParenthesizedItems();
    if (items.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "ANY and ALL take one array or subquery");
    }
    Node array =
        items.getFirst() instanceof Node.Subquery subquery
                && subquery.kind() == Node.SubqueryKind.SCALAR
            ? new Node.Subquery(Node.SubqueryKind.SET, subquery.query())
            : items.getFirst();
    // x NOT LIKE ALL (a) is NOT (x LIKE ANY (a)).
    return negateIf(negated, new Node.Quantified(operator, all != negated, left, array));
  }

  private Node parseIsTest(Node operand) {
    if (!tokens.accept("is")) {
      return negateIf(tokens.readToken().text().equals("notnull"), ofOperation("is_null", operand));
    }
    boolean negated = tokens.accept("not");
    if (tokens.accept("distinct", "from")) {
      Node other = parseAbove(IS);
      // As in PostgreSQL, a comparison with the literal NULL is a null test.
      return other.equals(Node.NULL) || operand.equals(Node.NULL)
          ? negateIf(!negated, ofOperation("is_null", other.equals(Node.NULL) ? operand : other))
          : negateIf(negated, createComparison("is_distinct", operand, other));
    }
    if (operand instanceof Node.RowConstructor(List<Node> fields) && tokens.accept("null")) {
      // A row with some NULL fields is neither NULL nor NOT NULL.
      return new Node.Operation(
          "and",
          fields.stream().map(field -> negateIf(negated, ofOperation("is_null", field))).toList());
    }
    Node test =
        switch (tokens.peekSymbol(0)) {
          case "null" -> ofOperation("is_null", operand);
          case "true" -> ofOperation("is_true", operand);
          case "false" -> ofOperation("is_false", operand);
          // AND of one operand keeps its value and requires a boolean.
          case "unknown" -> ofOperation("is_null", ofOperation("and", operand));
          default -> throw tokens.createSyntaxError();
        };
    tokens.readToken();
    return negateIf(negated, test);
  }

  private Node parseMembership(Node left) {
    boolean negated = tokens.accept("not");
    if (tokens.accept("between")) {
      return negateIf(negated, parseBetween(left));
    }
    if (tokens.accept("in")) {
      return negateIf(negated, parseIn(left));
    }
    if (tokens.accept("similar", "to")) {
      Node pattern = parseOperand();
      Node escape = tokens.accept("escape") ? parseOperand() : Node.ofString("\\");
      return negateIf(
          negated,
          ofOperation("~", left, Node.ofFunction("similar_to_escape", List.of(pattern, escape))));
    }
    String operator = tokens.peekSymbol(0);
    if (!tokens.acceptAny("like", "ilike")) {
      throw tokens.createSyntaxError();
    }
    if (isAtQuantifier()) {
      return parseQuantified(operator, negated, left);
    }
    Node pattern = parseOperand();
    return negateIf(
        negated,
        tokens.accept("escape")
            ? ofOperation(operator, left, pattern, parseOperand())
            : ofOperation(operator, left, pattern));
  }

  private Node parseBetween(Node operand) {
    boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
    Node first = parseAbove(IS);
    tokens.expect("and");
    Node second = parseOperand();
    tokens.markRepeated(operand);
    Node range = createRangeTest(operand, first, second);
    return symmetric
        ? shareOperands(
            ofOperation("or", range, createRangeTest(operand, second, first)),
            operand,
            first,
            second)
        : shareOperands(range, operand);
  }

  private static Node createRangeTest(Node operand, Node low, Node high) {
    return ofOperation(
        "and", createComparison(">=", operand, low), createComparison("<=", operand, high));
  }

  private Node parseIn(Node left) {
    List<Node> items = primaries.parseParenthesizedItems();
    if (items.size() == 1
        && items.getFirst() instanceof Node.Subquery subquery
        && subquery.kind() == Node.SubqueryKind.SCALAR) {
      return new Node.Quantified(
          "=", false, left, new Node.Subquery(Node.SubqueryKind.SET, subquery.query()));
    }
    if (left instanceof Node.RowConstructor) {
      return shareOperands(
          new Node.Operation(
              "or", items.stream().map(item -> createComparison("=", left, item)).toList()),
          left);
    }
    List<Node> operands = new ArrayList<>(items.size() + 1);
    operands.add(left);
    operands.addAll(items);
    return shareOperands(new Node.Operation("in", operands), left);
  }

  /** Returns a comparison, expanding one of two rows into comparisons of their fields. */
  private static Node createComparison(String operator, Node left, Node right) {
    if (!(left instanceof Node.RowConstructor(List<Node> leftFields)
        && right instanceof Node.RowConstructor(List<Node> rightFields))) {
      return ofOperation(operator, left, right);
    }
    if (leftFields.size() != rightFields.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    Node result = ofOperation(operator, leftFields.getLast(), rightFields.getLast());
    for (int index = leftFields.size() - 2; index >= 0; index--) {
      Node[] fields = {leftFields.get(index), rightFields.get(index)};
      result =
          switch (operator) {
            case "=" -> ofOperation("and", ofOperation("=", fields), result);
            case "<>", "is_distinct" -> ofOperation("or", ofOperation(operator, fields), result);
            default ->
                ofOperation(
                    "or",
                    ofOperation(operator.substring(0, 1), fields),
                    ofOperation("and", ofOperation("=", fields), result));
          };
    }
    return Set.of("=", "<>", "is_distinct").contains(operator)
        ? result
        : shareOperands(result, left, right);
  }

  /**
   * Marks {@code operands}, or the fields of those that are rows, as repeated in {@code expansion}.
   */
  private static Node shareOperands(Node expansion, Node... operands) {
    List<Node> shared = new ArrayList<>();
    for (Node operand : operands) {
      shared.addAll(
          operand instanceof Node.RowConstructor(List<Node> fields) ? fields : List.of(operand));
    }
    return new Node.Shorthand(shared, expansion);
  }

  /** Keeps {@code NOT x IN (1)} apart from {@code x NOT IN (1)}, as keys of grouping sets need. */
  private static Node createNegation(Node test) {
    Node negation = ofOperation("not", test);
    return test instanceof Node.Shorthand
            || (test instanceof Node.Operation(String name, _) && NEGATABLE_TESTS.contains(name))
        ? new Node.Shorthand(List.of(), negation)
        : negation;
  }

  private static Node negateIf(boolean negated, Node predicate) {
    return negated ? ofOperation("not", predicate) : predicate;
  }
}
