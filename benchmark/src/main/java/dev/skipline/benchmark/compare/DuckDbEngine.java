package dev.skipline.benchmark.compare;

import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.CallSchema.Rollup;
import dev.skipline.benchmark.query.Dialect;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.TimeWindow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/**
 * DuckDB, which prunes by min/max in insertion order. Each event day is inserted sorted, late rows
 * included; an hourly pipeline could not keep so good an order.
 */
final class DuckDbEngine extends PeerEngine {
  private final int clientCount;

  DuckDbEngine(Dataset dataset, PeerProcess process, int clientCount)
      throws IOException, SQLException {
    super(dataset, process, new Renderer());
    this.clientCount = clientCount;
    for (String setting : Dialect.DUCKDB_SETTINGS) {
      process.executeSql(setting, false);
    }
  }

  @Override
  public void loadFiles(List<Path> files, Design design) throws IOException, SQLException {
    executeStatement("SET threads = " + clientCount);
    executeStatement("CREATE TABLE calls (" + CallSchema.renderColumns(dataset.getFields()) + ")");
    String fileList = join(files, file -> "$path$" + file + "$path$");
    for (long day = dataset.getStartMillis(0) - 2 * Dataset.DAY_MILLIS;
        day < dataset.getStartMillis(files.size());
        day += Dataset.DAY_MILLIS) {
      executeStatement(
          "INSERT INTO calls SELECT * FROM read_parquet([%s]) WHERE %s ORDER BY %s"
              .formatted(
                  fileList,
                  renderer.renderWindow(new TimeWindow(day, day + Dataset.DAY_MILLIS)),
                  "time_bucket(INTERVAL '6 hours', start_time), tower_id, start_time"));
    }
    if (design == Design.FULL) {
      createProjections();
    }
    executeStatement("SET threads = 1");
  }

  @Override
  public void loadTable(GeneratedTable table, Path file) throws IOException, SQLException {
    executeStatement(
        "CREATE OR REPLACE TABLE %s AS FROM read_parquet($path$%s$path$) ORDER BY %s"
            .formatted(table.name(), file, table.getSortKey()));
    finishCompaction();
  }

  @Override
  public String renderSql(PortableSql sql) {
    return sql.render(Dialect.DUCKDB);
  }

  private void createProjections() throws IOException, SQLException {
    executeStatement(
        "CREATE TABLE calls_by_subscriber AS SELECT "
            + join(SUBSCRIBER_FIELDS, Field::name)
            + " FROM calls ORDER BY subscriber_id, start_time");
    for (Rollup rollup : CallSchema.listRollups(dataset)) {
      executeStatement(
          "CREATE TABLE " + rollup.name() + " AS " + renderSummary(rollup) + " ORDER BY ALL");
    }
  }

  @Override
  public void finishCompaction() throws IOException, SQLException {
    executeStatement("CHECKPOINT");
  }

  @Override
  public long getStoredBytes() throws IOException, SQLException {
    return queryLong("SELECT block_size * used_blocks FROM pragma_database_size()");
  }

  private static final class Renderer extends SqlRenderer {
    @Override
    protected String renderTimeBucket(Output.TimeBucket bucket) {
      return bucket == Output.TimeBucket.FIVE_MINUTES
          ? "time_bucket(INTERVAL '5 minutes', start_time)"
          : super.renderTimeBucket(bucket);
    }
  }
}
