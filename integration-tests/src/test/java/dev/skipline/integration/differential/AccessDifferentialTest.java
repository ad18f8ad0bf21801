package dev.skipline.integration.differential;

import static dev.skipline.integration.differential.AccessStatements.ROLES;
import static dev.skipline.integration.differential.AccessStatements.SCHEMAS;
import static dev.skipline.integration.differential.AccessStatements.TABLES;
import static dev.skipline.integration.differential.AccessStatements.VIEWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random roles, owners and grants allow the same statements, and show the same rows, as in
 * PostgreSQL.
 */
class AccessDifferentialTest extends DifferentialTestBase {
  private static final String ADMINISTRATOR = "";
  private static final int STEP_COUNT = 500;

  private static final List<String> ADMINISTRATOR_QUERIES =
      List.of(
          """
          SELECT rolname, relname, p, has_table_privilege(r.oid, c.oid, p), has_table_privilege(rolname, c.oid, p || ' WITH GRANT OPTION')
          FROM pg_roles r, pg_class c, unnest(ARRAY['SELECT', 'INSERT', 'DELETE', 'TRUNCATE']) p
          WHERE rolname LIKE 'acl%' AND relname ~ '^[tv][0-2]$'
          """,
          """
          SELECT rolname, relname, attname, has_column_privilege(rolname, c.oid, attname, 'SELECT'),
            has_column_privilege(r.oid, c.oid, attnum, 'INSERT'), has_any_column_privilege(rolname, c.oid, 'SELECT')
          FROM pg_roles r, pg_class c JOIN pg_attribute ON attrelid = c.oid
          WHERE rolname LIKE 'acl%' AND relname ~ '^[tv][0-2]$' AND attnum > 0
          """,
          """
          SELECT a.rolname, b.rolname, a.rolinherit, pg_has_role(a.oid, b.oid, 'USAGE'), pg_has_role(a.rolname, b.rolname, 'MEMBER'),
            pg_has_role(a.oid, b.oid, 'MEMBER WITH ADMIN OPTION'), has_schema_privilege(a.oid, 'acl_x', 'USAGE'),
            has_schema_privilege(a.rolname, 'acl_y', 'CREATE'), has_database_privilege(a.oid, current_database(), 'CREATE, TEMP')
          FROM pg_roles a, pg_roles b WHERE a.rolname LIKE 'acl%' AND b.rolname LIKE 'acl%'
          """,
          "SELECT relname, pg_get_userbyid(relowner), unnest(coalesce(relacl, acldefault('r', relowner)))::text FROM pg_class WHERE relname ~ '^[tv][0-2]$'",
          "SELECT relname, attname, unnest(attacl)::text FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname ~ '^[tv][0-2]$'",
          "SELECT nspname, pg_get_userbyid(nspowner), unnest(coalesce(nspacl, acldefault('n', nspowner)))::text FROM pg_namespace WHERE nspname LIKE 'acl%'",
          "SELECT pg_get_userbyid(defaclrole), defaclnamespace::regnamespace::text, defaclobjtype::text, unnest(defaclacl)::text FROM pg_default_acl",
          "SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), admin_option FROM pg_auth_members WHERE pg_get_userbyid(member) LIKE 'acl%'");

  private static final List<String> ROLE_QUERIES =
      List.of(
          "SELECT grantor, grantee, table_name, privilege_type, is_grantable, with_hierarchy FROM information_schema.table_privileges WHERE table_schema LIKE 'acl%'",
          "SELECT DISTINCT grantor, grantee, table_name, column_name, privilege_type, is_grantable FROM information_schema.column_privileges WHERE table_schema LIKE 'acl%'",
          "SELECT * FROM information_schema.enabled_roles",
          "SELECT * FROM information_schema.applicable_roles");

  private final Map<String, Connection> postgresByRole = new HashMap<>();
  private final Map<String, Connection> skiplineByRole = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private final Multiset<String> outcomes = HashMultiset.create();

  @BeforeEach
  void createRoles() throws Exception {
    Connection postgres = connectToPostgres();
    postgresByRole.put(ADMINISTRATOR, postgres);
    skiplineByRole.put(ADMINISTRATOR, getCluster().connect());
    TestCluster.executeSql(postgres, "REVOKE TEMP ON DATABASE postgres FROM PUBLIC");
    for (String role : ROLES) {
      compareOutcome(ADMINISTRATOR, "CREATE ROLE " + role + " LOGIN PASSWORD 'secret'");
      postgresByRole.put(
          role, DriverManager.getConnection(postgres.getMetaData().getURL(), role, "secret"));
      skiplineByRole.put(
          role, getCluster().connect("broker-1", Map.of("user", role, "password", "secret")));
    }
  }

