package dev.skipline.broker.session;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;

import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.StageProfile;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A broker's running and most recent statements, its rows of {@code system.queries}. Thread-safe.
 */
final class QueryHistory {
  private static final int CAPACITY = 10_000;
  private static final int MAX_TEXT_LENGTH = 2048;

  private final Set<RunningStatement> running = ConcurrentHashMap.newKeySet();
  private final AtomicReferenceArray<QueryRecord> finished = new AtomicReferenceArray<>(CAPACITY);
  private final AtomicLong finishedCount = new AtomicLong();

  void addRunning(RunningStatement statement) {
    running.add(statement);
  }

  void removeRunning(RunningStatement statement) {
    running.remove(statement);
  }

  BooleanSupplier watchRunning() {
    List<RunningStatement> statements = List.copyOf(running);
    return () -> statements.stream().noneMatch(running::contains);
  }

  void redactRecords() {
    for (int index = 0; index < CAPACITY; index++) {
      finished.updateAndGet(index, record -> record == null ? null : record.redactValues());
    }
  }

  Stream<QueryRecord> streamRunning() {
    return running.stream()
        .filter(statement -> !statement.isFinished())
        .map(statement -> statement.createRecord(null, List.of()).abbreviate(MAX_TEXT_LENGTH));
  }

  void addFinished(QueryRecord record) {
    finished.set(
        Math.floorMod(finishedCount.getAndIncrement(), CAPACITY),
        record.abbreviate(MAX_TEXT_LENGTH));
  }

  ComputedTable defineTable(ClusterSessions cluster) {
    return cluster.defineTable(
        "system",
        "queries",
        """
        start_time timestamptz, duration_ms float8, pid int, user_name text, application_name text,
        state text, sqlstate text, query text, load_version bigint, row_count bigint,
        chunks_total bigint, chunks_read bigint, rows_total bigint, rows_read bigint,
        bytes_read bigint, cache_hits bigint, nodes_contacted int, projections text,
        retries bigint, hedges bigint, merge_partitions bigint, shared_cache_hits bigint, combined_partials bigint,
        bounded_top_groups bigint, disk_bytes bigint, disk_reads bigint, disk_wait_ms float8,
        storage_cpu_ms float8, queued_ms float8, exchange_tasks bigint, exchange_bytes bigint,
        query_id bigint, client_addr text, workload_group text, catalog_read_ms float8,
        planning_ms float8, broker_queue_ms float8, storage_queue_ms float8, slowest_node text,
        slowest_node_ms float8, stages text, broker text, broker_cpu_ms float8, steals bigint,
        elapsed_client_ms float8, elapsed_admission_ms float8, elapsed_catalog_ms float8,
        elapsed_shared_result_ms float8, elapsed_node_queue_ms float8, elapsed_node_disk_ms float8,
        elapsed_node_run_ms float8, elapsed_network_ms float8, elapsed_broker_ms float8
        """,
        caller ->
            Stream.concat(
                    streamRunning(),
                    IntStream.range(0, CAPACITY).mapToObj(finished::get).filter(Objects::nonNull))
                .filter(record -> caller.mayAccess(record.user()))
                .map(record -> describeRecord(record, caller.isAdministrator())));
  }

  private static List<@Nullable Object> describeRecord(
      QueryRecord record, boolean isAdministrator) {
    QueryStatistics statistics =
        isAdministrator ? record.statistics() : record.statistics().redactFigures();
    List<@Nullable Object> row = new ArrayList<>(listLeadingColumns(record, statistics));
    row.addAll(statistics.getElapsedTime().listFigures().values());
    return row;
  }

  private static List<@Nullable Object> listLeadingColumns(
      QueryRecord record, QueryStatistics statistics) {
    StageProfile.Request slowest = statistics.findSlowestRequest().orElse(null);
    String state =
        switch (record.sqlState()) {
          case null -> "running";
          case QueryRecord.SUCCESS -> "finished";
          default -> "failed";
        };
    return createRow(
        ChronoUnit.MICROS.between(Instant.EPOCH, record.startTime()),
        record.getElapsedMillis(),
        record.processId(),
        record.user().name(),
        record.applicationName(),
        state,
        record.sqlState(),
        record.text(),
        record.loadVersion(),
        record.rowCount(),
        statistics.getCount(Counter.CHUNKS_TOTAL),
        statistics.getCount(Counter.CHUNKS_READ),
        statistics.getCount(Counter.ROWS_TOTAL),
        statistics.getCount(Counter.ROWS_READ),
        statistics.getCount(Counter.BYTES_READ),
        statistics.getCount(Counter.CACHE_HITS),
        statistics.getContactedNodeCount(),
        String.join(", ", statistics.getProjections()),
        statistics.getCount(Counter.RETRIES),
        statistics.getCount(Counter.HEDGES),
        statistics.getCount(Counter.MERGE_PARTITIONS),
        statistics.getCount(Counter.SHARED_CACHE_HITS),
        statistics.getCount(Counter.COMBINED_PARTIALS),
        statistics.getCount(Counter.BOUNDED_TOP_GROUPS),
        statistics.getCount(Counter.DISK_BYTES),
        statistics.getCount(Counter.DISK_READS),
        QueryStatistics.toMillis(statistics.getCount(Counter.DISK_WAIT_NANOS)),
        QueryStatistics.toMillis(statistics.getCount(Counter.STORAGE_CPU_NANOS)),
        QueryStatistics.toMillis(statistics.getCount(Counter.QUEUED_NANOS)),
        statistics.getCount(Counter.EXCHANGE_TASKS),
        statistics.getCount(Counter.EXCHANGE_BYTES),
        record.statistics().getQueryId(),
        record.clientHost(),
        record.workloadGroup(),
        QueryStatistics.toMillis(statistics.getCount(Counter.CATALOG_READ_NANOS)),
        QueryStatistics.toMillis(statistics.getCount(Counter.PLANNING_NANOS)),
        QueryStatistics.toMillis(statistics.getCount(Counter.BROKER_QUEUE_NANOS)),
        QueryStatistics.toMillis(statistics.sumStorageQueueNanos()),
        slowest == null ? null : slowest.node(),
        slowest == null ? null : (Object) QueryStatistics.toMillis(slowest.latencyNanos()),
        record.isSlow()
            ? JsonMapper.shared().writeValueAsString(statistics.listStageFigures())
            : null,
        QueryStatistics.toMillis(statistics.getCount(Counter.BROKER_CPU_NANOS)),
        statistics.getCount(Counter.STEALS));
  }
}
