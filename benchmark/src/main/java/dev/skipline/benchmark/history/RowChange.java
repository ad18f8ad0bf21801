package dev.skipline.benchmark.history;

import dev.skipline.benchmark.history.EventTable.Row;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A statement on the {@linkplain EventTable#toChangedTable changed table} or its copy, and its
 * expected effect.
 *
 * @param load the load whose rows it adds, if any
 * @param scope its predicate limits the added rows, and selects the removed ones
 */
record RowChange(Kind kind, int load, EventQuery scope) {
  static final String COPY_SUFFIX = "_copy";
  private static final int INSERTED_ROW_COUNT = 200;

  enum Kind {
    COPY,
    INSERT,
    OVERWRITE,
    TRUNCATE,
    DELETE,
    DELETE_WITH_PURGE,
    /** Replaces the copy with the table's rows in the scope. */
    CREATE_TABLE_AS,
    /** Replaces the table's rows with the copy's, in one transaction. */
    INSERT_SELECT
  }

  /** The rows of both tables. */
  record Contents(List<Row> rows, List<Row> copiedRows) {
    static final Contents EMPTY = new Contents(List.of(), List.of());
  }

  Contents applyTo(Contents contents, EventTable table) {
    List<Row> rows = contents.rows();
    List<Row> copiedRows = contents.copiedRows();
    return new Contents(
        switch (kind) {
          case COPY, INSERT -> Stream.concat(rows.stream(), generateRows(table).stream()).toList();
          case OVERWRITE ->
              Stream.concat(
                      rows.stream().filter(row -> !scope.matchesRow(row)),
                      generateRows(table).stream())
                  .toList();
          case DELETE, DELETE_WITH_PURGE ->
              rows.stream().filter(row -> !scope.matchesRow(row)).toList();
          case TRUNCATE -> List.of();
          case CREATE_TABLE_AS -> rows;
          case INSERT_SELECT -> copiedRows;
        },
        kind == Kind.CREATE_TABLE_AS
            ? rows.stream().filter(scope::matchesRow).toList()
            : copiedRows);
  }

  List<Row> generateRows(EventTable table) {
    return table.generateRows(load).stream()
        .filter(scope::matchesRow)
        .limit(kind == Kind.INSERT ? INSERTED_ROW_COUNT : Long.MAX_VALUE)
        .toList();
  }

  /** Repeating the statement under the same load ID has no further effect. */
  String renderSql(EventTable table) {
    String name = table.name();
    return switch (kind) {
      case COPY -> "COPY " + name + " FROM STDIN WITH (FORMAT csv)";
      case INSERT ->
          generateRows(table).stream()
              .map(row -> "('" + row.toCsv().replace(",", "','") + "')")
              .collect(Collectors.joining(",", "INSERT INTO " + name + " VALUES ", ""));
      case OVERWRITE ->
          "COPY %s FROM STDIN WITH (FORMAT csv, REPLACE_START '%s', REPLACE_END '%s')"
              .formatted(
                  name,
                  EventTable.formatTime(scope.fromSecond()),
                  EventTable.formatTime(scope.toSecond()));
      case DELETE -> "DELETE" + scope.renderSource(name);
      case DELETE_WITH_PURGE -> "DELETE" + scope.renderSource(name) + " WITH PURGE";
      case TRUNCATE -> "TRUNCATE " + name;
      case CREATE_TABLE_AS ->
          "DROP TABLE IF EXISTS %s; CREATE TABLE %<s AS SELECT *%s"
              .formatted(name + COPY_SUFFIX, scope.renderSource(name));
      case INSERT_SELECT -> "TRUNCATE %s; INSERT INTO %<s TABLE %<s%s".formatted(name, COPY_SUFFIX);
    };
  }
}
