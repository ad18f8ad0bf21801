package dev.skipline.sql;

import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses the operands of operators: literals, names, calls, CASE and subqueries. */
final class PrimaryParser {
  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
  private static final Set<String> INTERVAL_UNITS =
      Set.of("year", "month", "day", "hour", "minute", "second");
  private static final Set<String> FUNCTION_SCHEMAS =
      Set.of(RelationName.CATALOG_SCHEMA, "information_schema");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  PrimaryParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  Node parsePrimary() {
    return switch (tokens.peekToken(0).kind()) {
      case NUMBER -> new Node.NumberLiteral(tokens.readToken().text());
      case STRING -> Node.ofString(tokens.readString());
      case PARAMETER -> new Node.Placeholder(tokens.readParameterNumber());
      case WORD -> parseWord();
      case QUOTED_IDENTIFIER -> parseName();
      case OPERATOR, PUNCTUATION, END -> {
        List<Node> items = parseParenthesizedItems();
        Node node = items.size() == 1 ? items.getFirst() : new Node.RowConstructor(items);
        yield tokens.accept(".") ? new Node.FieldAccess(node, tokens.readLabel()) : node;
      }
    };
  }

  /** Parses expressions in parentheses. A query there becomes one scalar subquery. */
  List<Node> parseParenthesizedItems() {
    tokens.expect("(");
    List<Node> items;
    if (queries.isAtQuery()) {
      items = List.of(new Node.Subquery(Node.SubqueryKind.SCALAR, queries.parseQuery()));
    } else {
      items = tokens.readList(expressions::parseExpression);
      // In ((SELECT 1) UNION SELECT 2), the apparent scalar subquery begins a longer query.
      if (items.size() == 1
          && items.getFirst() instanceof Node.Subquery first
          && first.kind() == Node.SubqueryKind.SCALAR) {
        items =
            List.of(
                new Node.Subquery(Node.SubqueryKind.SCALAR, queries.continueQuery(first.query())));
      }
    }
    tokens.expect(")");
    return items;
  }

  private Node parseWord() {
    String word = tokens.peekSymbol(0);
    boolean isCall = tokens.peekSymbol(1).equals("(");
    Supplier<Node> specialForm =
        switch (word) {
          case "null" -> () -> Node.NULL;
          case "true" -> () -> new Node.Literal(Expression.TRUE);
          case "false" -> () -> new Node.Literal(Expression.FALSE);
          case "case" -> this::parseCase;
          case "cast" -> this::parseCast;
          case "array" -> this::parseArray;
          case "current_date",
              "current_timestamp",
              "localtimestamp",
              "current_user",
              "user",
              "session_user",
              "current_role",
              "current_catalog",
              "current_schema" ->
              () -> isCall ? parseCall(word) : Node.ofFunction(word, List.of());
          case "current_time", "localtime" -> throw tokens.createUnsupportedError("");
          case "left", "right" -> () -> parseCall(word);
          case "exists" -> isCall ? () -> parseSubquery(Node.SubqueryKind.EXISTS) : null;
          case "row" -> isCall ? () -> new Node.RowConstructor(parseParenthesizedItems()) : null;
          case "extract", "substring", "position", "trim", "overlay" ->
              isCall ? () -> parseKeywordCall(word) : null;
          default -> null;
        };
    if (specialForm != null) {
      tokens.readToken();
      return specialForm.get();
    }
    return isAtTypedLiteral() ? parseTypedLiteral() : parseName();
  }

  private boolean isAtTypedLiteral() {
    return switch (tokens.peekSymbol(1)) {
      case "with", "without" ->
          (tokens.isAt("timestamp") || tokens.isAt("time")) && tokens.peekSymbol(2).equals("time");
      case "precision" -> tokens.isAt("double");
      case "varying" -> tokens.isAt("character");
      default -> tokens.peekToken(1).kind() == Token.Kind.STRING;
    };
  }

  private Node parseTypedLiteral() {
    TypeName type = TypeParser.parseType(tokens);
    String text = tokens.readString();
    if (type.type().hasBlankPadding()) {
      // Unlike in a cast, char without a length does not truncate.
      type =
          new TypeName(
              type.name(), DataType.ofChar(Math.max(1, text.codePointCount(0, text.length()))));
    }
    if (type.type().kind() == TypeKind.INTERVAL && INTERVAL_UNITS.contains(tokens.peekSymbol(0))) {
      String unit = tokens.readToken().text();
      if (tokens.isAt("to") || Ints.tryParse(text.strip()) == null) {
        throw SqlErrors.createUnsupportedError(
            "an interval qualifier other than one unit after an integer");
      }
      text += " " + unit;
    }
    return new Node.Cast(Node.ofString(text), type);
  }

  private Node parseName() {
    String qualifier = null;
    String name = tokens.readIdentifier();
    for (int depth = 1; tokens.accept("."); depth++) {
      if (depth == 3 && qualifier != null && qualifier.startsWith(RelationName.DATABASE + ".")) {
        qualifier = qualifier.substring(RelationName.DATABASE.length() + 1);
      }
      qualifier = qualifier == null ? name : qualifier + "." + name;
      SqlLimits.checkCount(
          qualifier.length(), 2 * SqlLimits.MAX_IDENTIFIER_LENGTH + 1, "characters in a qualifier");
      if (tokens.accept("*")) {
        return new Node.Star(qualifier);
      }
      name = tokens.readLabel();
    }
    if (!tokens.isAt("(")) {
      return new Node.ColumnName(qualifier, name);
    }
    return parseCall(
        qualifier == null || FUNCTION_SCHEMAS.contains(qualifier) ? name : qualifier + "." + name);
  }