  @AfterEach
  void dropRoles() throws SQLException {
    String roles = String.join(", ", ROLES);
    for (String sql :
        List.of(
            "DROP SCHEMA IF EXISTS acl_x, acl_y CASCADE",
            "REVOKE CREATE, TEMP ON DATABASE {database} FROM PUBLIC, " + roles + " CASCADE",
            "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC",
            "DROP OWNED BY " + String.join("; DROP OWNED BY ", ROLES),
            "DROP ROLE " + roles)) {
      assertThat(compareOutcome(ADMINISTRATOR, sql)).as(sql).isEmpty();
    }
    for (Connection connection :
        Iterables.concat(postgresByRole.values(), skiplineByRole.values())) {
      connection.close();
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(SEED * 1000, SEED * 1000 + SCALE);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomGrantsAllowTheSameStatements(long seed) throws SQLException {
    Random random = new Random(seed);
    AccessStatements statements = new AccessStatements(random);
    for (String schema : SCHEMAS) {
      compareOutcome(ADMINISTRATOR, "CREATE SCHEMA " + schema);
      compareOutcome(ADMINISTRATOR, "GRANT USAGE ON SCHEMA " + schema + " TO acl_a, acl_b, acl_c");
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % 25 == 0) {
        for (String table : TABLES) {
          compareOutcome(ADMINISTRATOR, AccessStatements.createTable(table));
        }
        for (String view : VIEWS) {
          compareOutcome(ADMINISTRATOR, statements.createView(view));
        }
      }
      String role = statements.chooseRole();
      switch (random.nextInt(4)) {
        case 0 -> compareOutcome(ADMINISTRATOR, statements.createAdministration(true));
        case 1 -> countOutcome("grant", role, statements.createAdministration(false));
        case 2 -> countOutcome("change", role, statements.createChange());
        default -> {
          countOutcome("query", role, statements.createQuery());
          countOutcome("query", statements.chooseRole(), statements.createQuery());
        }
      }
      if (step % 50 == 49) {
        for (String query : ADMINISTRATOR_QUERIES) {
          assertThat(compareOutcome(ADMINISTRATOR, query)).as(query).isEmpty();
        }
        for (String query : ROLE_QUERIES) {
          assertThat(compareOutcome(role, query)).as(query).isEmpty();
        }
      }
    }
    assertThat(outcomes)
        .contains("grant ", "grant 42501", "change ", "change 42501", "query ", "query 42501");
  }

  private void countOutcome(String kind, String role, String sql) throws SQLException {
    outcomes.add(kind + " " + compareOutcome(role, sql));
  }

  /** {@code sqlState} is empty after a success. */
  private record Outcome(String sqlState, List<String> rows, String message) {}

  /** Returns the SQLSTATE that both systems gave. */
  @CanIgnoreReturnValue
  private String compareOutcome(String role, String sql) throws SQLException {
    Connection postgres = requireNonNull(postgresByRole.get(role));
    postgres.setAutoCommit(false);
    Outcome expected = executeStatement(postgres, sql.replace("{database}", "postgres"));
    TestCluster.executeSql(postgres, expected.sqlState.isEmpty() ? "COMMIT" : "ROLLBACK");
    Outcome actual =
        executeStatement(
            requireNonNull(skiplineByRole.get(role)), sql.replace("{database}", "skipline"));
    if (expected.sqlState.isEmpty() && !sql.matches("(?s)(SELECT|WITH).*")) {
      history.add(role + ": " + sql);
    }
    // PostgreSQL resolves all names before it checks a privilege, and Skipline one at a time.
    if (expected.sqlState.equals("42P01") && actual.sqlState.equals("42501")) {
      return expected.sqlState;
    }
    assertThat(actual.sqlState)
        .as(() ->
            "%s%nSTEP %s: %s%nPostgreSQL: %s%nSkipline: %s"
                .formatted(String.join("\n", history), role, sql, expected.message, actual.message))
        .isEqualTo(expected.sqlState);
    assertThat(actual.rows)
        .as(() -> "%s%nSTEP %s: %s".formatted(String.join("\n", history), role, sql))
        .containsExactlyInAnyOrderElementsOf(expected.rows);
    return expected.sqlState;
  }

  private static Outcome executeStatement(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      List<String> rows =
          statement.execute(sql) ? TestCluster.readRows(statement.getResultSet()) : List.of();
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        // Skipline refuses a GRANT or REVOKE of which PostgreSQL applies at most a part.
        if (warning.getSQLState().matches("0100[67]")
            && !String.valueOf(warning.getMessage()).contains("for column")) {
          return new Outcome("42501", List.of(), warning.toString());
        }
      }
      return new Outcome(
          "", Lists.transform(rows, row -> row.replace("oracle", "pg_database_owner")), "");
    } catch (SQLException failure) {
      return new Outcome(failure.getSQLState(), List.of(), failure.toString());
    }
  }
}
