package dev.skipline.broker.copy;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.skipline.broker.definition.TableDefinitions;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.InputOptions;
import dev.skipline.ingest.coordinator.OverwriteOptions;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.SqlStatement;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A COPY FROM STDIN that awaits its data. */
public final class CopyFromResult implements StatementResult.CopyIn {
  private final RunningStatement statement;
  private final TableSchema table;
  private final List<Column> columns;
  private final Map<String, String> options;
  private final TableLoad load;

  public CopyFromResult(
      SqlStatement.CopyFrom copy,
      RunningStatement statement,
      QueryProcessor processor,
      Transaction transaction) {
    this.statement = statement;
    options = new HashMap<>(copy.options());
    Long tableId = removeTableId(options);
    table = processor.getLoadTarget(copy.table(), copy.columnNames(), tableId);
    transaction.checkLoadable(table);
    boolean hasRows = !InputOptions.removeBoolean(new HashMap<>(options), "await_shards");
    // The load command, which sends these options, has no column list.
    columns =
        copy.columnNames().isEmpty() && (tableId != null || !hasRows)
            ? listGrantedColumns(table, statement.getRights())
            : TableDefinitions.resolveColumns(table.columns(), copy.columnNames());
    InsertExecutor.authorizeLoad(
        table,
        columns.isEmpty() ? table.columns() : columns,
        OverwriteOptions.isOverwrite(copy.options()),
        statement);
    processor.addLoadTarget(copy.table(), table);
    statement.releaseSnapshot();
    options.putIfAbsent("timezone", statement.getSettings().getTimeZone().getId());

    load =
        transaction.joinLoad(
            table,
            columns.isEmpty() && hasRows ? table.columns() : columns,
            statement.getSettings(),
            statement.getContext());
    load.prepareInput(options, statement.getContext());
  }

  /** Returns the columns that the role may fill; empty if it may fill all or none. */
  private static List<Column> listGrantedColumns(TableSchema table, Rights rights) {
    Securable object = Securable.ofTable(table);
    if (rights.hasPrivilege(object, ObjectPrivilege.INSERT)) {
      return List.of();
    }
    List<Column> granted =
        table.columns().stream()
            .filter(column ->
                rights.hasPermission(object, new Permission(ObjectPrivilege.INSERT, column.id())))
            .toList();
    return granted.size() == table.columns().size() ? List.of() : granted;
  }

  private static @Nullable Long removeTableId(Map<String, String> options) {
    String text = options.remove("table_id");
    Long tableId = text == null ? null : Longs.tryParse(text);
    if (text != null && tableId == null) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE, "TABLE_ID must be an integer, not \"%s\"", text);
    }
    return tableId;
  }

  @Override
  public int getColumnCount() {
    return (columns.isEmpty() ? table.columns() : columns).size();
  }

  @Override
  public boolean isBinary() {
    return Set.of("binary", "parquet")
        .contains(Ascii.toLowerCase(options.getOrDefault("format", "text")));
  }

  @Override
  public long loadInput(InputStream input) {
    long rowCount =
        statement.runStep(() -> load.appendInput(input, columns, options, statement.getContext()));
    statement.addRows(rowCount);
    statement.close();
    return rowCount;
  }

  @Override
  public List<String> listNotices() {
    return statement.getContext().listNotices();
  }

  @Override
  public void close() {
    statement.abandon();
  }
}
