package dev.skipline.cluster.rewrite;

import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs retention, compaction and abandoned backfills on the catalog leader. It keeps no durable
 * state: the catalog's parts say what is left to do, and a commit whose inputs have changed fails.
 */
public final class RewriteScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RewriteScheduler.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(5);
  private static final Duration BACKFILL_CHECK_INTERVAL = Duration.ofSeconds(10);

  private record TableDay(long tableId, int day) {}

  /** When this leader first saw the day with its current number of base rows. */
  private record DayActivity(long rowCount, long changeNanos) {}

  /** The first day that a projection lacked, and the writes that might have been building it. */
  private record BackfillProgress(@Nullable Integer firstMissingDay, Set<Long> openWriteIds) {}

  private final CatalogClient catalog;
  private final RpcClient client;

  private final List<Thread> threads;
  private final Map<TableDay, DayActivity> activities = new HashMap<>();
  private final Map<Integer, BackfillProgress> backfills = new HashMap<>();
  private final QueryContext context =
      new QueryContext(false, false, new MemoryBudget("rewrite", 0, null));
  private volatile boolean isClosed;

  /** Starts the scheduler of one leadership term. Closing it closes {@code catalog}. */
  public RewriteScheduler(RpcClient client, CatalogClient catalog) {
    this.catalog = catalog;
    this.client = client;

    threads =
        List.of(
            Thread.ofPlatform()
                .name("compaction")
                .daemon()
                .start(() -> pollTables(POLL_INTERVAL, this::compactTable)),
            Thread.ofPlatform()
                .name("backfill")
                .daemon()
                .start(() -> pollTables(BACKFILL_CHECK_INTERVAL, this::resumeBackfills)));
  }

  /** Applies {@code action} to each table ID, at once again if it returns true for any. */
  private void pollTables(Duration interval, LongPredicate action) {
    try {
      while (!isClosed) {
        Duration delay = interval;
        for (Table table : catalog.getCachedState().tables().values()) {
          try {
            if (!isClosed && action.test(table.schema().id())) {
              delay = Duration.ZERO;
            }
          } catch (RuntimeException | OutOfMemoryError failure) {
            LOGGER.warn(
                "A rewrite of table {} failed and will be retried: {}",
                table.schema().name(),
                failure.toString());
            delay = FAILURE_DELAY;
          }
        }
        Thread.sleep(delay);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean compactTable(long tableId) {
    // The cached state usually shows that there is nothing to do, without a read at the leader.
    CatalogState cached = catalog.getCachedState();
    activities.keySet().removeIf(key -> cached.findTable(key.tableId) == null);
    Table table = cached.findTable(tableId);
    if (table == null
        || (listExpiredParts(table).isEmpty()
            && planCompaction(cached, table).getRemovedParts().isEmpty())) {
      return false;
    }
    try (CatalogLease lease = catalog.readState()) {
      return rewriteTable(lease.getState(), lease.getState().getTable(tableId));
    }
  }

  private boolean rewriteTable(CatalogState state, Table table) {
    List<Part> expiredParts = listExpiredParts(table);
    RewritePlan plan = expiredParts.isEmpty() ? planCompaction(state, table) : new RewritePlan();
    plan.removeParts(expiredParts);
    if (plan.getRemovedParts().isEmpty()) {
      return false;
    }
    long startNanos = System.nanoTime();
    try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), true)) {
      Commit commit =
          Commit.of(
              job.getWriteId(),
              table.schema(),
              plan.getRemovedParts(),
              plan.buildParts(job, state, context));
      catalog.commitWrite(expiredParts.isEmpty() ? commit : commit.withRetention());
      LOGGER.info(
          "Replaced {} parts of table {} with {} parts of {} bytes in {} ms",
          commit.removedParts().size(),
          table.schema().name(),
          commit.addedParts().size(),
          commit.addedParts().stream().mapToLong(RewritePlan::countBytes).sum(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    return true;
  }

  /** A day expires when all of it is older than the retention. Rows without a time never do. */
  private static List<Part> listExpiredParts(Table table) {
    int retentionDays = table.schema().retentionDays();
    if (retentionDays == 0) {
      return List.of();
    }
    int firstKeptDay = (int) (LocalDate.now(ZoneOffset.UTC).toEpochDay() - retentionDays);
    return table.partsByProjection().values().stream()
        .flatMap(parts ->
            parts.getPartsByDay().subMap(Part.NO_DAY, false, firstKeptDay, false).values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** Visits the newest days first, since most queries read them. */
  private RewritePlan planCompaction(CatalogState state, Table table) {
    RewritePlan plan = new RewritePlan();
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .descendingMap()
        .forEach((day, baseParts) -> {
          Duration idleTime = measureIdleTime(new TableDay(table.schema().id(), day), baseParts);
          for (PartSet parts : table.partsByProjection().values()) {
            List<Part> merged =
                CompactionPolicy.selectMerge(
                    parts.getPartsByDay().getOrDefault(day, List.of()), idleTime);
            if (!merged.isEmpty()
                && !plan.isFull(state.nodes().size())
                && areReadable(merged, state)) {
              plan.mergeParts(merged);
            }
          }
        });
    return plan;
  }

  private static boolean areReadable(List<Part> parts, CatalogState state) {
    return parts.stream()
        .flatMap(part -> part.segments().stream())
        .allMatch(segment ->
            segment.replicas().stream().anyMatch(nodeId -> state.getNode(nodeId).isLive()));
  }

  private Duration measureIdleTime(TableDay day, List<Part> baseParts) {
    DayActivity current =
        new DayActivity(baseParts.stream().mapToLong(Part::rowCount).sum(), System.nanoTime());
    DayActivity latest =
        activities.merge(
            day,
            current,
            (previous, _) -> previous.rowCount == current.rowCount ? previous : current);
    return Duration.ofNanos(current.changeNanos - latest.changeNanos);
  }

  /**
   * The broker that runs CREATE builds the projection. It has died if, since the last check, there
   * was no progress and no write stayed open.
   */
  private boolean resumeBackfills(long tableId) {
    CatalogState state = catalog.getCachedState();
    Table table = state.getTable(tableId);
    Set<Long> openWriteIds =
        state.openWrites().entrySet().stream()
            .filter(write -> write.getValue() == tableId)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    for (Projection projection : table.schema().projections()) {
      if (projection.ready()) {
        backfills.remove(projection.id());
        continue;
      }
      Integer firstMissingDay = RewritePlan.planBackfill(table, projection.id(), 1).findFirstDay();
      BackfillProgress previous =
          backfills.put(projection.id(), new BackfillProgress(firstMissingDay, openWriteIds));
      if (previous != null
          && Objects.equals(previous.firstMissingDay, firstMissingDay)
          && Collections.disjoint(previous.openWriteIds, openWriteIds)) {
        LOGGER.info("Resuming the build of {}", projection.name());
        Backfill.buildProjection(catalog, client, tableId, projection.id(), context);
      }
    }
    return false;
  }

  @Override
  public void close() {
    isClosed = true;
    context.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "this member is no longer the leader"));
    threads.forEach(Thread::interrupt);
    catalog.close();
  }
}
