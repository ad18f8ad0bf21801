package dev.skipline.benchmark.compare;

import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.CallSchema.Rollup;
import dev.skipline.benchmark.query.Output;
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

  DuckDbEngine(Dataset dataset, PeerProcess process, int clientCount) {
    super(dataset, process, new Renderer());
    this.clientCount = clientCount;
  }

  @Override
  public void loadFiles(List<Path> files) throws IOException, SQLException {
    executeStatement("SET threads = " + clientCount);
    executeStatement(
        "CREATE TABLE calls ("
            + join(dataset.getFields(), field -> field + " " + field.type().toSql())
            + ")");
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
    executeStatement(
        "CREATE TABLE calls_by_subscriber AS SELECT "
            + join(SUBSCRIBER_FIELDS, Field::name)
            + " FROM calls ORDER BY subscriber_id, start_time");
    for (Rollup rollup : CallSchema.listRollups(dataset)) {
      executeStatement(
          "CREATE TABLE " + rollup.name() + " AS " + renderSummary(rollup) + " ORDER BY ALL");
    }
    executeStatement("SET threads = 1");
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
