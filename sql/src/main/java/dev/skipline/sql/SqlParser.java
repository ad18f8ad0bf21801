package dev.skipline.sql;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses SQL text in one pass. journal/sql-parser.md explains why it is not a library. */
public final class SqlParser {
  private final TokenStream tokens;
  private final QueryParser queries;
  private final DefinitionParser definitions;

  private SqlParser(String sql) {
    tokens = new TokenStream(sql);
    queries = new QueryParser(tokens);
    definitions = new DefinitionParser(tokens, queries);
  }

  /** Receives a statement's text with any password redacted, and its greatest parameter number. */
  public interface StatementFactory<T> {
    T createStatement(
        String text, SqlStatement tree, int parameterCount, boolean hasRepeatedParameter);
  }

  /** Parses statements separated by semicolons. */
  public static <T> List<T> parseStatements(String sql, StatementFactory<T> factory) {
    SqlParser parser = new SqlParser(sql);
    TokenStream tokens = parser.tokens;
    List<T> statements = new ArrayList<>(1);
    while (!tokens.isAt(Token.Kind.END)) {
      if (tokens.accept(";")) {
        continue;
      }
      Token first = tokens.peekToken(0);
      SqlStatement statement = parser.parseStatement();
      if (!tokens.isAt(";") && !tokens.isAt(Token.Kind.END)) {
        throw tokens.createSyntaxError();
      }
      String text =
          hasPassword(statement) ? redactPassword(sql, first, tokens) : tokens.getTextFrom(first);
      statements.add(
          factory.createStatement(
              text, statement, tokens.takeParameterCount(), tokens.takeHasRepeatedParameter()));
    }
    return statements;
  }

  private static boolean hasPassword(SqlStatement statement) {
    return (statement instanceof SqlStatement.CreateUser create
            && create.options().password() != null)
        || (statement instanceof SqlStatement.AlterUser alter
            && alter.options().password() != null);
  }

  /** Returns the text of the statement that has just ended, up to its first string. */
  private static String redactPassword(String sql, Token first, TokenStream tokens) {
    int end = first.start();
    for (int offset = -1; tokens.peekToken(offset).start() > first.start(); offset--) {
      Token token = tokens.peekToken(offset);
      end = token.kind() == Token.Kind.STRING ? token.start() : end;
    }
    return sql.substring(first.start(), end) + "'<redacted>'";
  }

  public static Query parseQuery(String sql) {
    return parseFully(sql, parser -> parser.queries.parseQuery());
  }

  public static ViewText parseViewText(String sql) {
    return parseFully(
        sql, parser -> new ViewText(sql, parser.queries.parseQuery(), parser.queries.references));
  }

  public static TypeName parseType(String sql) {
    return parseFully(sql, parser -> TypeParser.parseType(parser.tokens));
  }

  public static RelationName parseRelationName(String sql) {
    return parseFully(sql, parser -> parser.tokens.readRelationName());
  }

  public static List<String> parseNames(String sql, String separator) {
    return parseFully(sql, parser -> parser.tokens.readList(parser.tokens::readLabel, separator));
  }

  private static <T> T parseFully(String sql, Function<SqlParser, T> rule) {
    SqlParser parser = new SqlParser(sql);
    T result = rule.apply(parser);
    if (!parser.tokens.isAt(Token.Kind.END)) {
      throw parser.tokens.createSyntaxError();
    }
    return result;
  }

