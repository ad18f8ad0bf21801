package dev.skipline.sql;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;

/** Parses CREATE, ALTER, DROP, RESTORE and PURGE, each after its first keyword. */
final class DefinitionParser {

  private final TokenStream tokens;
  private final QueryParser queries;

  DefinitionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  SqlStatement parseCreate() {
    Boolean isTemporary = new WriteParser(tokens, queries).acceptTableKeywords();
    if (isTemporary != null) {
      return parseCreateTable(isTemporary);
    }
    if (tokens.accept("index")) {
      return parseCreateIndex();
    }
    if (tokens.accept("materialized", "view")) {
      return parseCreateMaterializedView();
    }
    if (tokens.accept("user")) {
      return new UserParser(tokens).parseCreateUser();
    }
    if (tokens.accept("workload", "group")) {
      return new UserParser(tokens).parseCreateGroup();
    }
    throw tokens.createUnsupportedError("CREATE ");
  }

  SqlStatement parseAlter() {
    if (tokens.acceptAny("user", "role")) {
      return new UserParser(tokens).parseAlterUser();
    }
    if (tokens.accept("workload", "group")) {
      return new UserParser(tokens).parseAlterGroup();
    }
    if (tokens.accept("system", "set")) {
      String name = tokens.readRelationName().toString();
      if (!tokens.accept("to")) {
        tokens.expect("=");
      }
      return new SqlStatement.AlterSystem(name, OptionParser.parseValue(tokens));
    }
    if (!tokens.accept("table")) {
      throw tokens.createUnsupportedError("ALTER ");
    }
    boolean ifExists = tokens.accept("if", "exists");
    RelationName table = tokens.readRelationName();
    SqlStatement statement = new SqlStatement.AlterTable(table, ifExists, parseTableAction());
    if (tokens.isAt(",")) {
      throw SqlErrors.createUnsupportedError("ALTER TABLE with more than one action");
    }
    return statement;
  }

  SqlStatement parseDrop() {
    if (tokens.acceptAny("user", "role")) {
      return new SqlStatement.DropUsers(
          tokens.accept("if", "exists"), tokens.readList(tokens::readIdentifier));
    }
    if (tokens.accept("workload", "group")) {
      return new UserParser(tokens).parseDropGroup();
    }
    RelationKind kind;
    if (tokens.accept("table")) {
      kind = RelationKind.TABLE;
    } else if (tokens.accept("index")) {
      kind = RelationKind.INDEX;
      tokens.accept("concurrently");
    } else if (tokens.accept("materialized", "view")) {
      kind = RelationKind.MATERIALIZED_VIEW;
    } else {
      throw tokens.createUnsupportedError("DROP ");
    }
    SqlStatement statement =
        new SqlStatement.DropRelations(
            kind, tokens.accept("if", "exists"), tokens.readList(tokens::readRelationName));
    // A table's indexes and materialized views are always dropped with it.
    tokens.rejectKeywords("restrict");
    tokens.accept("cascade");
    return statement;
  }

  SqlStatement parseRestore() {
    tokens.expect("removal");
    return new SqlStatement.RestoreRemoval(parseRemovalId());
  }

  SqlStatement parsePurge() {
    tokens.expect("removal");
    return new SqlStatement.PurgeRemovals(tokens.readList(this::parseRemovalId));
  }

  private long parseRemovalId() {
    Long id = tokens.isAt(Token.Kind.NUMBER) ? Longs.tryParse(tokens.peekToken(0).text()) : null;
    if (id == null) {
      throw tokens.createSyntaxError();
    }
    tokens.readToken();
    return id;
  }

  private SqlStatement parseCreateTable(boolean isTemporary) {
    WriteParser writes = new WriteParser(tokens, queries);
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    RelationName name = writes.parseNewTableName(isTemporary);
    if (writes.isAtTableAs()) {
      return writes.parseTableAs(name, ifNotExists);
    }
    List<SqlStatement.ColumnDefinition> columns = tokens.readParenthesizedList(this::parseColumn);
    return new SqlStatement.CreateTable(name, ifNotExists, columns, writes.parseTableOptions(name));
  }

