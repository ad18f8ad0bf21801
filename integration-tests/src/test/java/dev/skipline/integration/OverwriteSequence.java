package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.OverwriteModel.Load;
import dev.skipline.integration.OverwriteModel.Range;
import dev.skipline.integration.OverwriteModel.Removal;
import dev.skipline.integration.OverwriteModel.Row;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Applies random changes to a table and to its {@link OverwriteModel}, and compares them. */
final class OverwriteSequence {
  private static final long HOUR = 3600;
  private static final long DAY = 24 * HOUR;
  private static final long FIRST_TIME = Instant.parse("2026-03-01T00:00:00Z").getEpochSecond();
  private static final String SUCCESS = "00000";
  private static final String REFUSAL = "55000";

  private final TestCluster cluster;
  private final Connection connection;
  private final String table;
  private final SplittableRandom random;
  private final OverwriteModel model = new OverwriteModel();
  private final TreeMap<Long, Removal> removals = new TreeMap<>();
  private final Map<String, String> optionsByLoadId = new HashMap<>();
  private long nextId;
  private long lastRemovalId;
  private boolean hasProjections;

  OverwriteSequence(TestCluster cluster, Connection connection, long seed) throws SQLException {
    this.cluster = cluster;
    this.connection = connection;
    table = "sequence_" + seed;
    random = new SplittableRandom(seed);
    executeSql(
        connection,
        "CREATE TABLE " + table + " (ts timestamptz, id bigint) WITH (time_column = 'ts')");
  }

  /** Makes one change, checks the table, and returns the name of the change. */
  String runStep() throws Exception {
    String change =
        switch (model.listLiveLoads().size() < 2 ? 0 : random.nextInt(16)) {
          case 0, 1, 2 -> addLoad();
          case 3, 4, 5 -> overwriteRange();
          case 6 -> resendLoad();
          case 7, 8 -> replaceLoad();
          case 9 -> dropLoad();
          case 10 -> toggleProjections();
          case 11 -> awaitCompaction();
          default -> removals.isEmpty() ? overwriteRange() : restoreRemoval();
        };
    List<String> newIds = queryRemovals("removal_id", "removal_id > " + lastRemovalId);
    assertThat(newIds).as(change).hasSameSizeAs(model.newRemovals);
    for (String id : newIds) {
      lastRemovalId = Long.parseLong(id);
      removals.put(lastRemovalId, model.newRemovals.removeFirst());
    }
    model.checkNoRevivedRow();
    checkAnswers(change);
    return change;
  }

  private String addLoad() throws Exception {
    long start = FIRST_TIME + 12 * HOUR * random.nextInt(8);
    List<Row> rows = createRows(new Range(start, start + 12 * HOUR), 200);
    // Late rows, and stray rows.
    rows.addAll(createRows(new Range(start - 2 * DAY, start), random.nextInt(6)));
    rows.addAll(
        createRows(new Range(FIRST_TIME - 12 * DAY, FIRST_TIME - 8 * DAY), random.nextInt(4)));
    model.addLoad(commitLoad(rows, ""), rows, null);
    return "load";
  }

  private String overwriteRange() throws Exception {
    long start =
        FIRST_TIME
            + (random.nextInt(4) == 0 ? random.nextInt(-12, -8) : random.nextInt(-1, 4)) * DAY;
    // A UTC day, a local day east or west of it, or a few hours.
    start += chooseElement(List.of(0L, -11 * HOUR / 2, 8 * HOUR));
    Range range = new Range(start, start + chooseElement(List.of(DAY, DAY, 2 * DAY, 3 * HOUR)));
    List<Row> rows = createRows(range, 50);
    rows.add(new Row(range.start(), nextId++));
    String id =
        commitLoad(
            rows,
            ", REPLACE_START '%s', REPLACE_END '%s'"
                .formatted(
                    Instant.ofEpochSecond(range.start()), Instant.ofEpochSecond(range.end())));
    model.addLoad(id, rows, range);
    assertThat(
            queryRows(
                connection,
                "SELECT replaced_row_count FROM system.loads WHERE table_name = '%s' AND load_id = '%s'"
                    .formatted(table, id)))
        .containsExactly("" + model.newRemovals.getFirst().rows().size());
    return "overwrite";
  }

  private String resendLoad() throws Exception {
    Load load = chooseElement(model.loads);
    assertThat(sendLoad(load.id, load.input, optionsByLoadId.get(load.id), ""))
        .isEqualTo(load.isLive ? SUCCESS : "23505");
    return "resend";
  }

  /** Corrects the values of a load's remaining rows, or those of its whole input. */
  private String replaceLoad() throws Exception {
    Load load = chooseElement(model.listLiveLoads());
    List<Row> source = load.rows.isEmpty() || random.nextBoolean() ? load.input : load.rows;
    List<Row> rows = source.stream().map(row -> new Row(row.time(), nextId++)).toList();
    String id = "load" + nextId++;
    String state = sendLoad(id, rows, "", load.id);
    if (state.equals(SUCCESS)) {
      assertThat(rows).hasSameSizeAs(load.rows);
      model.replaceLoad(load, id, rows);
      return "replacement";
    }
    assertThat(state).isEqualTo(REFUSAL);
    assertThat(rows.size()).isGreaterThan(load.rows.size());
    return "refused replacement";
  }

  private String dropLoad() throws SQLException {
    Load load = chooseElement(model.listLiveLoads());
    executeSql(connection, "ALTER TABLE %s DROP LOAD '%s'".formatted(table, load.id));
    model.removeLoads(List.of(load));
    return "drop";
  }