  private SqlStatement parseStatement() {
    if (queries.isAtQuery() || tokens.isAt("(")) {
      return queries.parseQueryStatement();
    }
    Supplier<SqlStatement> rule =
        switch (tokens.peekSymbol(0)) {
          case "explain" -> this::parseExplain;
          case "copy" -> this::parseCopy;
          case "create" -> definitions::parseCreate;
          case "alter" -> definitions::parseAlter;
          case "drop" -> definitions::parseDrop;
          case "comment" -> new NamespaceParser(tokens, queries)::parseComment;
          case "restore" -> definitions::parseRestore;
          case "purge" -> definitions::parsePurge;
          case "grant" -> () -> new AccessParser(tokens).parseGrant(false);
          case "reassign" -> new AccessParser(tokens)::parseReassign;
          case "revoke" -> () -> new AccessParser(tokens).parseGrant(true);
          case "set" -> this::parseSet;
          case "reset" ->
              () ->
                  tokens.accept("all")
                      ? new SqlStatement.ResetAll()
                      : new SqlStatement.SetSetting(
                          OptionParser.parseSettingName(tokens), null, false, "RESET");
          case "show" ->
              () ->
                  new SqlStatement.Show(
                      tokens.accept("all") ? null : OptionParser.parseSettingName(tokens));
          case "begin" -> () -> parseBegin("BEGIN");
          case "start" -> () -> parseBegin("START TRANSACTION");
          case "commit", "end" -> () -> parseTransactionEnd(new SqlStatement.Commit());
          case "rollback", "abort" -> this::parseRollback;
          case "savepoint" -> () -> new SqlStatement.CreateSavepoint(tokens.readIdentifier());
          case "release" -> () -> new SqlStatement.ReleaseSavepoint(parseSavepointName());
          case "declare" -> new CursorParser(tokens, queries)::parseDeclare;
          case "fetch" -> () -> new CursorParser(tokens, queries).parseFetch(false);
          case "move" -> () -> new CursorParser(tokens, queries).parseFetch(true);
          case "close" -> new CursorParser(tokens, queries)::parseClose;
          case "lock" -> this::parseLock;
          case "refresh" -> this::parseRefresh;
          case "unlisten" -> this::parseUnlisten;
          case "discard" -> this::parseDiscard;
          case "prepare" -> this::parsePrepare;
          case "execute" -> this::parseExecute;
          case "deallocate" -> this::parseDeallocate;
          case "insert" -> new WriteParser(tokens, queries)::parseInsert;
          case "truncate" -> new WriteParser(tokens, queries)::parseTruncate;
          case "delete" -> new WriteParser(tokens, queries)::parseDelete;
          case "update", "merge" ->
              throw SqlException.of(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "%s is not supported; use DELETE and INSERT in one transaction",
                  Ascii.toUpperCase(tokens.peekSymbol(0)));
          case "analyze",
              "call",
              "checkpoint",
              "cluster",
              "do",
              "import",
              "listen",
              "load",
              "notify",
              "reindex",
              "security",
              "vacuum" ->
              throw tokens.createUnsupportedError("");
          default -> throw tokens.createSyntaxError();
        };
    tokens.readToken();
    return rule.get();
  }

  private SqlStatement parseExplain() {
    Map<String, String> options = new HashMap<>();
    if (tokens.isAt("(")
        && !Set.of("select", "with", "values", "(").contains(tokens.peekSymbol(1))) {
      options = OptionParser.parseOptions(tokens);
    } else if (tokens.acceptAny("analyze", "analyse")) {
      options.put("analyze", "true");
    }
    if (tokens.accept("verbose")) {
      options.put("verbose", "true");
    }
    return new SqlStatement.Explain(queries.parseQuery(), options);
  }

  private SqlStatement parseCopy() {
    if (tokens.isAt("(")) {
      return parseCopyTo(queries.parseParenthesizedQuery());
    }
    RelationName table = tokens.readRelationName();
    List<String> columnNames = tokens.readOptionalColumnList();
    if (!tokens.accept("from")) {
      return parseCopyTo(Query.ofTable(table, columnNames));
    }
    expectClientStream("stdin");
    Map<String, String> options = OptionParser.parseCopyOptions(tokens);
    if (tokens.isAt("where")) {
      throw tokens.createUnsupportedError("COPY ... ");
    }
    return new SqlStatement.CopyFrom(table, columnNames, options);
  }

  private SqlStatement parseCopyTo(Query query) {
    tokens.expect("to");
    expectClientStream("stdout");
    return new SqlStatement.CopyTo(query, OptionParser.parseCopyOptions(tokens));
  }

  private void expectClientStream(String stream) {
    if (tokens.isAt(Token.Kind.STRING) || tokens.isAt("program")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY with a server file or program is not supported; use STDIN, STDOUT or psql's \\copy");
    }
    tokens.expect(stream);
  }

