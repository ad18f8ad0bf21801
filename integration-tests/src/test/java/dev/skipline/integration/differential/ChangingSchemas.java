package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Two schemas whose relations undergo random changes. They draw from few names, so that a name
 * often passes to another object. PostgreSQL has a plain view for each materialized one, and says
 * which objects exist.
 */
final class ChangingSchemas {
  private static final List<String> RELATION_NAMES = List.of("a", "b", "c", "d", "e");
  private static final List<String> COLUMN_NAMES = List.of("p", "q", "r", "s", "t", "u");
  private static final List<String> TYPES = List.of("smallint", "integer", "bigint");
  private static final String IN_SCHEMAS = " IN ('raw', 'mart')";

  enum Change {
    CREATE_TABLE,
    LOAD,
    INSERT_SELECT,
    SWAP_TABLE,
    ADD_COLUMN,
    DROP_COLUMN,
    RENAME_COLUMN,
    WIDEN_COLUMN,
    SET_CLUSTER_COLUMNS,
    CREATE_INDEX,
    CREATE_ROLLUP,
    CREATE_VIEW,
    RENAME_RELATION,
    SET_SCHEMA,
    COMMENT,
    DROP_RELATION,
    RESTORE_LOAD,
    RESTORE_COLUMN
  }

  private final DifferentialSession session;
  private final RandomSource random;
  private final List<String> earlierQueries = new ArrayList<>();
  private int loadCount;

  ChangingSchemas(DifferentialSession session, RandomSource random) throws SQLException {
    this.session = session;
    this.random = random;
    session.executeOnBoth("CREATE SCHEMA raw; CREATE SCHEMA mart");
  }

  /** Returns nothing if both systems refused the change, or it did not apply. */
  Optional<Change> applyRandomChange() throws IOException, SQLException {
    List<String> tables = listRelations("r");
    Change change =
        tables.size() < 2 ? Change.CREATE_TABLE : random.chooseOne(List.of(Change.values()));
    boolean isApplied =
        change == Change.CREATE_TABLE ? createTable() : tryChange(change, random.chooseOne(tables));
    return isApplied ? Optional.of(change) : Optional.empty();
  }

  private boolean tryChange(Change change, String table) throws IOException, SQLException {
    String relation = random.chooseOne(listRelations("r", "v"));
    String column = chooseColumn(table);
    String alter = "ALTER TABLE " + table;
    return switch (change) {
      case CREATE_TABLE -> listRelations("r").size() < 3 && createTable();
      case LOAD -> addLoad(table);
      case INSERT_SELECT ->
          session.compareStatement(
              "INSERT INTO %s (%s) SELECT min(%s) %% 100 FROM %s"
                  .formatted(table, column, chooseColumn(relation), relation));
      case SWAP_TABLE -> swapTable(table, column);
      case ADD_COLUMN ->
          session.compareStatement(alter + " ADD " + random.chooseOne(COLUMN_NAMES) + " smallint");
      case DROP_COLUMN ->
          prepareDrop(table, column)
              && session.compareStatement(
                  alter + " DROP " + column + random.chooseOne("", " CASCADE"));
      case RENAME_COLUMN -> {
        String renamed = isRollup(relation) ? table : relation;
        yield session.compareStatement(
            "ALTER TABLE %s RENAME %s TO %s"
                .formatted(renamed, chooseColumn(renamed), random.chooseOne(COLUMN_NAMES)));
      }
      case WIDEN_COLUMN -> {
        String type =
            listValues(
                    "SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = '%s'::regclass AND attname = '%s'"
                        .formatted(table, column))
                .getFirst();
        String wider = TYPES.get(random.drawInt(TYPES.indexOf(type), TYPES.size() - 1));
        yield session.compareStatement(alter + " ALTER " + column + " TYPE " + wider);
      }
      case SET_CLUSTER_COLUMNS ->
          session.compareStatement("{" + alter + " SET (cluster_by = '" + column + "')}");
      case CREATE_INDEX -> {
        String sql =
            "CREATE INDEX index_%d ON %s (%s)".formatted(random.drawInt(0, 999_999), table, column);
        yield session.compareStatement(sql);
      }
      case CREATE_ROLLUP -> {
        String rest =
            "VIEW %s AS SELECT %s AS p, sum(%s) AS q, count(*) AS r FROM %s GROUP BY 1"
                .formatted(chooseName(), column, chooseColumn(table), table);
        yield session.compareStatement("CREATE {MATERIALIZED} " + rest);
      }
      case CREATE_VIEW ->
          session.compareStatement(
              "CREATE VIEW " + chooseName() + " AS " + generateViewQuery(relation, table));
      case RENAME_RELATION ->
          session.compareStatement(
              "ALTER TABLE " + relation + " RENAME TO " + random.chooseOne(RELATION_NAMES));
      case SET_SCHEMA ->
          session.compareStatement(
              "ALTER TABLE " + relation + " SET SCHEMA " + random.chooseOne("raw", "mart"));
      case COMMENT ->
          session.compareStatement(
              "COMMENT ON COLUMN %s.%s IS 'text %d'"
                  .formatted(relation, chooseColumn(relation), random.drawInt(0, 99)));
      case DROP_RELATION -> {
        String rest = relation + random.chooseOne(" RESTRICT", " CASCADE");
        String kind = listRelations("r").contains(relation) ? "TABLE " : "VIEW ";
        yield session.compareStatement(
            "DROP " + (isRollup(relation) ? "{MATERIALIZED} " : "") + kind + rest);
      }
      case RESTORE_LOAD -> restoreLoad(table);
      case RESTORE_COLUMN -> restoreColumn(table, column);
    };
  }