  private String restoreRemoval() throws SQLException {
    long id =
        random.nextBoolean() ? removals.lastKey() : chooseElement(List.copyOf(removals.keySet()));
    Removal removal = removals.get(id);
    List<String> successorIds = queryRemovals("unnest(replaced_by)", "removal_id = " + id);
    List<Load> successors =
        model.loads.stream().filter(load -> successorIds.contains(load.id)).toList();
    // The model replaces a load only with a correction of it, so it never has two live versions.
    if (model.listLiveLoads().stream()
        .anyMatch(live ->
            !successors.contains(live)
                && removal.loads().stream().anyMatch(load -> load.lineage == live.lineage))) {
      return "none";
    }
    try {
      executeSql(connection, "RESTORE REMOVAL " + id);
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(REFUSAL);
      assertThat(id).as(failure.getMessage()).isLessThan(lastRemovalId);
      return "refused restore";
    }
    boolean overwritesAgain =
        !queryRemovals("removal_id", "cause = 'overwrite' AND removal_id > " + lastRemovalId)
            .isEmpty();
    model.restoreRemoval(removal, successors, overwritesAgain);
    if (removal.rows().isEmpty()) {
      removals.remove(id);
    }
    return overwritesAgain
        ? "repeated overwrite"
        : removal.loads().isEmpty() ? "restored range" : "restored load";
  }

  private String toggleProjections() throws SQLException {
    for (String sql :
        hasProjections
            ? List.of("DROP INDEX %_id", "DROP MATERIALIZED VIEW %_hours")
            : List.of(
                "CREATE INDEX %_id ON % (id)",
                "CREATE MATERIALIZED VIEW %_hours AS SELECT date_trunc('hour', ts) AS hour, count(*) AS n, sum(id) AS total FROM % GROUP BY 1")) {
      executeSql(connection, sql.replace("%", table));
    }
    hasProjections = !hasProjections;
    return hasProjections ? "projections" : toggleProjections();
  }

  private String awaitCompaction() throws Exception {
    cluster.waitUntilResult(
        "SELECT coalesce(sum(pending_merges), 0) FROM system.compaction WHERE table_name = '"
            + table
            + "'",
        "0");
    return "compaction";
  }

  private void checkAnswers(String change) throws SQLException {
    List<Row> rows = model.listRows();
    assertThat(
            queryRows(connection, "SELECT extract(epoch FROM ts)::bigint, id FROM " + table)
                .stream()
                .sorted())
        .as("rows after %s", change)
        .isEqualTo(rows.stream().map(row -> row.time() + "|" + row.id()).sorted().toList());
    assertThat(
            queryRows(
                connection,
                "SELECT load_id, row_count - overwritten_row_count FROM system.loads WHERE table_name = '%s' AND NOT removed"
                    .formatted(table)))
        .as("row counts after %s", change)
        .containsExactlyInAnyOrderElementsOf(
            model.listLiveLoads().stream().map(load -> load.id + "|" + load.rows.size()).toList());
    List<String> hours = new ArrayList<>();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.time() / HOUR, TreeMap::new, Collectors.summarizingLong(Row::id)))
        .forEach((_, ids) -> hours.add(ids.getCount() + "|" + ids.getSum()));
    assertThat(
            queryRows(
                connection,
                "SELECT count(*), sum(id) FROM %s GROUP BY date_trunc('hour', ts) ORDER BY date_trunc('hour', ts)"
                    .formatted(table)))
        .as("rollup after %s", change)
        .isEqualTo(hours);
    List<Long> ids = random.longs(40, 0, nextId).boxed().toList();
    assertThat(
            queryRows(
                connection,
                "SELECT id FROM %s WHERE id IN (%s) ORDER BY id"
                    .formatted(
                        table, ids.stream().map(String::valueOf).collect(Collectors.joining(",")))))
        .as("lookup after %s", change)
        .isEqualTo(
            rows.stream()
                .map(Row::id)
                .filter(ids::contains)
                .sorted()
                .map(String::valueOf)
                .toList());
    assertThat(
            queryRows(
                connection,
                "SELECT load_id FROM system.loads WHERE incomplete AND table_name = '"
                    + table
                    + "'"))
        .as("incomplete loads after %s", change)
        .isEmpty();
  }

  private List<String> queryRemovals(String column, String condition) throws SQLException {
    return queryRows(
        connection,
        "SELECT %s FROM system.removals WHERE table_name = '%s' AND %s ORDER BY removal_id"
            .formatted(column, table, condition));
  }

  private String commitLoad(List<Row> rows, String options) throws Exception {
    String id = "load" + nextId++;
    assertThat(sendLoad(id, rows, options, "")).isEqualTo(SUCCESS);
    return id;
  }

  /** Returns the SQLSTATE of the load. */
  private String sendLoad(String id, List<Row> rows, String options, String replacedId)
      throws Exception {
    optionsByLoadId.put(id, options);
    executeSql(
        connection,
        "SET skipline.load_id = '%s'; SET skipline.replace_load_id = '%s'"
            .formatted(id, replacedId));
    String csv =
        rows.stream()
            .map(row -> Instant.ofEpochSecond(row.time()) + "," + row.id() + "\n")
            .collect(Collectors.joining());
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY %s FROM STDIN (FORMAT csv%s)".formatted(table, options), new StringReader(csv));
      return SUCCESS;
    } catch (SQLException failure) {
      if (!List.of(REFUSAL, "23505").contains(failure.getSQLState())) {
        throw failure;
      }
      return failure.getSQLState();
    }
  }

  /** The times are whole half hours, so that many are at the bounds of a range. */
  private List<Row> createRows(Range range, int rowCount) {
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      long time = random.nextLong(range.start(), range.end());
      rows.add(new Row(time - time % (HOUR / 2), nextId++));
    }
    return rows;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
