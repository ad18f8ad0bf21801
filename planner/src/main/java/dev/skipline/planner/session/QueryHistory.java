package dev.skipline.planner.session;

import static dev.skipline.planner.pgcatalog.ComputedTable.createRow;

import dev.skipline.core.schema.User;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.pgcatalog.ComputedTable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker's running and most recent statements, as {@code system.queries}. Thread-safe. */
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

  void addFinished(QueryRecord record) {
    finished.set(
        Math.floorMod(finishedCount.getAndIncrement(), CAPACITY),
        record.abbreviate(MAX_TEXT_LENGTH));
  }

  /** Query text may hold personal data, so only administrators see the rows of other users. */
  ComputedTable defineTable() {
    return ComputedTable.define(
        "system",
        "queries",
        """
        start_time timestamptz, duration_ms float8, pid int, user_name text, application_name text,
        state text, sqlstate text, query text, load_version bigint, row_count bigint,
        chunks_total bigint, chunks_read bigint, rows_total bigint, rows_read bigint,
        bytes_read bigint, cache_hits bigint, nodes_contacted int, projections text,
        retries bigint, hedges bigint, merge_partitions bigint, shared_cache_hits bigint, combined_partials bigint,
        bounded_top_groups bigint
        """,
        session ->
            Stream.concat(
                    running.stream()
                        .map(statement ->
                            statement.createRecord(null, List.of()).abbreviate(MAX_TEXT_LENGTH)),
                    IntStream.range(0, CAPACITY).mapToObj(finished::get).filter(Objects::nonNull))
                .filter(record ->
                    session.getUser().hasPrivilege(User.Privilege.ADMIN)
                        || session.getUser().hasSameIdentity(record.user()))
                .map(QueryHistory::describeRecord));
  }

  private static List<@Nullable Object> describeRecord(QueryRecord record) {
    QueryStatistics statistics = record.statistics();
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
        statistics.getCount(Counter.BOUNDED_TOP_GROUPS));
  }
}
