package dev.skipline.benchmark;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.driver.DatasetLoader;
import dev.skipline.benchmark.driver.ScanFigures;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Starts a local cluster, loads a week of call records and runs example queries.")
final class DemoCommand implements Callable<Integer> {
  private static final int PRINTED_ROW_COUNT = 5;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      defaultValue = "data/demo",
      description = "Holds the cluster. A later run reuses it.")
  private Path directory;

  @Option(
      names = "--port",
      paramLabel = "P",
      defaultValue = "0",
      description = "The PostgreSQL port; 0 selects a free one.")
  private int port;

  @Option(
      names = "--first-node-port",
      paramLabel = "P",
      description = "Each node uses three free ports from P upward. Default: a random port.")
  private int firstNodePort;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    System.out.println("Starting a cluster in " + directory + "...");
    LocalCluster cluster =
        LocalCluster.configure(
            directory, new ClusterOptions(0, 0, port, firstNodePort, List.of(), List.of()));
    cluster.start();
    ConnectionUrl url = ConnectionUrl.parse(cluster.getUrl());
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
    try (Connection connection = url.connect()) {
      loadCallRecords(connection, url, now);
      ConnectionPool.executeSql(connection, "SET TIME ZONE 'UTC'");
      runExample(
          connection,
          "Dropped calls on towers 4410-4490 last Tuesday",
          """
          SELECT start_time, tower_id, subscriber_id, drop_cause FROM calls
          WHERE start_time::date = '%s' AND tower_id BETWEEN 4410 AND 4490 AND dropped
          ORDER BY start_time
          """
              .formatted(now.toLocalDate().with(TemporalAdjusters.previous(DayOfWeek.TUESDAY))));
      runExample(
          connection,
          "Average duration by handset model this quarter",
          """
          SELECT handset_model, count(*), round(avg(duration_seconds), 1) FROM calls
          WHERE start_time >= date_trunc('quarter', localtimestamp)
          GROUP BY handset_model ORDER BY count(*) DESC
          """);
    }
    System.out.printf(
        "%nThe cluster is running.%n  Connect: psql %s%n  or:      bin/skipline sql --url %1$s%n  Console: http://%s:%d/%n  Stop:    bin/skipline cluster stop --data-directory %s%n",
        cluster.getUrl(),
        LocalCluster.HOST,
        cluster.listNodes(Role.BROKER).getFirst().httpPort(),
        directory);
    return 0;
  }

  /** Loads the week up to the current hour, unless an earlier run did so today. */
  private void loadCallRecords(Connection connection, ConnectionUrl url, LocalDateTime now)
      throws IOException, SQLException, InterruptedException {
    // The file marks the table as the demo's own; no other table named calls is ever dropped.
    Path marker = directory.resolve("demo-date");
    String today = now.toLocalDate().toString();
    if (Files.exists(marker)) {
      if (Files.readString(marker).equals(today)) {
        return;
      }
      ConnectionPool.executeSql(connection, "DROP TABLE IF EXISTS calls CASCADE");
    }
    Dataset dataset = new Dataset(1, 40, 30_000, now.toLocalDate().minusDays(7));
    int loadCount = 1 + (int) dataset.startDate().atStartOfDay().until(now, ChronoUnit.HOURS);
    DatasetLoader loader =
        new DatasetLoader(dataset, List.of(url), "calls", LoadFileFormat.PARQUET, directory);
    loader.createSchema();
    Files.writeString(marker, "");
    AtomicInteger completedCount = new AtomicInteger();
    System.out.printf(
        "Loading %,d call records in %d hourly loads", dataset.countRows(loadCount), loadCount);
    Workers.runTasks(
        Math.min(8, Runtime.getRuntime().availableProcessors()),
        loadCount,
        loadIndex -> {
          loader.generateAndLoad(loadIndex);
          if (completedCount.incrementAndGet() % 8 == 0) {
            System.out.print(".");
          }
        });
    System.out.println();
    loader.awaitCompaction();
    Files.writeString(marker, today);
  }

  private static void runExample(Connection connection, String title, String sql)
      throws SQLException {
    // The figures are to show pruning, not cache hits.
    ConnectionPool.executeSql(connection, "SET skipline.cache = off");
    ScanFigures figures =
        ScanFigures.parse(ConnectionPool.executeSql(connection, ScanFigures.EXPLAIN_PREFIX + sql));
    long startNanos = System.nanoTime();
    var rows = ConnectionPool.executeSql(connection, sql);
    double millis = (System.nanoTime() - startNanos) / 1e6;
    System.out.printf("%n%s:%n%n%s%n", title, sql.indent(2));
    rows.stream()
        .limit(PRINTED_ROW_COUNT)
        .forEach(row ->
            System.out.println(
                "  "
                    + row.stream()
                        .map(value -> "%-24s".formatted(value))
                        .collect(Collectors.joining(" "))
                        .strip()));
    System.out.printf(
        "%n  %,d rows in %.0f ms. Read %,d chunks instead of %,d (%,d skipped) and %.2f%% of %,d rows.%n",
        rows.size(),
        millis,
        figures.chunksRead(),
        figures.chunksTotal(),
        figures.chunksTotal() - figures.chunksRead(),
        figures.getRowPercent(),
        figures.rowsTotal());
  }
}
