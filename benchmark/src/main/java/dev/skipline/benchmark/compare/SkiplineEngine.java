package dev.skipline.benchmark.compare;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.driver.DatasetLoader;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.Dialect;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A local Skipline cluster, queried through the PostgreSQL protocol. */
final class SkiplineEngine implements Engine {
  private static final String OVERLOAD_STATE = "53000";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final DatasetLoader loader;
  private final int clientCount;
  private final ConnectionPool cachedConnections;
  private final ConnectionPool uncachedConnections;

  /** Uses a running {@code cluster}, and stops it when closed. */
  SkiplineEngine(Dataset dataset, LocalCluster cluster, int clientCount)
      throws IOException, SQLException, InterruptedException {
    this.cluster = cluster;
    this.clientCount = clientCount;
    List<ConnectionUrl> urls = List.of(ConnectionUrl.parse(cluster.getUrl()));
    loader =
        new DatasetLoader(dataset, urls, "calls", LoadFileFormat.PARQUET, cluster.getDirectory());
    cachedConnections = new ConnectionPool(urls, clientCount, List.of(), TIMEOUT);
    uncachedConnections =
        new ConnectionPool(
            urls,
            clientCount,
            List.of("skipline.cache = off", "statement_timeout = '2min'"),
            TIMEOUT);
    disableLearning();
  }

  /** A learned rollup or index would answer a repeated query that the peers must scan. */
  private void disableLearning() throws SQLException, InterruptedException {
    // A baseline release may predate learning.
    String settingsQuery = "SELECT 1 FROM pg_catalog.pg_class WHERE relname = 'learning_settings'";
    if (!uncachedConnections.executeSql(settingsQuery).isEmpty()) {
      uncachedConnections.executeSql("ALTER SYSTEM SET skipline.learning = off");
    }
  }

  @Override
  public void loadFiles(List<Path> files, Design design)
      throws IOException, SQLException, InterruptedException {
    List<String> schema = CallSchema.renderDdl(loader.dataset(), loader.table());
    loader.executeStatements(design == Design.FULL ? schema : schema.subList(0, 1));
    Workers.runTasks(clientCount, files.size(), index -> loader.loadFile(index, files.get(index)));
  }

  @Override
  public void loadTable(GeneratedTable table, Path file)
      throws IOException, SQLException, InterruptedException {
    loader.executeStatements(List.of("DROP TABLE IF EXISTS " + table.name()));
    loader.loadTable(table, file);
    loader.awaitCompaction(table.name());
  }

  @Override
  public String renderSql(PortableSql sql) {
    return sql.render(Dialect.POSTGRESQL);
  }

  @Override
  public void finishCompaction() throws SQLException, InterruptedException {
    loader.awaitCompaction();
  }

  @Override
  public String renderQuery(StructuredQuery query) {
    return new SqlRenderer().renderQuery(query, "calls");
  }

  @Override
  public List<List<@Nullable String>> executeQuery(String sql, boolean useCache)
      throws SQLException, InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return (useCache ? cachedConnections : uncachedConnections).executeSql(sql);
      } catch (SQLException failure) {
        // A class of long scans alone exceeds their admission quota. Refused attempts count as CPU
        // time.
        if (!OVERLOAD_STATE.equals(failure.getSQLState()) || System.nanoTime() > deadline) {
          throw failure;
        }
        Thread.sleep(500);
      }
    }
  }

  @Override
  public double getCpuSeconds() throws IOException {
    double seconds = 0;
    for (LocalNode node : cluster.listNodes()) {
      seconds +=
          Engine.getCpuSeconds(
              cluster
                  .findProcess(node)
                  .orElseThrow(() -> new IOException(node.id() + " has exited")));
    }
    return seconds;
  }

  @Override
  public long getStoredBytes() throws SQLException, InterruptedException {
    return Long.parseLong(
        uncachedConnections
            .executeSql("SELECT sum(byte_count) FROM system.parts")
            .getFirst()
            .getFirst());
  }

  @Override
  public void close() throws IOException, SQLException {
    cachedConnections.close();
    uncachedConnections.close();
    try {
      cluster.stop();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while stopping the cluster");
    }
  }
}
