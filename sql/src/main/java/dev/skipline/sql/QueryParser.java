package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.sql.QueryBody.SetOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses queries and their FROM clauses. */
final class QueryParser {
  private final TokenStream tokens;

  final List<ViewText.Reference> references = new ArrayList<>();

  private final ExpressionParser expressions;
  private final Map<String, Integer> referenceCounts = new HashMap<>();

  private int queryDepth;

  /** Whether the next SELECT of the outermost query may have INTO. */
  private boolean allowsInto;

  /** Makes the statement of an outermost query that is part of INSERT or SELECT INTO. */
  private Function<Query, SqlStatement> statementFactory = query -> query;

  QueryParser(TokenStream tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
  }

  Node parseExpression() {
    return expressions.parseExpression();
  }

  /** Returns how many references to relations have been parsed. */
  int getRelationCount() {
    return references.size();
  }

  /** Parses a query, SELECT INTO or WITH ... INSERT. */
  SqlStatement parseQueryStatement() {
    allowsInto = true;
    statementFactory = query -> query;
    Query query = parseQuery();
    allowsInto = false;
    return statementFactory.apply(query);
  }

  private Query parseInsertSource() {
    allowsInto = false;
    SqlStatement.Insert insert = new WriteParser(tokens, this).parseInsert();
    statementFactory =
        query -> new SqlStatement.Insert(insert.table(), insert.columnNames(), query, true);
    return insert.query();
  }

