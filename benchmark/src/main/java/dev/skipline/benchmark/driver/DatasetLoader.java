package dev.skipline.benchmark.driver;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.LoadFile;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.load.LoadClient;
import dev.skipline.cli.load.LoadRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Creates the call table on a cluster and loads generated files into it. Thread-safe. */
public record DatasetLoader(
    Dataset dataset,
    List<ConnectionUrl> urls,
    String table,
    LoadFileFormat format,
    Path directory) {

  public void createSchema() throws SQLException {
    executeStatements(CallSchema.renderDdl(dataset, table));
  }

  /** Creates {@code target} and loads {@code file} as its only load. Safe to repeat. */
  public void loadTable(GeneratedTable target, Path file)
      throws IOException, SQLException, InterruptedException {
    executeStatements(List.of(CallSchema.renderCreateTable(target)));
    createClient(0).loadFiles(LoadRequest.of(target.name(), target.name(), file));
  }

  public void executeStatements(List<String> statements) throws SQLException {
    try (Connection connection = urls.getFirst().connect()) {
      for (String statement : statements) {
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
    createClient(loadIndex)
        .loadFiles(LoadRequest.of(table, dataset.getLoadId(table, loadIndex), file));
  }

  private LoadClient createClient(int loadIndex) {
    List<ConnectionUrl> rotated = new ArrayList<>(urls);
    Collections.rotate(rotated, -loadIndex);
    return new LoadClient(rotated);
  }

  /** Generates a load's files, loads them and deletes them. */
  public void generateAndLoad(int loadIndex)
      throws IOException, SQLException, InterruptedException {
    generateAndLoad(loadIndex, 0, 1, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Does the same for one shard of a load. Each of {@code connectionCount} threads generates a
   * file, sends it and deletes it, so that only this many files exist at a time.
   */
  public void generateAndLoad(int loadIndex, int shardIndex, int shardCount, int connectionCount)
      throws IOException, SQLException, InterruptedException {
    List<LoadRequest.InputFile> files =
        LoadFile.listFiles(dataset, loadIndex, shardIndex, shardCount).stream()
            .map(file ->
                new LoadRequest.InputFile(
                    format.resolvePath(file, table, directory).toString(),
                    () ->
                        FileChannel.open(
                            format.writeFile(file, table, directory),
                            StandardOpenOption.READ,
                            StandardOpenOption.DELETE_ON_CLOSE)))
            .toList();
    createClient(loadIndex)
        .loadFiles(
            new LoadRequest(
                table,
                dataset.getLoadId(table, loadIndex),
                List.of(),
                files,
                connectionCount,
                shardIndex,
                shardCount));
  }

  /** Returns once background compaction has nothing left to merge in the table. */
  public void awaitCompaction() throws SQLException, InterruptedException {
    awaitCompaction(table);
  }

  public void awaitCompaction(String tableName) throws SQLException, InterruptedException {
    try (Connection connection = urls.getFirst().connect()) {
      String sql =
          "SELECT 1 FROM system.compaction WHERE pending_merges > 0 AND table_name = '"
              + tableName
              + "'";
      while (!ConnectionPool.executeSql(connection, sql).isEmpty()) {
        Thread.sleep(500);
      }
    }
  }
}
