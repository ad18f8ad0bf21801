package dev.skipline.integration.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Draws statements that change or use roles, owners and grants. The caller replaces {@code
 * {database}}.
 */
record AccessStatements(Random random) {
  static final List<String> ROLES = List.of("acl_a", "acl_b", "acl_c", "acl_d", "acl_e");
  static final List<String> SCHEMAS = List.of("acl_x", "acl_y");
  static final List<String> TABLES = List.of("acl_x.t0", "acl_x.t1", "acl_y.t2");
  static final List<String> VIEWS = List.of("acl_x.v0", "acl_y.v1", "acl_y.v2");
  private static final List<String> COLUMNS = List.of("id", "region", "phone");

  private String chooseOne(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }

  private String chooseOne(String... values) {
    return chooseOne(List.of(values));
  }

  String chooseRole() {
    return chooseOne(ROLES);
  }

  private String chooseRelation() {
    return chooseOne(random.nextBoolean() ? TABLES : VIEWS);
  }

  /**
   * Every table and view has the same columns. A view reads only earlier ones, so none has a cycle.
   */
  String createView(String name) {
    List<String> sources = new ArrayList<>(TABLES);
    sources.addAll(VIEWS.subList(0, VIEWS.indexOf(name)));
    return "CREATE OR REPLACE VIEW "
        + name
        + " AS "
        + chooseOne(
                "SELECT id, region, left(phone, 3) AS phone FROM %s WHERE region = 1",
                "SELECT id, region, 'masked'::text AS phone FROM %s",
                "SELECT a.id, b.region, a.phone FROM %s a JOIN %s b ON a.id = b.id AND b.id < 3",
                "SELECT id, region, phone FROM %s WHERE id IN (SELECT max(region) FROM %s)")
            .formatted(chooseOne(sources), chooseOne(sources));
  }

  static String createTable(String name) {
    return "CREATE TABLE "
        + name
        + " AS SELECT n AS id, n % 2 AS region, '555000' || n AS phone FROM generate_series(1, 4) n";
  }

  private String createGrant(String privileges, String objects) {
    String grantees =
        random.nextInt(8) == 0
            ? "PUBLIC"
            : random.nextInt(4) == 0 ? chooseRole() + ", " + chooseRole() : chooseRole();
    return random.nextInt(5) < 3
        ? "GRANT %s ON %s TO %s%s"
            .formatted(
                privileges,
                objects,
                grantees,
                grantees.equals("PUBLIC") ? "" : chooseOne("", " WITH GRANT OPTION"))
        : "REVOKE %s%s ON %s FROM %s%s"
            .formatted(
                chooseOne("", "", "GRANT OPTION FOR "),
                privileges,
                objects,
                grantees,
                chooseOne("", " CASCADE"));
  }

  private String chooseTablePrivileges() {
    return chooseOne("SELECT", "SELECT", "INSERT", "SELECT, INSERT", "TRUNCATE, DELETE", "ALL");
  }

