package dev.skipline.server.node;

import dev.skipline.broker.Broker;
import dev.skipline.broker.session.SessionManager;
import dev.skipline.core.access.Rights;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.server.pgwire.PostgresServer;
import dev.skipline.server.session.Authenticator;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gauges of a broker's sessions and, from the system tables, of the whole cluster. */
record BrokerMetrics(Broker broker, PostgresServer postgres, SessionManager sessions)
    implements MultiCollector {
  private static final Rights READER =
      new Rights(
          new User("metrics", 0, "", Set.of(User.Privilege.READ)), Map.of(), Namespace.INITIAL);

  /** Half of the default scrape timeout of Prometheus. */
  private static final long CATALOG_TIMEOUT_SECONDS = 5;

  @Override
  public MetricSnapshots collect() {
    List<MetricSnapshot> gauges = new ArrayList<>();
    gauges.add(createGauge("sessions", "Open PostgreSQL sessions", postgres.getSessionCount()));
    gauges.add(
        createGauge(
            "broker_memory_reserved_bytes",
            "Heap that statements and sessions hold",
            (double) sessions.getReservedBytes()));
    List<MetricSnapshot> clusterGauges =
        CompletableFuture.supplyAsync(this::readClusterGauges, Thread::startVirtualThread)
            .completeOnTimeout(List.of(), CATALOG_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    gauges.addAll(clusterGauges);
    gauges.add(
        createGauge(
            "catalog_up",
            "Whether this broker reaches the catalog leader",
            clusterGauges.isEmpty() ? 0 : 1));
    return new MetricSnapshots(gauges);
  }

  /** Returns no gauges if the catalog is unreachable. */
  private List<MetricSnapshot> readClusterGauges() {
    List<MetricSnapshot> gauges = new ArrayList<>();
    try (Snapshot snapshot = Authenticator.openSnapshot(broker)) {
      gauges.add(createNodeGauge(readSystemTable("nodes", snapshot)));
      readSystemTable("replication", snapshot)
          .getFirst()
          .forEach((column, value) ->
              gauges.add(
                  createGauge(
                      column.replace("copy_count", "copies").replace("_count", "s"),
                      "system.replication." + column,
                      ((Number) value).doubleValue())));
    } catch (SqlException unavailable) {
      return List.of();
    }
    return gauges;
  }

  private static GaugeSnapshot createNodeGauge(List<Map<String, Object>> nodes) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder()
            .name("skipline_node_up")
            .help("Whether the catalog leader receives the node's heartbeats");
    // A replaced storage node shares its address with its successor.
    Map<Labels, Integer> values = new HashMap<>();
    for (Map<String, Object> node : nodes) {
      List<String> names = List.of("role", "address", "zone");
      Labels labels =
          Labels.of(names, names.stream().map(name -> String.valueOf(node.get(name))).toList());
      values.merge(labels, "down".equals(node.get("state")) ? 0 : 1, Math::max);
    }
    values.forEach((labels, value) ->
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }

  private static GaugeSnapshot createGauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name("skipline_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  /** Returns each row's values that are not NULL, by column name. */
  private List<Map<String, Object>> readSystemTable(String name, Snapshot snapshot) {
    VirtualTable table =
        broker.getSystemTables().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow();
    List<Map<String, Object>> rows = new ArrayList<>();
    for (List<@Nullable Object> values : table.source().streamRows(snapshot, READER).toList()) {
      Map<String, Object> row = new HashMap<>();
      for (int index = 0; index < values.size(); index++) {
        Object value = values.get(index);
        if (value != null) {
          row.put(table.columns().get(index).name(), value);
        }
      }
      rows.add(row);
    }
    return rows;
  }
}
