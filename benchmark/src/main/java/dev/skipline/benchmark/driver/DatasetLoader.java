package dev.skipline.benchmark.driver;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.server.client.ConnectionUrl;
import dev.skipline.server.load.LoadClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Creates the call table on a cluster and loads generated files into it. Thread-safe. */
public record DatasetLoader(
    Dataset dataset,
    List<ConnectionUrl> urls,
    String table,
    LoadFileFormat format,
    Path directory) {

  public void createSchema() throws SQLException {
    try (Connection connection = urls.getFirst().connect()) {
      for (String statement : CallSchema.renderDdl(dataset, table)) {
        ConnectionPool.executeSql(connection, statement);
      }
    }
  }

  public Path generateFile(int loadIndex) throws IOException {
    return format.writeLoad(dataset, table, loadIndex, directory);
  }

  /** Loads {@code file} under the load's ID. Consecutive loads use different brokers. */
  public void loadFile(int loadIndex, Path file)
      throws IOException, SQLException, InterruptedException {
    new LoadClient(urls.get(loadIndex % urls.size()))
        .loadFiles(table, dataset.getLoadId(table, loadIndex), List.of(file));
  }

  /** Generates a load's file, loads it and deletes it. */
  public void generateAndLoad(int loadIndex)
      throws IOException, SQLException, InterruptedException {
    Path file = generateFile(loadIndex);
    try {
      loadFile(loadIndex, file);
    } finally {
      Files.delete(file);
    }
  }

  /** Returns once background compaction has nothing left to merge in the table. */
  public void awaitCompaction() throws SQLException, InterruptedException {
    try (Connection connection = urls.getFirst().connect()) {
      String sql =
          "SELECT 1 FROM system.compaction WHERE pending_merges > 0 AND table_name = '"
              + table
              + "'";
      while (!ConnectionPool.executeSql(connection, sql).isEmpty()) {
        Thread.sleep(500);
      }
    }
  }
}