  /** Parses positional and then named arguments, and fills in 0 for the others. */
  private Node parseMakeInterval() {
    Node[] arguments = new Node[INTERVAL_PARAMETERS.size()];
    boolean hasNamedArgument = false;
    for (int count = 0; !tokens.accept(")"); count++) {
      if (count > 0) {
        tokens.expect(",");
      }
      int index = hasNamedArgument ? -1 : count;
      if (tokens.peekSymbol(1).equals("=>")) {
        hasNamedArgument = true;
        index = INTERVAL_PARAMETERS.indexOf(tokens.readLabel());
        tokens.readToken();
      }
      if (index < 0 || index >= arguments.length || arguments[index] != null) {
        throw SqlException.of(
            SqlState.UNDEFINED_FUNCTION,
            "make_interval takes each of %s at most once, with the named arguments last",
            INTERVAL_PARAMETERS);
      }
      arguments[index] = expressions.parseExpression();
    }
    Node zero = new Node.NumberLiteral("0");
    return Node.ofFunction(
        "make_interval", Arrays.stream(arguments).map(node -> node == null ? zero : node).toList());
  }

  private Node parseCall(String name) {
    tokens.expect("(");
    if (name.equals("make_interval")) {
      return parseMakeInterval();
    }
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<Node> arguments;
    if (!distinct && tokens.accept("*")) {
      arguments = List.of(new Node.Star(null));
    } else {
      arguments =
          !distinct && tokens.isAt(")") ? List.of() : tokens.readList(expressions::parseExpression);
    }
    List<OrderItem> order = expressions.parseOrderBy();
    tokens.expect(")");
    boolean withinGroup = order.isEmpty() && tokens.accept("within", "group", "(");
    if (withinGroup) {
      order = expressions.parseOrderBy();
      if (order.isEmpty()) {
        throw tokens.createSyntaxError();
      }
      tokens.expect(")");
    }
    Node filter = null;
    if (tokens.accept("filter", "(", "where")) {
      filter = expressions.parseExpression();
      tokens.expect(")");
    }
    WindowDefinition window =
        tokens.accept("over") ? WindowParser.parseWindow(tokens, expressions) : null;
    return new Node.FunctionCall(name, arguments, distinct, order, withinGroup, filter, window);
  }

  /** Parses a function whose arguments are separated by keywords. */
  private Node parseKeywordCall(String name) {
    tokens.expect("(");
    Node call =
        switch (name) {
          case "extract" -> {
            Node field =
                Node.ofString(
                    tokens.isAt(Token.Kind.STRING) ? tokens.readString() : tokens.readLabel());
            tokens.expect("from");
            yield Node.ofFunction(name, List.of(field, expressions.parseExpression()));
          }
          case "position" -> {
            Node substring = expressions.parseOperand();
            tokens.expect("in");
            yield Node.ofFunction(name, List.of(expressions.parseExpression(), substring));
          }
          case "trim" -> parseTrim();
          default -> parseSubstringArguments(name);
        };
    tokens.expect(")");
    return call;
  }

  private Node parseSubstringArguments(String name) {
    List<Node> arguments = tokens.readList(expressions::parseExpression);
    if (arguments.size() == 1) {
      tokens.rejectKeywords("similar");
      if (name.equals("overlay")) {
        tokens.expect("placing");
        arguments.add(expressions.parseExpression());
      }
      if (tokens.accept("from")) {
        arguments.add(expressions.parseExpression());
      } else if (tokens.isAt("for")) {
        arguments.add(new Node.NumberLiteral("1"));
      }
      if (tokens.accept("for")) {
        arguments.add(expressions.parseExpression());
      }
    }
    return Node.ofFunction(name, arguments);
  }

  private Node parseTrim() {
    String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
    tokens.acceptAny("leading", "trailing", "both");
    boolean hasCharacters = !tokens.accept("from");
    List<Node> arguments = tokens.readList(expressions::parseExpression);
    if (hasCharacters && tokens.accept("from")) {
      arguments.addFirst(expressions.parseExpression());
    }
    return Node.ofFunction(name, arguments);
  }

  private Node parseCase() {
    Node subject = tokens.isAt("when") ? null : expressions.parseExpression();
    List<Node> operands = new ArrayList<>();
    do {
      tokens.expect("when");
      Node condition = expressions.parseExpression();
      operands.add(subject == null ? condition : Node.ofOperation("=", subject, condition));
      tokens.expect("then");
      operands.add(expressions.parseExpression());
    } while (tokens.isAt("when"));
    operands.add(tokens.accept("else") ? expressions.parseExpression() : Node.NULL);
    tokens.expect("end");
    Node conditional = new Node.Operation("case", operands);
    if (subject == null) {
      return conditional;
    }
    tokens.markRepeated(subject);
    return new Node.Shorthand(List.of(subject), conditional);
  }

  private Node parseCast() {
    tokens.expect("(");
    Node operand = expressions.parseExpression();
    tokens.expect("as");
    TypeName type = TypeParser.parseType(tokens);
    tokens.expect(")");
    return new Node.Cast(operand, type);
  }

  private Node parseArray() {
    if (!tokens.accept("[")) {
      return parseSubquery(Node.SubqueryKind.ARRAY);
    }
    if (tokens.accept("]")) {
      return Node.ofString("{}");
    }
    List<Node> elements = tokens.readList(expressions::parseExpression);
    tokens.expect("]");
    return new Node.Operation("array", elements);
  }

  private Node parseSubquery(Node.SubqueryKind kind) {
    return new Node.Subquery(kind, queries.parseParenthesizedQuery());
  }
}