  private SqlStatement parseSet() {
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      return new SqlStatement.SetTransaction(parseTransactionModes("default_"), false);
    }
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("transaction")) {
      return new SqlStatement.SetTransaction(parseTransactionModes(""), true);
    }
    if (tokens.accept("authorization") || tokens.accept("session", "authorization")) {
      return new SqlStatement.SetSetting(
          "session_authorization",
          tokens.accept("default") ? null : OptionParser.parseValue(tokens),
          local,
          "SET");
    }
    if (tokens.isAt("constraints")) {
      throw tokens.createUnsupportedError("SET ");
    }
    return OptionParser.parseAssignment(tokens, local);
  }

  private SqlStatement parseBegin(String tag) {
    tokens.acceptAny("work", "transaction");
    return new SqlStatement.Begin(parseTransactionModes(""), tag);
  }

  /** Returns transaction modes as settings whose names begin with {@code prefix}. */
  private Map<String, String> parseTransactionModes(String prefix) {
    Map<String, String> settings = new LinkedHashMap<>();
    while (tokens.isAt(Token.Kind.WORD)) {
      if (tokens.accept("isolation", "level")) {
        String level =
            tokens.accept("serializable")
                ? "serializable"
                : tokens.readLabel() + " " + tokens.readLabel();
        settings.put(prefix + "transaction_isolation", level);
      } else if (tokens.accept("read", "only")) {
        settings.put(prefix + "transaction_read_only", "on");
      } else if (tokens.accept("read", "write")) {
        settings.put(prefix + "transaction_read_only", "off");
      } else if (!tokens.accept("not", "deferrable")) {
        throw tokens.createUnsupportedError("transaction mode ");
      }
      tokens.accept(",");
    }
    return settings;
  }

  private SqlStatement parseTransactionEnd(SqlStatement statement) {
    tokens.acceptAny("work", "transaction");
    if (tokens.accept("and", "chain")) {
      throw SqlErrors.createUnsupportedError("AND CHAIN");
    }
    return statement;
  }

  private SqlStatement parseRollback() {
    SqlStatement rollback = parseTransactionEnd(new SqlStatement.Rollback());
    return tokens.accept("to")
        ? new SqlStatement.RollbackToSavepoint(parseSavepointName())
        : rollback;
  }

  private String parseSavepointName() {
    tokens.accept("savepoint");
    return tokens.readIdentifier();
  }

  private SqlStatement parseLock() {
    tokens.accept("table");
    var _ = tokens.readList(tokens::readRelationName);
    if (!tokens.accept("in", "access", "share", "mode")) {
      throw SqlErrors.createUnsupportedError("LOCK in a mode other than ACCESS SHARE");
    }
    tokens.accept("nowait");
    return new SqlStatement.NoOperation("LOCK TABLE");
  }

  /** A materialized view always reflects its table. */
  private SqlStatement parseRefresh() {
    tokens.expect("materialized");
    tokens.expect("view");
    tokens.accept("concurrently");
    var _ = tokens.readRelationName();
    if (tokens.accept("with", "no", "data")) {
      throw SqlErrors.createUnsupportedError("REFRESH MATERIALIZED VIEW ... WITH NO DATA");
    }
    tokens.accept("with", "data");
    return new SqlStatement.NoOperation("REFRESH MATERIALIZED VIEW");
  }

  private SqlStatement parseUnlisten() {
    if (!tokens.accept("*")) {
      var _ = tokens.readIdentifier();
    }
    return new SqlStatement.NoOperation("UNLISTEN");
  }

  private SqlStatement parseDiscard() {
    if (tokens.acceptAny("temp", "temporary")) {
      return new SqlStatement.DiscardTemporary();
    }
    if (!tokens.accept("all")) {
      throw tokens.createUnsupportedError("DISCARD ");
    }
    return new SqlStatement.DiscardAll();
  }

  private SqlStatement parsePrepare() {
    tokens.rejectKeywords("transaction");
    String name = tokens.readIdentifier();
    List<TypeName> types =
        tokens.isAt("(")
            ? tokens.readParenthesizedList(() -> TypeParser.parseType(tokens))
            : List.of();
    tokens.expect("as");
    tokens.rejectKeywords("insert", "update", "delete", "merge");
    Token first = tokens.peekToken(0);
    var _ = queries.parseQuery();
    return new SqlStatement.Prepare(name, types, tokens.getTextFrom(first));
  }

  private SqlStatement parseExecute() {
    String name = tokens.readIdentifier();
    List<Optional<String>> values =
        tokens.isAt("(") ? tokens.readParenthesizedList(this::parseLiteral) : List.of();
    return new SqlStatement.ExecutePrepared(
        name, values.stream().<@Nullable String>map(value -> value.orElse(null)).toList());
  }

  private Optional<String> parseLiteral() {
    int length = tokens.isAt("-") || tokens.isAt("+") ? 2 : 1;
    boolean isNumber = tokens.peekToken(length - 1).kind() == Token.Kind.NUMBER;
    boolean isLiteral =
        isNumber
            || tokens.isAt(Token.Kind.STRING)
            || Stream.of("null", "true", "false").anyMatch(tokens::isAt);
    if (!isLiteral || !Set.of(",", ")").contains(tokens.peekSymbol(length))) {
      throw SqlErrors.createUnsupportedError("an argument of EXECUTE that is no literal");
    }
    if (tokens.accept("null")) {
      return Optional.empty();
    }
    String text = OptionParser.parseValue(tokens);
    // The parameter gets the value of a number, not its spelling.
    return Optional.of(
        isNumber
            ? TextFormat.UTC.formatValue(
                DataType.NUMERIC, TextFormat.UTC.parseValue(DataType.NUMERIC, text))
            : text);
  }

  private SqlStatement parseDeallocate() {
    tokens.accept("prepare");
    return new SqlStatement.Deallocate(tokens.accept("all") ? null : tokens.readIdentifier());
  }

  /**
   * Returns {@code sql} without comments, and with {@code ?} for each string and number. Text that
   * has no valid tokens becomes a single {@code ?}.
   */
  public static String redactLiterals(String sql) {
    StringBuilder text = new StringBuilder();
    int end = 0;
    try {
      for (Token token : Lexer.readTokens(sql)) {
        boolean isLiteral = token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER;
        text.append(token.start() > end ? " " : "")
            .append(isLiteral ? "?" : sql.substring(token.start(), token.end()));
        end = token.end();
      }
    } catch (SqlException _) {
      return "?";
    }
    return text.toString().strip();
  }
}