  private SqlStatement.ColumnDefinition parseColumn() {
    tokens.rejectKeywords("like");
    rejectConstraint();
    String name = tokens.readIdentifier();
    TypeName type = TypeParser.parseType(tokens);
    boolean isNotNull = !tokens.accept("null") && tokens.accept("not", "null");
    tokens.rejectKeywords("default", "generated", "collate");
    rejectConstraint();
    return new SqlStatement.ColumnDefinition(name, type, isNotNull);
  }

  private void rejectConstraint() {
    if (tokens.acceptAny("constraint", "primary", "unique", "check", "foreign", "references")) {
      throw SqlErrors.createUnsupportedError(
          "a constraint (PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY)");
    }
  }

  private SqlStatement parseCreateIndex() {
    // Every index is built without blocking loads or queries.
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = !ifNotExists && tokens.isAt("on") ? null : tokens.readIdentifier();
    tokens.expect("on");
    RelationName table = tokens.readRelationName();
    if (tokens.accept("using") && !tokens.accept("btree")) {
      throw tokens.createUnsupportedError("index method ");
    }
    List<String> keyColumns = tokens.readParenthesizedList(this::parseIndexKey);
    List<String> includedColumns =
        tokens.accept("include") ? tokens.readParenthesizedList(tokens::readIdentifier) : List.of();
    if (tokens.isAt("where") || tokens.isAt("with")) {
      throw tokens.createUnsupportedError("CREATE INDEX ... ");
    }
    return new SqlStatement.CreateIndex(name, ifNotExists, table, keyColumns, includedColumns);
  }

  private String parseIndexKey() {
    if (tokens.isAt("(") || tokens.peekSymbol(1).equals("(")) {
      throw SqlErrors.createUnsupportedError("an index on an expression");
    }
    String column = tokens.readIdentifier();
    tokens.accept("asc");
    if (tokens.isAt(Token.Kind.WORD)) {
      throw tokens.createUnsupportedError("index key option ");
    }
    return column;
  }

  private SqlStatement parseCreateMaterializedView() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    RelationName name = tokens.readRelationName();
    if (tokens.isAt("(")) {
      throw SqlErrors.createUnsupportedError("a column list of a materialized view");
    }
    Map<String, String> options =
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of();
    for (String option : options.keySet()) {
      if (!option.equals("timezone")) {
        throw SqlErrors.createUnsupportedError("materialized view option " + option);
      }
    }
    tokens.expect("as");
    Token first = tokens.peekToken(0);
    SqlStatement statement =
        new SqlStatement.CreateMaterializedView(
            name,
            ifNotExists,
            options.get("timezone"),
            queries.parseQuery(),
            tokens.getTextFrom(first));
    // pg_dump writes WITH NO DATA, but a view here always reflects its table.
    if (!tokens.accept("with", "no", "data")) {
      tokens.accept("with", "data");
    }
    return statement;
  }

  private SqlStatement.TableAction parseTableAction() {
    if (tokens.accept("add")) {
      tokens.accept("column");
      return new SqlStatement.AddColumn(tokens.accept("if", "not", "exists"), parseColumn());
    }
    if (tokens.accept("discard", "lost", "files")) {
      return new SqlStatement.DiscardLostFiles();
    }
    if (tokens.accept("drop", "load")) {
      return new SqlStatement.DropLoad(tokens.readString());
    }
    if (tokens.peekSymbol(1).equals("(") && tokens.accept("set")) {
      return new SqlStatement.SetOptions(OptionParser.parseOptions(tokens));
    }
    throw tokens.createUnsupportedError("this form of ALTER TABLE ... ");
  }
}
