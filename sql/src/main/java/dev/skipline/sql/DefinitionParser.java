package dev.skipline.sql;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.skipline.core.schema.LearnedProjection;
import java.util.List;

/** Parses CREATE, ALTER, DROP, RESTORE and PURGE, each after its first keyword. */
final class DefinitionParser {

  private final TokenStream tokens;
  private final QueryParser queries;
  private final NamespaceParser namespaces;

  DefinitionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    namespaces = new NamespaceParser(tokens, queries);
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
    if (tokens.accept("view")) {
      return namespaces.parseCreateView(false);
    }
    if (tokens.accept("or", "replace", "view")) {
      return namespaces.parseCreateView(true);
    }
    if (tokens.accept("schema")) {
      return namespaces.parseCreateSchema();
    }
    if (tokens.isAt("user") || tokens.isAt("role")) {
      return new UserParser(tokens).parseCreateUser(tokens.readLabel().equals("user"));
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
    if (tokens.accept("default", "privileges")) {
      return new AccessParser(tokens).parseDefaultPrivileges();
    }
    if (tokens.accept("system", "set")) {
      String name = tokens.readRelationName().toString();
      if (!tokens.accept("to")) {
        tokens.expect("=");
      }
      return new SqlStatement.AlterSystem(name, OptionParser.parseValue(tokens));
    }
    if (tokens.accept("schema")) {
      return namespaces.parseAlterSchema();
    }
    RelationKind kind = namespaces.acceptRelationKind();
    if (kind == null) {
      throw tokens.createUnsupportedError("ALTER ");
    }
    boolean ifExists = tokens.accept("if", "exists");
    tokens.accept("only");
    RelationName table = tokens.readRelationName();
    if (tokens.accept("owner", "to")) {
      return new SqlStatement.ChangeAccess(
          new AccessStatement.SetRelationOwner(
              kind, table, ifExists, new AccessParser(tokens).parseRoleName()));
    }
    SqlStatement.RelationAction action = namespaces.acceptRelationAction();
    if (action != null) {
      return new SqlStatement.AlterRelation(kind, table, ifExists, action);
    }
    if (kind != RelationKind.TABLE) {
      throw tokens.createUnsupportedError(
          "ALTER " + Ascii.toUpperCase(kind.getSqlName()) + " ... ");
    }
    List<SqlStatement.TableAction> actions = tokens.readList(this::parseTableAction);
    return new SqlStatement.AlterTable(
        table,
        ifExists,
        actions.size() == 1 ? actions.getFirst() : new SqlStatement.TableActions(actions));
  }

  SqlStatement parseDrop() {
    if (tokens.accept("owned", "by")) {
      return new AccessParser(tokens).parseDropOwned();
    }
    if (tokens.acceptAny("user", "role")) {
      return new SqlStatement.DropUsers(
          tokens.accept("if", "exists"), tokens.readList(tokens::readIdentifier));
    }
    if (tokens.accept("workload", "group")) {
      return new UserParser(tokens).parseDropGroup();
    }
    if (tokens.accept("schema")) {
      return namespaces.parseDropSchemas();
    }
    RelationKind kind = namespaces.acceptRelationKind();
    if (kind == null) {
      throw tokens.createUnsupportedError("DROP ");
    }
    if (kind == RelationKind.INDEX) {
      tokens.accept("concurrently");
    }
    return new SqlStatement.DropRelations(
        kind,
        tokens.accept("if", "exists"),
        tokens.readList(tokens::readRelationName),
        namespaces.parseDropBehavior());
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
    String timeZone = namespaces.parseViewOptions(RelationKind.MATERIALIZED_VIEW);
    tokens.expect("as");
    Token first = tokens.peekToken(0);
    SqlStatement statement =
        new SqlStatement.CreateMaterializedView(
            name, ifNotExists, timeZone, queries.parseQuery(), tokens.getTextFrom(first));
    // pg_dump writes WITH NO DATA, but a view here always reflects its table.
    if (!tokens.accept("with", "no", "data")) {
      tokens.accept("with", "data");
    }
    return statement;
  }

  private SqlStatement.TableAction parseLearnedMode(String name) {
    tokens.expect("set");
    for (LearnedProjection.Mode mode : LearnedProjection.Mode.values()) {
      if (tokens.accept(Ascii.toLowerCase(mode.name()))) {
        return new SqlStatement.AlterLearnedProjection(name, mode);
      }
    }
    throw tokens.createSyntaxError();
  }

  private SqlStatement.TableAction parseAlterColumn() {
    tokens.rejectKeywords("constraint");
    tokens.accept("column");
    String name = tokens.readIdentifier();
    if (!tokens.accept("type") && !tokens.accept("set", "data", "type")) {
      throw tokens.createUnsupportedError("this form of ALTER COLUMN ... ");
    }
    TypeName type = TypeParser.parseType(tokens);
    tokens.rejectKeywords("collate", "using");
    return new SqlStatement.AlterColumnType(name, type);
  }

  private SqlStatement.TableAction parseTableAction() {
    if (tokens.accept("add")) {
      tokens.accept("column");
      return new SqlStatement.AddColumn(tokens.accept("if", "not", "exists"), parseColumn());
    }
    if (tokens.accept("alter", "learned", "rollup") || tokens.accept("alter", "learned", "index")) {
      return parseLearnedMode(tokens.readIdentifier());
    }
    if (tokens.accept("discard", "lost", "files")) {
      return new SqlStatement.DiscardLostFiles();
    }
    if (tokens.peekToken(2).kind() == Token.Kind.STRING && tokens.accept("drop", "load")) {
      return new SqlStatement.DropLoad(tokens.readString());
    }
    if (tokens.accept("drop")) {
      tokens.rejectKeywords("constraint");
      tokens.accept("column");
      return new SqlStatement.DropColumn(
          tokens.accept("if", "exists"), tokens.readIdentifier(), namespaces.parseCascade());
    }
    if (tokens.accept("alter")) {
      return parseAlterColumn();
    }
    if (tokens.peekSymbol(1).equals("(") && tokens.accept("set")) {
      return new SqlStatement.SetOptions(OptionParser.parseOptions(tokens));
    }
    throw tokens.createUnsupportedError("this form of ALTER TABLE ... ");
  }
}