  private boolean createTable() throws IOException, SQLException {
    String table = chooseName();
    String sql = "CREATE TABLE " + table + " (day date, p smallint, q smallint, r integer)";
    return session.compareStatement(sql + " {WITH (time_column = 'day', cluster_by = 'p')}")
        && addLoad(table);
  }

  private boolean addLoad(String table) throws IOException, SQLException {
    List<String> types =
        listValues(
            "SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = '%s'::regclass AND attnum > 1 AND NOT attisdropped ORDER BY attnum"
                .formatted(table));
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < 12; row++) {
      csv.append("2026-01-0").append(random.drawInt(1, 2));
      for (String type : types) {
        // The large value does not fit the next narrower type.
        long largeValue = 1L << (10 + 15 * TYPES.indexOf(type));
        csv.append(',').append(random.chooseOne("", "1", "2", "3", Long.toString(largeValue)));
      }
      csv.append('\n');
    }
    session.executeOnSkipline("SET skipline.load_id = 'load-" + loadCount++ + "'");
    session.loadCsv(table, csv.toString());
    return true;
  }

  /** Replaces a table with a changed copy in one transaction. */
  private boolean swapTable(String table, String column) {
    return session.compareStatement(
        """
        BEGIN; CREATE TABLE %1$s_new AS TABLE %1$s; ALTER TABLE %1$s_new RENAME %3$s TO swapped;
        INSERT INTO %1$s_new (swapped) VALUES (2); ALTER TABLE %1$s_new RENAME swapped TO %3$s;
        ALTER TABLE %1$s RENAME TO %2$s_old; ALTER TABLE %1$s_new RENAME TO %2$s;
        DROP TABLE %1$s_old CASCADE; %4$s
        """
            .formatted(
                table,
                table.substring(table.indexOf('.') + 1),
                column,
                random.chooseOne("COMMIT", "ROLLBACK")));
  }

  private String generateViewQuery(String first, String second) {
    String column = chooseColumn(first);
    String other = chooseColumn(second);
    return random.chooseOne(
        "SELECT * FROM " + first,
        "SELECT %s, %s + 0 AS z FROM %s WHERE %1$s > 1"
            .formatted(column, chooseColumn(first), first),
        "SELECT x.%s AS p, count(*) AS q FROM %s x JOIN %s y ON x.%1$s = y.%s GROUP BY 1"
            .formatted(column, first, second, other),
        "SELECT %s FROM %s x WHERE EXISTS (SELECT 1 FROM %s y WHERE y.%s = %1$s)"
            .formatted(column, first, second, other),
        "WITH w AS (SELECT %s.%s FROM %1$s) TABLE w UNION ALL SELECT %s FROM %s"
            .formatted(first, column, other, second));
  }

  /** The table changes while the load is removed, which PostgreSQL does not notice. */
  private boolean restoreLoad(String table) throws IOException, SQLException {
    String loadId =
        random.chooseOne(
            session.querySkipline(
                "SELECT load_id FROM system.loads WHERE NOT removed AND table_name = '"
                    + table
                    + "' ORDER BY row_count, load_version"));
    session.executeOnSkipline("ALTER TABLE " + table + " DROP LOAD '" + loadId + "'");
    String removalId = findLastRemoval();
    for (int count = 0; count < 2; count++) {
      tryChange(
          random.chooseOne(
              List.of(
                  Change.DROP_COLUMN,
                  Change.RENAME_COLUMN,
                  Change.WIDEN_COLUMN,
                  Change.SET_CLUSTER_COLUMNS,
                  Change.CREATE_INDEX,
                  Change.CREATE_ROLLUP)),
          table);
    }
    session.executeOnSkipline("RESTORE REMOVAL " + removalId);
    return true;
  }

  /** The table is rewritten while the column is dropped. PostgreSQL keeps the column. */
  private boolean restoreColumn(String table, String column) throws SQLException {
    String dependents =
        "SELECT objid FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid WHERE attrelid = '%s'::regclass AND attname = '%s'"
            .formatted(table, column);
    if (!listValues(dependents).isEmpty() || !prepareDrop(table, column)) {
      return false;
    }
    session.executeOnSkipline("ALTER TABLE " + table + " DROP " + column);
    String removalId = findLastRemoval();
    String parts =
        "SELECT part_id FROM system.parts WHERE projection_name IS NULL AND table_name = '"
            + table
            + "'";
    List<String> partIds = session.querySkipline(parts);
    session.executeOnSkipline(
        "ALTER TABLE %s SET (cluster_by = ''); ALTER TABLE %1$s SET (cluster_by = 'day')"
            .formatted(table));
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> !session.querySkipline(parts).containsAll(partIds));
    session.executeOnSkipline("RESTORE REMOVAL " + removalId);
    return true;
  }

  private String findLastRemoval() throws SQLException {
    return session.querySkipline("SELECT max(removal_id) FROM system.removals").getFirst();
  }

  /** Takes {@code column} out of cluster_by, and returns whether the table can spare it. */
  private boolean prepareDrop(String table, String column) throws SQLException {
    if (session
        .querySkipline("SELECT reloptions FROM pg_class WHERE oid = '" + table + "'::regclass")
        .getFirst()
        .contains("cluster_by=" + column)) {
      session.executeOnSkipline("ALTER TABLE " + table + " SET (cluster_by = '')");
    }
    return listColumns(table).size() > 1;
  }

  /**
   * Compares the definitions, every relation, and new and earlier queries that projections answer.
   */
  void compareContents() throws SQLException {
    session.compareRows(
        """
        SELECT nspname::text, relname::text, attname::text, format_type(atttypid, NULL), col_description(c.oid, attnum),
          rank() OVER (PARTITION BY c.oid ORDER BY attnum)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
        WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'i' AND nspname\
        """
            + IN_SCHEMAS);
    session.compareRows(
        "SELECT schemaname::text, tablename::text, indexdef FROM pg_indexes WHERE schemaname"
            + IN_SCHEMAS);
    for (String relation : listRelations("r", "v")) {
      session.compareOutcomes(
          "TABLE " + relation, random.chooseOne(List.of(DifferentialSession.Mode.values())));
    }
    for (String table : Iterables.limit(listRelations("r"), 2)) {
      String column = chooseColumn(table);
      for (String sql :
          List.of(
              "SELECT * FROM %s WHERE %s = %s"
                  .formatted(table, column, random.chooseOne("2", "1024", "33554432")),
              "SELECT %s, sum(%s), count(*) FROM %s GROUP BY 1"
                  .formatted(column, chooseColumn(table), table))) {
        session.compareRows(sql);
        earlierQueries.add(sql);
      }
    }
    // A cache must not answer for the object that had the name.
    random
        .drawList(3, 3, () -> random.chooseOne(earlierQueries))
        .forEach(sql -> session.compareOutcomes(sql, DifferentialSession.Mode.CACHED));
    checkViewDefinitions(session);
  }

  /** Asserts that the query that Skipline prints for each view gives the view's rows and names. */
  static void checkViewDefinitions(DifferentialSession session) throws SQLException {
    for (String row :
        session.querySkipline(
            "SELECT oid::regclass, pg_get_viewdef(oid) FROM pg_class WHERE relkind IN ('v', 'm') AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'system')")) {
      List<String> fields = Splitter.on('|').limit(2).splitToList(row);
      String query = fields.get(1).substring(0, fields.get(1).length() - 1);
      assertThat(
              session
                  .queryPostgres(query)
                  .findDifference(session.queryPostgres("TABLE " + fields.get(0)), false))
          .as(row)
          .isEmpty();
    }
  }

  private boolean isRollup(String relation) throws SQLException {
    return session
        .querySkipline("SELECT relkind FROM pg_class WHERE oid = '" + relation + "'::regclass")
        .contains("m");
  }

  private String chooseName() {
    return random.chooseOne("raw.", "mart.") + random.chooseOne(RELATION_NAMES);
  }

  private String chooseColumn(String relation) {
    return random.chooseOne(listColumns(relation));
  }

  private List<String> listColumns(String relation) {
    return listValues(
        "SELECT attname FROM pg_attribute WHERE attrelid = '%s'::regclass AND attnum > 0 AND NOT attisdropped AND attname <> 'day' ORDER BY attnum"
            .formatted(relation));
  }

  private List<String> listRelations(String... kinds) {
    return listValues(
        "SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('%s') AND relnamespace::regnamespace::text%s ORDER BY 1"
            .formatted(String.join("', '", kinds), IN_SCHEMAS));
  }

  private List<String> listValues(String sql) {
    return session.queryPostgres(sql).rows().stream().map(List::getFirst).toList();
  }
}
