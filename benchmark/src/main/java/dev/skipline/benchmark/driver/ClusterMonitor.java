package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DimensionTable;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Polls the nodes' CPU time and the number of committed loads. */
final class ClusterMonitor {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private final ConnectionPool connections;
  private final Dataset dataset;
  private final String table;
  private final AtomicInteger knownLoadCount = new AtomicInteger();

  /** The cluster's state at some instant after {@code startNanos} and {@code serverTime}. */
  record Observation(
      long startNanos,
      String serverTime,
      int loadCount,
      Map<String, Map<String, Double>> cpuSecondsByRole) {
    /** Returns the CPU seconds that each node of {@code role} has used, unless it restarted. */
    double[] getCpuSecondsSince(Observation earlier, String role) {
      Map<String, Double> before = earlier.cpuSecondsByRole.getOrDefault(role, Map.of());
      return cpuSecondsByRole.getOrDefault(role, Map.of()).entrySet().stream()
          .mapToDouble(node ->
              node.getValue() - before.getOrDefault(node.getKey(), Double.POSITIVE_INFINITY))
          .filter(seconds -> seconds >= 0)
          .toArray();
    }

    double getTotalCpuSecondsSince(Observation earlier) {
      return cpuSecondsByRole.keySet().stream()
          .flatMapToDouble(role -> Arrays.stream(getCpuSecondsSince(earlier, role)))
          .sum();
    }
  }

  ClusterMonitor(ConnectionPool connections, Dataset dataset, String table) {
    this.connections = connections;
    this.dataset = dataset;
    this.table = table;
  }

  /** Every statement sent from now on must see at least this many loads. */
  int getKnownLoadCount() {
    return knownLoadCount.get();
  }

  void recordLoadCount(int loadCount) {
    knownLoadCount.accumulateAndGet(loadCount, Math::max);
  }

  /** Throws unless each dimension table has the row count that the data set gives it. */
  void checkDimensionTables() throws SQLException, InterruptedException {
    for (DimensionTable dimension : DimensionTable.values()) {
      String name = dimension.getName(table);
      String rowCount = Integer.toString(dimension.getRowCount(dataset));
      checkArgument(
          !connections.executeSql("SELECT 1 FROM pg_class WHERE relname = '" + name + "'").isEmpty()
              && rowCount.equals(
                  connections.executeSql("SELECT count(*) FROM " + name).getFirst().getFirst()),
          "this mix requires the table %s with %s rows; run generate --dimension-tables --load --loads 0 with the same data set options",
          name,
          rowCount);
    }
  }

  Observation observeCluster() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    String serverTime =
        requireNonNull(connections.executeSql("SELECT now()").getFirst().getFirst());
    Map<String, Map<String, Double>> cpuSecondsByRole = new TreeMap<>();
    for (List<@Nullable String> node :
        connections.executeSql(
            "SELECT role, id, cpu_seconds FROM system.nodes WHERE cpu_seconds IS NOT NULL")) {
      cpuSecondsByRole
          .computeIfAbsent(node.get(0), _ -> new HashMap<>())
          .put(node.get(1), Double.valueOf(node.get(2)));
    }
    // Deleted rows count, so that a run can go on through a DELETE or an erasure.
    String rowCountQuery =
        """
        SELECT count(*) + (
          SELECT coalesce(sum(deleted_row_count), 0) FROM system.loads WHERE table_name = '%1$s')
        FROM %1$s\
        """
            .formatted(table);
    long rowCount = Long.parseLong(connections.executeSql(rowCountQuery).getFirst().getFirst());
    int loadCount = 0;
    long remainingRows = rowCount;
    while (remainingRows > 0) {
      remainingRows -= dataset.getRowCount(loadCount++);
    }
    checkArgument(
        remainingRows == 0 && loadCount > 0,
        "table %s has %s rows, which is not the size of loads 0 to N of %s; pass the options that generated it",
        table,
        rowCount,
        dataset);
    recordLoadCount(loadCount);
    return new Observation(startNanos, serverTime, loadCount, cpuSecondsByRole);
  }
}