  private void parseInto() {
    boolean isAllowed = allowsInto && queryDepth == 1;
    if (tokens.accept("into")) {
      if (!isAllowed) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
      }
      RelationName name = new WriteParser(tokens, this).parseIntoTarget();
      statementFactory =
          query -> new SqlStatement.CreateTableAs(name, false, List.of(), Map.of(), query, true);
    }
    allowsInto &= !isAllowed;
  }

  boolean isAtQuery() {
    return switch (tokens.peekSymbol(0)) {
      case "select", "with", "table" -> true;
      case "values" -> tokens.peekSymbol(1).equals("(");
      default -> false;
    };
  }

  Query parseQuery() {
    tokens.enterNesting();
    queryDepth++;
    List<Query.CommonTable> commonTables = List.of();
    if (tokens.accept("with")) {
      if (tokens.accept("recursive")) {
        Map<String, Integer> earlierCounts = Map.copyOf(referenceCounts);
        commonTables = tokens.readList(() -> parseRecursiveTable(earlierCounts));
      } else {
        commonTables = tokens.readList(this::parseCommonTable);
      }
    }
    Query query =
        allowsInto && queryDepth == 1 && tokens.accept("insert")
            ? parseInsertSource()
            : continueQuery(parseTerm());
    queryDepth--;
    tokens.exitNesting();
    if (commonTables.isEmpty()) {
      return query;
    }
    checkSingleClause(query.commonTables().isEmpty(), "WITH");
    SqlLimits.checkDepth(commonTables.size());
    if (commonTables.stream().map(Query.CommonTable::name).distinct().count()
        < commonTables.size()) {
      throw new SqlException(SqlState.DUPLICATE_ALIAS, "WITH query name specified more than once");
    }
    return new Query(
        commonTables.stream().map(this::resolveSharing).toList(),
        query.body(),
        query.order(),
        query.limit(),
        query.offset());
  }

  Query parseParenthesizedQuery() {
    tokens.expect("(");
    Query query = parseQuery();
    tokens.expect(")");
    return query;
  }

  /** Parses the set operations, ORDER BY, LIMIT and OFFSET that follow {@code firstTerm}. */
  Query continueQuery(Query firstTerm) {
    Query query = parseUnions(parseIntersections(firstTerm));
    List<OrderItem> order = expressions.parseOrderBy();
    checkSingleClause(order.isEmpty() || query.order().isEmpty(), "ORDER BY");
    Node limit = query.limit();
    Node offset = query.offset();
    while (true) {
      if (tokens.accept("limit")) {
        checkSingleClause(limit == null, "LIMIT");
        limit = tokens.accept("all") ? Node.NULL : expressions.parseExpression();
      } else if (tokens.accept("fetch", "first") || tokens.accept("fetch", "next")) {
        checkSingleClause(limit == null, "LIMIT");
        limit = parseFetchCount();
      } else if (tokens.accept("offset")) {
        checkSingleClause(offset == null, "OFFSET");
        offset = expressions.parseExpression();
        tokens.acceptAny("row", "rows");
      } else if (tokens.accept("for")) {
        throw tokens.createUnsupportedError("FOR ");
      } else {
        return new Query(
            query.commonTables(),
            query.body(),
            order.isEmpty() ? query.order() : order,
            limit,
            offset);
      }
    }
  }

  private Node parseFetchCount() {
    Node count =
        tokens.isAt("row") || tokens.isAt("rows")
            ? new Node.NumberLiteral("1")
            : expressions.parseOperand();
    if (!tokens.acceptAny("row", "rows")) {
      throw tokens.createSyntaxError();
    }
    if (tokens.accept("with")) {
      throw tokens.createUnsupportedError("FETCH WITH ");
    }
    tokens.expect("only");
    return count;
  }

  private static void checkSingleClause(boolean isFirst, String clause) {
    if (!isFirst) {
      throw SqlException.of(SqlState.SYNTAX_ERROR, "multiple %s clauses not allowed", clause);
    }
  }

  private Query.CommonTable parseCommonTable() {
    String name = tokens.readIdentifier();
    List<String> columnNames = tokens.readOptionalColumnList();
    tokens.expect("as");
    Query.Sharing sharing = Query.Sharing.IF_NEEDED;
    if (tokens.accept("materialized")) {
      sharing = Query.Sharing.ALWAYS;
    } else if (tokens.accept("not", "materialized")) {
      sharing = Query.Sharing.IF_VOLATILE;
    }
    return new Query.CommonTable(name, columnNames, sharing, parseParenthesizedQuery());
  }

  /** {@code earlierCounts} holds the reference counts at the start of the WITH clause. */
  private Query.CommonTable parseRecursiveTable(Map<String, Integer> earlierCounts) {
    String name = tokens.peekToken(0).text();
    int earlierCount = earlierCounts.getOrDefault(name, 0);
    if (referenceCounts.getOrDefault(name, 0) > earlierCount) {
      throw SqlErrors.createUnsupportedError(
          "a reference to the later WITH query \"" + name + "\"");
    }
    Query.CommonTable table = parseCommonTable();
    tokens.rejectKeywords("search", "cycle");
    return switch (referenceCounts.getOrDefault(name, 0) - earlierCount) {
      case 0 -> table;
      case 1 ->
          new Query.CommonTable(name, table.columnNames(), Query.Sharing.RECURSIVE, table.query());
      default ->
          throw SqlException.of(
              SqlState.INVALID_RECURSION,
              "recursive reference to query \"%s\" must not appear more than once",
              name);
    };
  }

  /** Counting the references to other tables of the same name can only cause needless sharing. */
  private Query.CommonTable resolveSharing(Query.CommonTable table) {
    return table.sharing() != Query.Sharing.ALWAYS
            && table.sharing() != Query.Sharing.RECURSIVE
            && referenceCounts.getOrDefault(table.name(), 0) <= 1
        ? new Query.CommonTable(
            table.name(), table.columnNames(), Query.Sharing.SINGLE_REFERENCE, table.query())
        : table;
  }

  private RelationName parseTableReference() {

    RelationName name = tokens.readRelationName();
    if (name.schema() == null) {
      referenceCounts.merge(name.name(), 1, Integer::sum);
    }
    return name;
  }

  private Query parseUnions(Query first) {
    return parseSetOperations(first, () -> parseIntersections(parseTerm()), "union", "except");
  }

  private Query parseIntersections(Query first) {
    return parseSetOperations(first, this::parseTerm, "intersect");
  }

  /** A run of one operator becomes one node, so that a long UNION ALL does not nest. */
  private Query parseSetOperations(Query first, Supplier<Query> operandParser, String... keywords) {
    Query result = first;
    SetOperator next = parseSetOperator(keywords);
    while (next != null) {
      SetOperator operator = next;
      List<Query> operands = new ArrayList<>(List.of(result));
      while (next == operator) {
        operands.add(operandParser.get());
        next = parseSetOperator(keywords);
      }
      result = Query.of(new QueryBody.SetOperation(operator, operands));
    }
    return result;
  }

  private @Nullable SetOperator parseSetOperator(String... keywords) {
    String keyword = tokens.peekSymbol(0);
    if (!tokens.acceptAny(keywords)) {
      return null;
    }
    boolean all = !tokens.accept("distinct") && tokens.accept("all");
    return SetOperator.valueOf(keyword.toUpperCase(Locale.ROOT) + (all ? "_ALL" : ""));
  }

  private Query parseTerm() {
    if (tokens.accept("select")) {
      return Query.of(parseSelect());
    }
    if (tokens.accept("values")) {
      return Query.of(
          new QueryBody.Values(
              tokens.readList(() -> tokens.readParenthesizedList(expressions::parseExpression))));
    }
    int start = tokens.peekToken(0).start();
    if (tokens.accept("table")) {
      RelationName name = parseTableReference();
      references.add(
          new ViewText.Reference(name, start, tokens.peekToken(-1).end(), true, null, List.of()));
      return Query.ofTable(name, List.of());
    }
    if (tokens.isAt("insert")) {
      throw SqlErrors.createUnsupportedError("INSERT inside another statement");
    }
    tokens.rejectKeywords("update", "delete", "merge");
    return parseParenthesizedQuery();
  }

  private QueryBody parseSelect() {
    List<Node> distinctOn =
        tokens.accept("distinct", "on")
            ? tokens.readParenthesizedList(expressions::parseExpression)
            : List.of();
    boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
    List<QueryBody.SelectItem> items =
        !distinct && (tokens.isAt("from") || tokens.isAt("where") || tokens.isAt(")"))
            ? List.of()
            : tokens.readList(this::parseSelectItem);
    parseInto();
    FromItem from = tokens.accept("from") ? parseFromList() : null;
    Node where = tokens.accept("where") ? expressions.parseExpression() : null;
    QueryBody.GroupBy groupBy =
        tokens.accept("group", "by") ? new GroupByParser(tokens, expressions).parseGroupBy() : null;
    Node having = tokens.accept("having") ? expressions.parseExpression() : null;
    Map<String, WindowDefinition> windows = tokens.accept("window") ? parseWindows() : Map.of();
    return new QueryBody.Select(distinct, distinctOn, items, from, where, groupBy, having, windows);
  }

  private QueryBody.SelectItem parseSelectItem() {
    if (tokens.accept("*")) {
      return new QueryBody.SelectItem(new Node.Star(null), null);
    }
    Node expression = expressions.parseExpression();
    return new QueryBody.SelectItem(
        expression, tokens.accept("as") || tokens.isAtIdentifier() ? tokens.readLabel() : null);
  }

  private Map<String, WindowDefinition> parseWindows() {
    Map<String, WindowDefinition> windows = new LinkedHashMap<>();
    do {
      String name = tokens.readIdentifier();
      tokens.expect("as");
      if (windows.put(name, WindowParser.parseWindow(tokens, expressions).resolveBase(windows))
          != null) {
        throw SqlException.of(SqlState.WINDOWING_ERROR, "window \"%s\" is already defined", name);
      }
    } while (tokens.accept(","));
    return windows;
  }

  FromItem parseFromList() {
    FromItem from = parseJoins();
    while (tokens.accept(",")) {
      from = new FromItem.Join(JoinKind.INNER, from, parseJoins(), null, List.of());
    }
    return from;
  }

  private FromItem parseJoins() {
    tokens.enterNesting();
    FromItem left = parseAliasedItem();
    while (true) {
      tokens.rejectKeywords("natural", "tablesample");
      if (tokens.accept("cross", "join")) {
        left = new FromItem.Join(JoinKind.INNER, left, parseAliasedItem(), null, List.of());
        continue;
      }
      JoinKind kind = parseJoinKind();
      if (kind == null) {
        tokens.exitNesting();
        return left;
      }
      FromItem right = parseJoins();
      if (tokens.accept("using")) {
        left =
            new FromItem.Join(
                kind, left, right, null, tokens.readParenthesizedList(tokens::readIdentifier));
      } else {
        tokens.expect("on");
        left = new FromItem.Join(kind, left, right, expressions.parseExpression(), List.of());
      }
    }
  }

  private @Nullable JoinKind parseJoinKind() {
    if (tokens.accept("join") || tokens.accept("inner", "join")) {
      return JoinKind.INNER;
    }
    JoinKind kind =
        switch (tokens.peekSymbol(0)) {
          case "left" -> JoinKind.LEFT;
          case "right" -> JoinKind.RIGHT;
          case "full" -> JoinKind.FULL;
          default -> null;
        };
    if (kind != null) {
      tokens.readToken();
      tokens.accept("outer");
      tokens.expect("join");
    }
    return kind;
  }

  private FromItem parseAliasedItem() {
    Token first = tokens.peekToken(0);
    FromItem item = parseFromPrimary();
    String alias = tokens.accept("as") || tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
    List<String> columnNames = alias == null ? List.of() : tokens.readOptionalColumnList();
    // A name in parentheses has already been recorded.
    if (item instanceof FromItem.Named(RelationName name) && !first.getSymbol().equals("(")) {
      references.add(
          new ViewText.Reference(
              name, first.start(), tokens.peekToken(-1).end(), false, alias, columnNames));
    }
    return alias == null ? item : new FromItem.Aliased(item, alias, columnNames);
  }

  private FromItem parseFromPrimary() {
    if (tokens.accept("lateral")) {
      if (tokens.isAt("(")) {
        return new FromItem.Lateral(parseParenthesizedQuery());
      }
      if (!isAtFunction()) {
        throw tokens.createSyntaxError();
      }
    }
    if (tokens.accept("(")) {
      FromItem item = isAtQuery() ? new FromItem.Derived(parseQuery()) : parseParenthesizedJoin();
      tokens.expect(")");
      return item;
    }
    if (isAtFunction()) {
      if (!(expressions.parsePrimary() instanceof Node.FunctionCall call)) {
        throw tokens.createSyntaxError();
      }
      return new FromItem.TableFunction(call, tokens.accept("with", "ordinality"));
    }
    // No table has descendants, so ONLY selects the same rows.
    tokens.accept("only");
    return new FromItem.Named(parseTableReference());
  }

  private boolean isAtFunction() {
    return tokens.peekSymbol(tokens.peekSymbol(1).equals(".") ? 3 : 1).equals("(");
  }

  private FromItem parseParenthesizedJoin() {
    FromItem item = parseJoins();
    return item instanceof FromItem.Derived(Query first)
        ? new FromItem.Derived(continueQuery(first))
        : item;
  }
}
