package dev.skipline.sql;

import com.google.common.collect.Streams;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that change rows, each after its first keyword. */
final class WriteParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  WriteParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  SqlStatement parseInsert() {
    tokens.expect("into");
    RelationName table = tokens.readRelationName();
    if (tokens.accept("as")) {
      tokens.readIdentifier();
    }
    boolean beginsQuery =
        Set.of("select", "with", "table", "(").contains(tokens.peekSymbol(1))
            || (tokens.peekSymbol(1).equals("values") && tokens.peekSymbol(2).equals("("));
    List<String> columnNames = beginsQuery ? List.of() : tokens.readOptionalColumnList();
    int relationCount = queries.getRelationCount();
    Query query;
    if (columnNames.isEmpty() && tokens.accept("default", "values")) {
      query = Query.of(new QueryBody.Values(List.of(List.of(Node.NULL))));
    } else if (tokens.accept("values")) {
      query =
          queries.continueQuery(
              Query.of(
                  new QueryBody.Values(
                      tokens.readList(() -> tokens.readParenthesizedList(this::parseValue)))));
    } else {
      query = queries.parseQuery();
    }
    if (tokens.isAt("on")) {
      throw SqlErrors.createUnsupportedError("ON CONFLICT");
    }
    tokens.rejectKeywords("returning");
    return new SqlStatement.Insert(
        table, columnNames, query, queries.getRelationCount() > relationCount);
  }

  /** The default of every column is NULL. */
  private Node parseValue() {
    return tokens.accept("default") ? Node.NULL : queries.parseExpression();
  }

  SqlStatement parseDelete() {
    tokens.expect("from");
    RelationName table = parseTarget();
    String alias = parseAlias();
    FromItem using = tokens.accept("using") ? queries.parseFromList() : null;
    return new SqlStatement.ChangeRows(
        table, alias, List.of(), using, parseWhere(), tokens.accept("with", "purge"));
  }

  SqlStatement parseUpdate() {
    RelationName table = parseTarget();
    String alias = parseAlias();
    tokens.expect("set");
    List<SqlStatement.Assignment> assignments =
        tokens.readList(this::parseAssignments).stream().flatMap(List::stream).toList();
    FromItem from = tokens.accept("from") ? queries.parseFromList() : null;
    return new SqlStatement.ChangeRows(table, alias, assignments, from, parseWhere(), false);
  }

  /** Parses {@code a = 1} or {@code (a, b) = (1, 2)}. */
  private List<SqlStatement.Assignment> parseAssignments() {
    List<String> names = tokens.readOptionalColumnList();
    if (names.isEmpty()) {
      String name = tokens.readIdentifier();
      tokens.expect("=");
      return List.of(new SqlStatement.Assignment(name, parseValue()));
    }
    tokens.expect("=");
    tokens.accept("row");
    if (tokens.peekSymbol(1).equals("select")) {
      throw SqlErrors.createUnsupportedError("assigning a subquery to a list of columns");
    }
    List<Node> values = tokens.readParenthesizedList(this::parseValue);
    if (values.size() != names.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
    return Streams.zip(names.stream(), values.stream(), SqlStatement.Assignment::new).toList();
  }

  private @Nullable String parseAlias() {
    return tokens.accept("as") || (tokens.isAtIdentifier() && !tokens.isAt("set"))
        ? tokens.readIdentifier()
        : null;
  }

  private @Nullable Node parseWhere() {
    Node where = tokens.accept("where") ? queries.parseExpression() : null;
    tokens.rejectKeywords("returning");
    return where;
  }

  SqlStatement parseTruncate() {
    tokens.accept("table");
    List<RelationName> tables = tokens.readList(this::parseTarget);
    // There are no sequences or foreign keys, so these clauses have no effect.
    if (tokens.acceptAny("restart", "continue")) {
      tokens.expect("identity");
    }
    tokens.acceptAny("cascade", "restrict");
    return new SqlStatement.Truncate(tables);
  }

  private RelationName parseTarget() {
    tokens.accept("only");
    return tokens.readRelationName();
  }
}
