package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link RandomTable} that undergoes random changes, and whose keys match those of other tables.
 */
final class ChangingTable {
  private static final int MAX_LOAD_COUNT = 4;

  enum Change {
    LOAD,
    REPLACE_LOAD,
    DROP_LOAD,
    DELETE,
    DELETE_AND_RESTORE,
    ADD_COLUMN,
    CREATE_INDEX,
    CREATE_ROLLUP,
    DROP_PROJECTION,
    RECREATE_TABLE
  }

  private final String name;
  private final DifferentialSession session;
  private final RandomSource random;
  private final List<Integer> loadIndexes = new ArrayList<>();
  private final List<String> dropStatements = new ArrayList<>();
  private RandomTable table;
  private QueryGenerator queries;
  private int nextLoadIndex;

  ChangingTable(String name, DifferentialSession session, RandomSource random)
      throws IOException, SQLException {
    this.name = name;
    this.session = session;
    this.random = random;
    createTable();
  }

  Change applyRandomChange() throws IOException, SQLException {
    Change change;
    do {
      change = random.chooseOne(List.of(Change.values()));
    } while (!tryApplyChange(change));
    return change;
  }

  /** Returns a general query, and one aimed at a current or dropped index and rollup each. */
  List<String> generateQueries() {
    return List.of(
        queries.generateQuery(), queries.generateIndexQuery(), queries.generateRollupQuery());
  }

  String generateSource() {
    return random.drawBoolean(0.7)
        ? name
        : "(SELECT * FROM " + name + " WHERE " + queries.generatePredicate() + ")";
  }

  /** Expands the braces in {@code template} with columns qualified by {@code alias}. */
  String expandColumns(String template, String alias) {
    return new ExpressionGenerator(random, type -> alias + "." + table.chooseColumn(type).name)
        .expandTemplate(template, 0);
  }

  private boolean tryApplyChange(Change change) throws IOException, SQLException {
    boolean isApplicable =
        switch (change) {
          case LOAD -> loadIndexes.size() < MAX_LOAD_COUNT;
          case REPLACE_LOAD -> !loadIndexes.isEmpty();
          case DROP_LOAD -> loadIndexes.size() > (random.drawBoolean(0.2) ? 0 : 1);
          case DROP_PROJECTION -> !dropStatements.isEmpty();
          case RECREATE_TABLE -> random.drawBoolean(0.3);
          case DELETE, DELETE_AND_RESTORE, ADD_COLUMN, CREATE_INDEX, CREATE_ROLLUP -> true;
        };
    if (!isApplicable) {
      return false;
    }
    switch (change) {
      case LOAD -> addLoad();
      case REPLACE_LOAD -> {
        table.replaceWithNextLoad(removeRandomElement(loadIndexes));
        addLoad();
      }
      case DROP_LOAD -> table.removeLoad(removeRandomElement(loadIndexes));
      case DELETE -> assertThat(session.compareStatement(generateDelete())).isTrue();
      case DELETE_AND_RESTORE -> deleteAndRestore();
      case ADD_COLUMN -> table.addColumn();
      case CREATE_INDEX -> createProjection(queries.generateIndexDefinition());
      case CREATE_ROLLUP -> createProjection(queries.generateRollupDefinition());
      case DROP_PROJECTION -> session.executeOnSkipline(removeRandomElement(dropStatements));
      case RECREATE_TABLE -> {
        session.executeOnBoth("DROP TABLE " + name);
        createTable();
      }
    }
    return true;
  }

  private String generateDelete() {
    String condition =
        "(%s) AND id %% %d = 0".formatted(queries.generatePredicate(), random.drawInt(1, 4));
    String key = table.chooseColumn(_ -> true).name;
    return random.chooseOne(
        "DELETE FROM %s WHERE %s".formatted(name, condition),
        "DELETE FROM %1$s WHERE id %% 2 = 1 AND %2$s IN (SELECT %2$s FROM %1$s WHERE %3$s)"
            .formatted(name, key, condition));
  }

  /** Leaves the table's rows as they were, in other parts. */
  private void deleteAndRestore() throws SQLException {
    String removals =
        "SELECT removal_id FROM system.removals WHERE table_name = '%s'".formatted(name);
    List<String> earlierIds = session.queryOnSkipline(removals);
    session.executeOnSkipline(generateDelete());
    for (String removalId : session.queryOnSkipline(removals)) {
      if (!earlierIds.contains(removalId)) {
        session.executeOnSkipline("RESTORE REMOVAL " + removalId);
      }
    }
  }

  private void createTable() throws IOException, SQLException {
    loadIndexes.clear();
    dropStatements.clear();
    table = new RandomTable(name, random.drawBoolean(0.7), session, random);
    queries = new QueryGenerator(table, random);
    createProjection(queries.generateIndexDefinition());
    createProjection(queries.generateRollupDefinition());
    addLoad();
  }

  private void createProjection(String definition) throws SQLException {
    session.executeOnSkipline(definition);
    dropStatements.add(definition.replaceFirst("(?s)CREATE (.*?) (ON|AS) .*", "DROP $1"));
  }

  private void addLoad() throws IOException, SQLException {
    table.columns.forEach(RandomColumn::startLoad);
    loadIndexes.add(nextLoadIndex);
    table.addLoad(
        nextLoadIndex++,
        random.drawInt(1, 120),
        (column, _) ->
            random.drawBoolean(0.5)
                ? drawSharedKey(column.type)
                : column.generateValue(random.drawDouble()));
  }

  /**
   * Draws from values that are equal across types, or equal only in their low bits or once rounded.
   */
  private String drawSharedKey(ValueType type) {
    return switch (type) {
      case SMALLINT -> random.chooseOne("0", "5", "-1", "1");
      case INTEGER -> random.chooseOne("0", "5", "-1", "65541", "65535", "16777217");
      case BIGINT ->
          random.chooseOne("0", "5", "65541", "4294967301", "4294967295", "9007199254740993");
      case NUMERIC -> random.chooseOne("0", "5", "-1", "0.5", "0.1", "0.05");
      case REAL, DOUBLE ->
          random.chooseOne("0", "-0", "5", "0.5", "0.1", "16777217", "9007199254740992", "NaN");
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          random.chooseOne("2024-03-10", "2024-11-03", "2024-11-03 01:30", "2024-03-10 05:00");
      case BOOLEAN, TEXT, INTERVAL -> type.drawEdgeValue(random);
    };
  }

  private <T> T removeRandomElement(List<T> elements) {
    return elements.remove(random.drawInt(0, elements.size() - 1));
  }
}