  /**
   * Only an administrator grants on columns. PostgreSQL keeps such a grant when its grantor loses
   * the option on the table, and Skipline revokes it.
   */
  String createAdministration(boolean isAdministrator) {
    return switch (random.nextInt(isAdministrator ? 22 : 16)) {
      case 0, 1, 2, 3, 4 -> createGrant(chooseTablePrivileges(), chooseRelation());
      case 5 -> createGrant(chooseTablePrivileges(), "ALL TABLES IN SCHEMA " + chooseOne(SCHEMAS));
      case 6, 7 -> createGrant(chooseOne("USAGE", "CREATE", "ALL"), "SCHEMA " + chooseOne(SCHEMAS));
      case 8 ->
          "GRANT %s TO %s%s"
              .formatted(chooseRole(), chooseRole(), chooseOne("", " WITH ADMIN OPTION"));
      case 9, 10 ->
          "REVOKE %s%s FROM %s"
              .formatted(chooseOne("", "", "ADMIN OPTION FOR "), chooseRole(), chooseRole());
      case 11 -> "ALTER TABLE %s OWNER TO %s".formatted(chooseRelation(), chooseRole());
      case 12 ->
          "ALTER DEFAULT PRIVILEGES %s %s %s"
              .formatted(
                  chooseOne("", "FOR ROLE " + chooseRole()),
                  chooseOne("", "IN SCHEMA " + chooseOne(SCHEMAS)),
                  createGrant(chooseTablePrivileges(), "TABLES"));
      case 13 ->
          chooseOne(
              "ALTER SCHEMA %s OWNER TO %s".formatted(chooseOne(SCHEMAS), chooseRole()),
              "REASSIGN OWNED BY %s TO %s".formatted(chooseRole(), chooseRole()));
      case 14 -> createGrant(chooseOne("CREATE", "TEMP"), "DATABASE {database}");
      case 15 ->
          "ALTER ROLE %s %s".formatted(chooseRole(), chooseOne("INHERIT", "INHERIT", "NOINHERIT"));
      case 16 -> "GRANT USAGE ON SCHEMA %s TO %s".formatted(chooseOne(SCHEMAS), chooseRole());
      default ->
          createGrant(
              "%s (%s, %s)"
                  .formatted(
                      chooseOne("SELECT", "SELECT", "INSERT", "ALL"),
                      chooseOne(COLUMNS),
                      chooseOne(COLUMNS)),
              chooseRelation());
    };
  }

  String createChange() {
    String table = chooseOne(TABLES);
    return switch (random.nextInt(14)) {
      case 0 -> "INSERT INTO " + table + " VALUES (5, 1, '5550005')";
      case 1 -> "INSERT INTO " + table + " VALUES (6)";
      case 2 -> "INSERT INTO %s (region) SELECT max(id) FROM %s".formatted(table, chooseRelation());
      case 3 -> "TRUNCATE " + table;
      case 4 -> "DROP TABLE " + table + chooseOne("", " CASCADE");
      case 5 -> "DROP VIEW " + chooseOne(VIEWS);
      case 6 -> "CREATE TABLE " + table + " (id integer, region integer, phone text)";
      case 7, 8 -> createView(chooseOne(VIEWS));
      case 9 -> "COMMENT ON TABLE " + table + " IS 'Calls'";
      case 10 ->
          "ALTER TABLE %s RENAME TO renamed; ALTER TABLE %s.renamed RENAME TO %s"
              .formatted(table, table.substring(0, 5), table.substring(6));
      case 11 ->
          "CREATE INDEX by_id ON %s (id); DROP INDEX %s.by_id"
              .formatted(table, table.substring(0, 5));
      case 12 ->
          "CREATE SCHEMA acl_z; CREATE TABLE acl_z.t AS SELECT id FROM "
              + table
              + "; DROP SCHEMA acl_z CASCADE";
      default -> chooseOne("SET ROLE " + chooseRole(), "RESET ROLE");
    };
  }

  String createQuery() {
    String column = chooseOne(COLUMNS);
    return chooseOne(
            "SELECT * FROM %1$s",
            "SELECT count(*), current_user FROM %1$s",
            "SELECT %3$s FROM %1$s",
            "SELECT %3$s FROM %1$s WHERE %4$s IS NOT NULL",
            "SELECT count(*) FROM %1$s GROUP BY %3$s",
            "SELECT %3$s FROM %1$s ORDER BY %4$s",
            "SELECT 1 FROM %1$s a JOIN %2$s b USING (%3$s)",
            "SELECT first FROM %1$s a (first, second)",
            "SELECT 1 FROM %1$s a WHERE EXISTS (SELECT FROM %2$s b WHERE b.%3$s = a.%3$s)",
            "SELECT (SELECT max(%3$s) FROM %1$s)",
            "SELECT c.* FROM %1$s a, LATERAL (SELECT a.%3$s FROM %2$s LIMIT 1) c",
            "WITH w AS (SELECT %3$s FROM %1$s) SELECT count(*) FROM w",
            "SELECT rank() OVER (PARTITION BY %3$s) FROM %1$s")
        .formatted(chooseRelation(), chooseRelation(), column, chooseOne(COLUMNS));
  }
}
