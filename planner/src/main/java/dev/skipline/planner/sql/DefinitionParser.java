package dev.skipline.planner.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses CREATE, ALTER, DROP, GRANT and REVOKE, each after its first keyword. */
final class DefinitionParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  DefinitionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  SqlStatement parseCreate() {
    if (tokens.accept("table")) {
      return parseCreateTable();
    }
    if (tokens.accept("index")) {
      return parseCreateIndex();
    }
    if (tokens.accept("materialized", "view")) {
      return parseCreateView();
    }
    if (tokens.accept("user")) {
      return new SqlStatement.CreateUser(tokens.readIdentifier(), parsePassword());
    }
    throw tokens.createUnsupportedError("CREATE ");
  }

  SqlStatement parseAlter() {
    if (tokens.acceptAny("user", "role")) {
      String name = tokens.accept("current_user") ? null : tokens.readIdentifier();
      return new SqlStatement.AlterPassword(name, parsePassword());
    }
    if (!tokens.accept("table")) {
      throw tokens.createUnsupportedError("ALTER ");
    }
    boolean ifExists = tokens.accept("if", "exists");
    SqlStatement statement =
        new SqlStatement.AlterTable(tokens.readRelationName(), ifExists, parseTableAction());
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

  SqlStatement parseGrant() {
    Set<User.Privilege> privileges = parsePrivileges("to");
    return new SqlStatement.AlterPrivileges(
        tokens.readList(tokens::readIdentifier), privileges, Set.of());
  }

  SqlStatement parseRevoke() {
    Set<User.Privilege> privileges = parsePrivileges("from");
    return new SqlStatement.AlterPrivileges(
        tokens.readList(tokens::readIdentifier), Set.of(), privileges);
  }

  private Set<User.Privilege> parsePrivileges(String preposition) {
    Set<User.Privilege> privileges = EnumSet.noneOf(User.Privilege.class);
    do {
      String name = tokens.peekSymbol(0);
      if (!tokens.acceptAny("read", "load", "admin") || tokens.isAt("on")) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the privileges are READ, LOAD and ADMIN and apply to all tables, as in GRANT READ TO name");
      }
      privileges.add(User.Privilege.valueOf(name.toUpperCase(Locale.ROOT)));
    } while (tokens.accept(","));
    tokens.expect(preposition);
    return privileges;
  }

  private String parsePassword() {
    tokens.accept("with");
    tokens.accept("login");
    tokens.accept("encrypted");
    if (!tokens.accept("password")) {
      throw tokens.isAt(Token.Kind.WORD)
          ? tokens.createUnsupportedError("user option ")
          : new SqlException(SqlState.SYNTAX_ERROR, "PASSWORD 'text' is required");
    }
    return tokens.readString();
  }

  private SqlStatement parseCreateTable() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    RelationName name = tokens.readRelationName();
    if (tokens.isAt("as")) {
      throw tokens.createUnsupportedError("CREATE TABLE ");
    }
    List<SqlStatement.ColumnDefinition> columns = tokens.readParenthesizedList(this::parseColumn);
    tokens.rejectKeywords("partition", "inherits", "using");
    return new SqlStatement.CreateTable(
        name,
        ifNotExists,
        columns,
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of());
  }

  private SqlStatement.ColumnDefinition parseColumn() {
    tokens.rejectKeywords("like");
    rejectConstraint();
    var column =
        new SqlStatement.ColumnDefinition(tokens.readIdentifier(), TypeParser.parseType(tokens));
    tokens.accept("null");
    tokens.rejectKeywords("default", "generated", "collate");
    rejectConstraint();
    return column;
  }

  private void rejectConstraint() {
    if (tokens.acceptAny(
        "not", "constraint", "primary", "unique", "check", "foreign", "references")) {
      throw SqlErrors.createUnsupportedError(
          "a constraint (NOT NULL, PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY)");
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

  private SqlStatement parseCreateView() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    RelationName name = tokens.readRelationName();
    if (tokens.isAt("(") || tokens.isAt("with")) {
      throw SqlErrors.createUnsupportedError("a column or option list of a materialized view");
    }
    tokens.expect("as");
    Token first = tokens.peekToken(0);
    SqlStatement statement =
        new SqlStatement.CreateView(
            name, ifNotExists, queries.parseQuery(), tokens.getTextFrom(first));
    if (tokens.accept("with", "no", "data")) {
      throw SqlErrors.createUnsupportedError("WITH NO DATA");
    }
    tokens.accept("with", "data");
    return statement;
  }

  private SqlStatement.TableAction parseTableAction() {
    if (tokens.accept("add")) {
      tokens.accept("column");
      return new SqlStatement.AddColumn(tokens.accept("if", "not", "exists"), parseColumn());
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
