package dev.skipline.sql;

import com.google.common.base.Ascii;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.schema.User;
import dev.skipline.sql.SqlStatement.ChangeGrants;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements about schemas, views, owners and grants, each after its leading words. */
final class AccessParser {
  private static final Set<String> CLUSTER_PRIVILEGES = Set.of("read", "load", "admin");
  private static final Set<String> DATABASE_PRIVILEGES = Set.of("connect", "temporary", "temp");

  private final TokenStream tokens;
  private final QueryParser queries;

  AccessParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  SqlStatement parseCreateSchema() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    if (tokens.accept("authorization")) {
      String owner = tokens.readIdentifier();
      return new SqlStatement.CreateSchema(owner, ifNotExists, owner);
    }
    String name = tokens.readIdentifier();
    return new SqlStatement.CreateSchema(
        name, ifNotExists, tokens.accept("authorization") ? parseOwner() : null);
  }

  SqlStatement parseAlterSchema() {
    String name = tokens.readIdentifier();
    if (!tokens.accept("owner", "to")) {
      throw tokens.createUnsupportedError("ALTER SCHEMA ... ");
    }
    return new SqlStatement.SetSchemaOwner(name, parseOwner());
  }

  SqlStatement parseDropSchemas() {
    return new SqlStatement.DropSchemas(
        tokens.accept("if", "exists"), tokens.readList(tokens::readIdentifier), parseCascade());
  }

  boolean parseCascade() {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  SqlStatement parseCreateView(boolean replaces) {
    RelationName name = tokens.readRelationName();
    List<String> columnNames = tokens.readOptionalColumnList();
    Map<String, String> options =
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of();
    tokens.expect("as");
    Token first = tokens.peekToken(0);
    var _ = queries.parseQuery();
    String queryText = tokens.getTextFrom(first);
    if (tokens.isAt("with")) {
      throw SqlErrors.createUnsupportedError("WITH CHECK OPTION");
    }
    return new SqlStatement.CreateView(name, replaces, columnNames, options, queryText);
  }

  /** Parses OWNER TO or SET SCHEMA, which apply to all relations; returns null at other tokens. */
  @Nullable SqlStatement parseRelationAction(RelationName name, boolean ifExists) {
    if (tokens.accept("owner", "to")) {
      return new SqlStatement.SetRelationOwner(name, ifExists, parseOwner());
    }
    return tokens.accept("set", "schema")
        ? new SqlStatement.MoveRelation(name, ifExists, tokens.readIdentifier(), null)
        : null;
  }

  SqlStatement parseAlterView() {
    boolean ifExists = tokens.accept("if", "exists");
    RelationName name = tokens.readRelationName();
    SqlStatement statement =
        tokens.accept("rename", "to")
            ? new SqlStatement.MoveRelation(name, ifExists, null, tokens.readIdentifier())
            : parseRelationAction(name, ifExists);
    if (statement == null) {
      throw tokens.createUnsupportedError("this form of ALTER VIEW ... ");
    }
    return statement;
  }

  SqlStatement parseReassign() {
    tokens.expect("owned");
    tokens.expect("by");
    List<String> owners = tokens.readList(tokens::readIdentifier);
    tokens.expect("to");
    return new SqlStatement.ReassignOwned(owners, parseOwner());
  }

  private @Nullable String parseOwner() {
    return tokens.acceptAny("current_user", "current_role") ? null : tokens.readIdentifier();
  }

  SqlStatement parseDefaultPrivileges() {
    if (!tokens.accept("in", "schema")) {
      throw SqlErrors.createUnsupportedError(
          "ALTER DEFAULT PRIVILEGES with FOR ROLE or without IN SCHEMA");
    }
    List<String> schemas = tokens.readList(tokens::readIdentifier);
    boolean revokes = tokens.accept("revoke");
    if (!revokes) {
      tokens.expect("grant");
    }
    Privileges privileges = parseObjectPrivileges();
    if (!tokens.accept("tables")) {
      throw tokens.createUnsupportedError("default privileges on ");
    }
    return finishGrants(ChangeGrants.Scope.NEW_RELATIONS, List.of(), schemas, privileges, revokes);
  }

  /** Parses what follows GRANT, or REVOKE if it {@code revokes}. */
  SqlStatement parseGrant(boolean revokes) {
    if (tokens.isAt("grant") || tokens.peekSymbol(1).equals("option")) {
      throw SqlErrors.createUnsupportedError("a grant or admin option");
    }
    if (!namesObjects()) {
      return CLUSTER_PRIVILEGES.contains(tokens.peekSymbol(0))
          ? parseClusterPrivileges(revokes)
          : new SqlStatement.ChangeMembership(
              tokens.readList(tokens::readIdentifier), parseMembers(revokes), revokes);
    }
    if (DATABASE_PRIVILEGES.contains(tokens.peekSymbol(0))) {
      throw SqlErrors.createUnsupportedError(
          "a privilege on the database (every user may connect and create temporary tables)");
    }
    Privileges privileges = parseObjectPrivileges();
    ChangeGrants.Scope scope =
        tokens.accept("all", "tables", "in", "schema")
            ? ChangeGrants.Scope.RELATIONS_IN_SCHEMAS
            : !tokens.peekSymbol(1).equals(".") && tokens.accept("schema")
                ? ChangeGrants.Scope.SCHEMAS
                : ChangeGrants.Scope.RELATIONS;
    if (scope != ChangeGrants.Scope.RELATIONS) {
      return finishGrants(
          scope, List.of(), tokens.readList(tokens::readIdentifier), privileges, revokes);
    }
    if (!tokens.accept("table") && !Set.of(",", ".", "to", "from").contains(tokens.peekSymbol(1))) {
      throw tokens.createUnsupportedError("a privilege on ");
    }
    return finishGrants(
        scope, tokens.readList(tokens::readRelationName), List.of(), privileges, revokes);
  }

  /** Whether ON comes before the grantees. */
  private boolean namesObjects() {
    int offset = 0;
    while (tokens.peekToken(offset).kind() != Token.Kind.END
        && !Set.of("on", "to", "from", ";").contains(tokens.peekSymbol(offset))) {
      offset++;
    }
    return tokens.peekSymbol(offset).equals("on");
  }

  private SqlStatement parseClusterPrivileges(boolean revokes) {
    Set<User.Privilege> privileges = EnumSet.noneOf(User.Privilege.class);
    do {
      if (!CLUSTER_PRIVILEGES.contains(tokens.peekSymbol(0))) {
        throw tokens.createSyntaxError();
      }
      privileges.add(User.Privilege.valueOf(Ascii.toUpperCase(tokens.readLabel())));
    } while (tokens.accept(","));
    return new SqlStatement.AlterPrivileges(
        parseMembers(revokes), revokes ? Set.of() : privileges, revokes ? privileges : Set.of());
  }

  private List<String> parseMembers(boolean revokes) {
    tokens.expect(revokes ? "from" : "to");
    List<String> members = tokens.readList(tokens::readIdentifier);
    rejectOption();
    return members;
  }

  /** {@code isAll} if the list is ALL, in which {@code grants} has the privileges of any object. */
  private record Privileges(Set<Grant> grants, boolean isAll) {}

  /** Parses the privileges and the ON after them. */
  private Privileges parseObjectPrivileges() {
    Set<Grant> grants = new HashSet<>();
    boolean isAll = tokens.accept("all");
    if (isAll) {
      tokens.accept("privileges");
      List<String> columnNames = tokens.readOptionalColumnList();
      for (Grant.Privilege privilege : Grant.Privilege.values()) {
        if (columnNames.isEmpty() || privilege.appliesToColumns()) {
          addGrants(grants, privilege, columnNames);
        }
      }
    } else {
      do {
        addGrants(grants, parsePrivilege(), tokens.readOptionalColumnList());
      } while (tokens.accept(","));
    }
    tokens.expect("on");
    return new Privileges(grants, isAll);
  }

  private Grant.Privilege parsePrivilege() {
    for (Grant.Privilege privilege : Grant.Privilege.values()) {
      if (tokens.accept(Ascii.toLowerCase(privilege.name()))) {
        return privilege;
      }
    }
    throw tokens.createUnsupportedError("the object privilege ");
  }

  private static void addGrants(
      Set<Grant> grants, Grant.Privilege privilege, List<String> columnNames) {
    if (columnNames.isEmpty()) {
      grants.add(Grant.of(privilege));
    }
    columnNames.forEach(name -> grants.add(new Grant(privilege, name)));
  }

  private SqlStatement finishGrants(
      ChangeGrants.Scope scope,
      List<RelationName> relations,
      List<String> schemas,
      Privileges privileges,
      boolean revokes) {
    if (privileges.isAll) {
      privileges.grants.removeIf(grant ->
          grant.columnName() == null
              && grant.privilege().appliesToSchemas() != (scope == ChangeGrants.Scope.SCHEMAS));
    }
    tokens.expect(revokes ? "from" : "to");
    List<String> grantees =
        tokens.readList(
            () -> tokens.accept("public") ? ObjectProperties.PUBLIC : tokens.readIdentifier());
    rejectOption();
    if (revokes) {
      // Without grant options no other grant depends on these.
      var _ = parseCascade();
    }
    return new ChangeGrants(scope, relations, schemas, privileges.grants, grantees, revokes);
  }

  private void rejectOption() {
    if (tokens.isAt("with")) {
      throw SqlErrors.createUnsupportedError("a grant or admin option");
    }
  }
}
