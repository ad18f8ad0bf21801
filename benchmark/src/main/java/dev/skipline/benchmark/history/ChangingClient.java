package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;

import dev.skipline.benchmark.history.EventQuery.Selection;
import dev.skipline.benchmark.history.HistoryEntry.Target;
import dev.skipline.benchmark.history.RowChange.Kind;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Sends one {@link RowChange} after another, and queries both tables meanwhile. */
final class ChangingClient {
  private static final int MAX_CHANGE_PAUSE_MILLIS = 2000;
  private static final int MAX_READ_PAUSE_MILLIS = 200;

  /** The table keeps most of its rows for this many changes, so that the cluster learns from it. */
  private static final int CYCLE_LENGTH = 30;

  private final ClientContext context;
  private final EventTable table;

  /** The rows whose tokens the readers look up. */
  private volatile List<EventTable.Row> bulkRows;

  ChangingClient(ClientContext context) {
    this.context = context;
    table = context.table().toChangedTable();
    bulkRows = table.generateRows(-1);
  }

  void createTables(Connection connection) throws SQLException {
    for (String statement : table.renderDdl()) {
      executeSql(connection, statement);
    }
    executeSql(connection, createChange(Kind.CREATE_TABLE_AS, 0).renderSql(table));
  }

  void runChanges(SplittableRandom random) throws IOException, InterruptedException {
    WritingClient client = new WritingClient(context, random);
    for (int index = 0; context.continueAfter(random.nextInt(MAX_CHANGE_PAUSE_MILLIS)); index++) {
      RowChange change = sampleChange(index, random);
      if (change.load() < 0) {
        bulkRows = change.generateRows(table);
      }
      long startMicros = context.history().getMicros();
      boolean isAcknowledged =
          client.sendUntilAcknowledged(
              change.toString(), connection -> sendChange(connection, change));
      context
          .history()
          .appendEntry(
              new HistoryEntry.Change(
                  startMicros,
                  isAcknowledged ? context.history().getMicros() : HistoryEntry.NEVER,
                  change));
    }
  }

  void runReads(SplittableRandom random) throws IOException, SQLException, InterruptedException {
    try (ReadingClient tableClient = new ReadingClient(context, Target.CHANGED);
        ReadingClient copyClient = new ReadingClient(context, Target.COPY)) {
      while (context.continueAfter(random.nextInt(MAX_READ_PAUSE_MILLIS))) {
        (random.nextInt(10) == 0 ? copyClient : tableClient).runQuery(sampleQuery(random), random);
      }
    }
  }

  private EventQuery sampleQuery(SplittableRandom random) {
    EventTable.Row row = sampleBulkRow(random);
    return switch (random.nextInt(8)) {
      case 0 -> EventQuery.ofRetainedRows(table);
      case 1 -> EventQuery.sampleQuery(table, 0, random);
      case 2 -> EventQuery.ofKey(table, Selection.ACCOUNT, row.account());
      case 3 -> EventQuery.ofCategoryTotals(table);
      case 4, 5 ->
          EventQuery.sampleReport(table, random)
              .withRange(table.getOldestSecond() + random.nextInt(3600), table.getEndSecond());
      default -> EventQuery.ofKey(table, Selection.TOKEN, row.token());
    };
  }

  private RowChange sampleChange(int index, SplittableRandom random) {
    return switch (index % CYCLE_LENGTH) {
      case 0, 1, 2 -> createChange(Kind.COPY, -1 - index);
      case CYCLE_LENGTH / 2 -> sampleDeletion(Kind.DELETE_WITH_PURGE, random);
      case CYCLE_LENGTH - 4 -> createChange(Kind.INSERT_SELECT, index);
      case CYCLE_LENGTH - 1 -> createChange(Kind.TRUNCATE, index);
      default ->
          switch (random.nextInt(9)) {
            case 0 -> createChange(Kind.COPY, index);
            case 1 -> createChange(Kind.CREATE_TABLE_AS, index);
            case 2, 3 ->
                new RowChange(
                    Kind.OVERWRITE,
                    index,
                    sampleScope(table.generateRow(index, 100), Selection.ALL, random));
            case 4, 5, 6 -> sampleDeletion(Kind.DELETE, random);
            default -> createChange(Kind.INSERT, index);
          };
    };
  }

  /** Draws a deletion in the day of a bulk load, or in the days of the other loads. */
  private RowChange sampleDeletion(Kind kind, SplittableRandom random) {
    EventTable.Row row =
        random.nextBoolean() ? sampleBulkRow(random) : table.generateRow(random.nextInt(100), 100);
    List<Selection> selections =
        List.of(Selection.SITE_RANGE, Selection.ACCOUNT, Selection.CATEGORY);
    return new RowChange(
        kind, 0, sampleScope(row, selections.get(random.nextInt(selections.size())), random));
  }

  private EventTable.Row sampleBulkRow(SplittableRandom random) {
    List<EventTable.Row> rows = bulkRows;
    return rows.get(random.nextInt(rows.size()));
  }

  /** Draws a predicate that {@code row} satisfies, of up to a day. */
  private static EventQuery sampleScope(
      EventTable.Row row, Selection selection, SplittableRandom random) {
    return new EventQuery(
        row.second() - random.nextInt(EventTable.DAY_SECONDS / 2),
        row.second() + random.nextInt(1, EventTable.DAY_SECONDS / 2),
        selection,
        selection.getKey(row),
        EventQuery.Shape.ALL_ROWS);
  }

  private RowChange createChange(Kind kind, int load) {
    return new RowChange(kind, load, EventQuery.ofRetainedRows(table));
  }

  private void sendChange(Connection connection, RowChange change)
      throws IOException, SQLException {
    boolean usesCopy = change.kind() == Kind.COPY || change.kind() == Kind.OVERWRITE;
    if (usesCopy || change.kind() == Kind.INSERT) {
      executeSql(connection, "SET skipline.load_id = 'load-" + change.load() + "'");
    }
    if (usesCopy) {
      String csv =
          change.generateRows(table).stream()
              .map(row -> row.toCsv() + "\n")
              .collect(Collectors.joining());
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(change.renderSql(table), new StringReader(csv));
    } else {
      executeSql(connection, change.renderSql(table));
    }
  }
}
