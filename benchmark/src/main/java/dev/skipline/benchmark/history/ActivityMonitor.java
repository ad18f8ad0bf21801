package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records from the system tables which {@link Feature}s were in use. It misses what begins and ends
 * between two samples, so its counts are lower bounds. Not thread-safe.
 */
final class ActivityMonitor {
  /** {@code system.queries} holds 10,000 statements, so it needs fewer samples. */
  private static final int SAMPLES_PER_QUERY_SAMPLE = 4;

  private static final List<Feature> QUERY_FEATURES =
      Stream.of(Feature.values()).filter(feature -> feature.getQueryCondition() != null).toList();

  private final ClientContext context;
  private final String tableCondition;
  private final Map<Feature, Long> counts = new EnumMap<>(Feature.class);
  private final Set<List<@Nullable String>> countedQueries = new HashSet<>();
  private final Set<String> compactedPartIds = new HashSet<>();
  private Map<String, String> nodeStates = Map.of();
  private Map<String, String> replicasBySegment = Map.of();
  private long expiredRowCount;

  ActivityMonitor(ClientContext context) {
    this.context = context;
    tableCondition = " WHERE table_name = '" + context.table().name() + "'";
  }

  /** Takes a sample each second until the clients stop. */
  void recordActivity() throws IOException, InterruptedException {
    int brokerCount = context.urls().size();
    for (int index = 0; context.continueAfter(1000); index++) {
      try (Connection connection = context.openConnection(index % brokerCount)) {
        samplePlacement(connection);
        sampleRewrites(connection);
        if (index % SAMPLES_PER_QUERY_SAMPLE == 0) {
          sampleQueries(connection);
        }
      } catch (SQLException _) {
        continue; // The broker or the catalog is down.
      }
      counts.put(Feature.MULTI_CONNECTION_LOADS, context.multiConnectionLoadCount().longValue());
      context
          .history()
          .appendEntry(new HistoryEntry.Activity(context.history().getMicros(), counts));
    }
  }

  private void sampleQueries(Connection connection) throws SQLException {
    String conditions =
        QUERY_FEATURES.stream().map(Feature::getQueryCondition).collect(Collectors.joining(", "));
    Set<List<@Nullable String>> queries =
        new HashSet<>(
            executeSql(
                connection,
                "SELECT %s, pid, start_time FROM system.queries WHERE state = 'finished' AND query LIKE 'SELECT load_version()%% FROM %s%% WHERE%%'"
                    .formatted(conditions, context.table().name())));
    for (var query : Sets.difference(queries, countedQueries)) {
      for (int column = 0; column < QUERY_FEATURES.size(); column++) {
        addCount(QUERY_FEATURES.get(column), "t".equals(query.get(column)) ? 1 : 0);
      }
    }
    countedQueries.addAll(queries);
  }

  private void sampleRewrites(Connection connection) throws SQLException {
    compactedPartIds.addAll(
        readPairs(
                connection,
                "SELECT part_id, load_count FROM system.parts"
                    + tableCondition
                    + " AND load_count > 1")
            .keySet());
    counts.put(Feature.COMPACTED_PARTS, (long) compactedPartIds.size());
    List<@Nullable String> totals =
        executeSql(
                connection,
                ("SELECT count(*) FILTER (WHERE removed), coalesce(sum(row_count) FILTER (WHERE NOT removed), 0)"
                        + " - (SELECT coalesce(sum(row_count), 0) FROM system.parts%s AND projection_name IS NULL)"
                        + " FROM system.loads%1$s")
                    .formatted(tableCondition))
            .getFirst();
    counts.put(Feature.REMOVED_OR_REPLACED_LOADS, Long.parseLong(totals.getFirst()));
    long missingRowCount = Long.parseLong(totals.getLast());
    addCount(Feature.ROWS_REMOVED_BY_RETENTION, Math.max(0, missingRowCount - expiredRowCount));
    expiredRowCount = missingRowCount;
  }

  private void samplePlacement(Connection connection) throws SQLException {
    Map<String, String> replicas =
        readPairs(
            connection,
            "SELECT segment_id, array_to_string(replicas, ',') FROM system.segments"
                + tableCondition);
    Map<String, String> states =
        readPairs(
            connection, "SELECT storage_node_id, state FROM system.nodes WHERE role = 'storage'");
    if (!nodeStates.isEmpty()) {
      addCount(Feature.ADDED_NODES, Sets.difference(states.keySet(), nodeStates.keySet()).size());
      addCount(Feature.REMOVED_NODES, Sets.difference(nodeStates.keySet(), states.keySet()).size());
    }
    replicas.forEach((segmentId, nodeIds) -> {
      Set<String> current = Set.of(nodeIds.split(","));
      Set<String> previous = Set.of(replicasBySegment.getOrDefault(segmentId, nodeIds).split(","));
      // A segment that only loses replicas has stopped being hot; it has not moved.
      if (!previous.containsAll(current)) {
        for (String sourceId : Sets.difference(previous, current)) {
          addCount(classifyMove(nodeStates.get(sourceId), states.get(sourceId)), 1);
        }
      }
    });
    replicasBySegment = replicas;
    nodeStates = states;
  }

  /** Takes the states of the node that lost a replica; null if the catalog does not list it. */
  private static Feature classifyMove(@Nullable String previousState, @Nullable String state) {
    if (state == null || state.equals("draining") || "draining".equals(previousState)) {
      return Feature.DRAINED_SEGMENTS;
    }
    return state.equals("up") && state.equals(previousState)
        ? Feature.REBALANCED_SEGMENTS
        : Feature.REPAIRED_SEGMENTS;
  }

  private void addCount(Feature feature, long count) {
    counts.merge(feature, count, Long::sum);
  }

  private static Map<String, String> readPairs(Connection connection, String sql)
      throws SQLException {
    return executeSql(connection, sql).stream()
        .collect(
            Collectors.toMap(
                row -> requireNonNull(row.getFirst()), row -> requireNonNull(row.getLast())));
  }
}
