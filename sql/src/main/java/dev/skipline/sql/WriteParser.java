package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that add or remove rows, each after its first keyword. */
record WriteParser(TokenStream tokens, QueryParser queries) {
  SqlStatement.Insert parseInsert() {
    tokens.expect("into");
    RelationName table = tokens.readRelationName();
    if (tokens.accept("as")) {
      tokens.readIdentifier();
    }
    List<String> columnNames =
        isAtParenthesizedQuery() ? List.of() : tokens.readOptionalColumnList();
    tokens.rejectKeywords("overriding");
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

  private boolean isAtParenthesizedQuery() {
    return Set.of("select", "with", "table", "(").contains(tokens.peekSymbol(1))
        || (tokens.peekSymbol(1).equals("values") && tokens.peekSymbol(2).equals("("));
  }

  /** The default of every column is NULL. */
  private Node parseValue() {
    return tokens.accept("default") ? Node.NULL : queries.parseExpression();
  }

  SqlStatement.Delete parseDelete() {
    tokens.expect("from");
    tokens.accept("only");
    RelationName table = tokens.readRelationName();
    String alias = tokens.accept("as") || tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
    FromItem using = tokens.accept("using") ? queries.parseFromList() : null;
    if (tokens.accept("where", "current", "of")) {
      throw SqlErrors.createUnsupportedError("WHERE CURRENT OF");
    }
    Node where = tokens.accept("where") ? queries.parseExpression() : null;
    tokens.rejectKeywords("returning");
    return new SqlStatement.Delete(table, alias, using, where, tokens.accept("with", "purge"));
  }

  SqlStatement parseTruncate() {
    tokens.accept("table");
    List<RelationName> tables =
        tokens.readList(() -> {
          tokens.accept("only");
          return tokens.readRelationName();
        });
    // There are no sequences or foreign keys, so these clauses have no effect.
    if (tokens.acceptAny("restart", "continue")) {
      tokens.expect("identity");
    }
    tokens.acceptAny("cascade", "restrict");
    return new SqlStatement.Truncate(tables);
  }

  /** Whether the tokens after the name of a new table are those of CREATE TABLE AS. */
  boolean isAtTableAs() {
    return !tokens.isAt("(") || Set.of(",", ")").contains(tokens.peekSymbol(2));
  }

  /** Parses CREATE TABLE AS after the table's name. */
  SqlStatement parseTableAs(RelationName name, boolean ifNotExists) {
    List<String> columnNames = tokens.readOptionalColumnList();
    Map<String, String> options = parseTableOptions(name);
    tokens.expect("as");
    tokens.rejectKeywords("execute");
    Query query = queries.parseQuery();
    boolean hasData = !tokens.accept("with", "no", "data");
    if (hasData) {
      tokens.accept("with", "data");
    }
    return new SqlStatement.CreateTableAs(name, ifNotExists, columnNames, options, query, hasData);
  }

  /** Parses the clauses that follow the columns of a new table. */
  Map<String, String> parseTableOptions(RelationName name) {
    tokens.rejectKeywords("partition", "inherits", "using", "of");
    Map<String, String> options =
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of();
    if (tokens.accept("on", "commit")) {
      if (!name.isTemporary()) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
      }
      if (!tokens.accept("preserve", "rows")) {
        throw tokens.createUnsupportedError("ON COMMIT ");
      }
    }
    return options;
  }

  /**
   * Consumes {@code [[GLOBAL | LOCAL] TEMP[ORARY] | UNLOGGED] TABLE}, and returns whether the table
   * is temporary; null before other tokens.
   */
  @Nullable Boolean acceptTableKeywords() {
    for (String keyword : List.of("temp", "temporary")) {
      if (tokens.accept(keyword, "table")
          || tokens.accept("local", keyword, "table")
          || tokens.accept("global", keyword, "table")) {
        return true;
      }
    }
    return (tokens.accept("table") || tokens.accept("unlogged", "table")) ? false : null;
  }

  /** Parses the target of SELECT INTO. */
  RelationName parseIntoTarget() {
    Boolean isTemporary = acceptTableKeywords();
    if (isTemporary != null) {
      return parseNewTableName(isTemporary);
    }
    Token next = tokens.peekToken(1);
    // TEMP is not reserved, so it may be the name.
    boolean precedesName =
        next.kind() == Token.Kind.QUOTED_IDENTIFIER
            || (next.kind() == Token.Kind.WORD && !Identifiers.isReserved(next.getSymbol()));
    return parseNewTableName(
        precedesName && !tokens.accept("unlogged") && tokens.acceptAny("temp", "temporary"));
  }

  /** The name of a temporary table gets the schema pg_temp. */
  RelationName parseNewTableName(boolean isTemporary) {
    RelationName name = tokens.readRelationName();
    if (!isTemporary) {
      return name;
    }
    if (name.schema() != null && !name.isTemporary()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    return new RelationName(RelationName.TEMPORARY_SCHEMA, name.name());
  }
}
