package dev.skipline.cluster.rewrite;

import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs compaction, retention and abandoned backfills on the catalog leader. It keeps no durable
 * state: the catalog's parts say what is left to do, and a commit whose inputs have changed fails.
 */
public final class RewriteScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RewriteScheduler.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BACKFILL_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** The first day that a projection lacked, and the writes that might have been building it. */
  private record BackfillProgress(@Nullable Integer firstMissingDay, Set<Long> openWriteIds) {}

  private interface Step {
    void run() throws InterruptedException;
  }

  private final CatalogClient catalog;
  private final RpcClient client;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Integer, BackfillProgress> backfills = new HashMap<>();
  private final QueryContext context =
      new QueryContext(false, false, new MemoryBudget("rewrite", 0, null));
  private volatile boolean isClosed;

  /** Starts the scheduler of one leadership term. It closes {@code catalog} when it is closed. */
  public RewriteScheduler(RpcClient client, CatalogClient catalog) {
    this.client = client;
    this.catalog = catalog;
    Compactor compactor = new Compactor(catalog, client, context);
    startLoop("compaction", () -> compactor.runJobs(POLL_INTERVAL));
    startLoop("retention", () -> pollTables(POLL_INTERVAL, this::removeExpiredParts));
    startLoop("backfill", () -> pollTables(BACKFILL_CHECK_INTERVAL, this::resumeBackfills));
  }

  private void startLoop(String name, Step step) {
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(() -> {
              try {
                while (!isClosed) {
                  step.run();
                }
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            }));
  }

  private void pollTables(Duration interval, Consumer<Table> action) throws InterruptedException {
    for (Table table : catalog.getCachedState().tables().values()) {
      try {
        action.accept(table);
      } catch (RuntimeException | OutOfMemoryError failure) {
        LOGGER.warn(
            "A rewrite of table {} failed and will be retried: {}",
            table.schema().name(),
            failure.toString());
      }
    }
    Thread.sleep(interval);
  }

  /** A day expires when all of it is older than the retention. Rows without a time never do. */
  private void removeExpiredParts(Table table) {
    int retentionDays = table.schema().retentionDays();
    if (retentionDays == 0) {
      return;
    }
    int firstKeptDay = (int) (LocalDate.now(ZoneOffset.UTC).toEpochDay() - retentionDays);
    List<Part> expiredParts =
        table.partsByProjection().values().stream()
            .flatMap(parts ->
                parts
                    .getPartsByDay()
                    .subMap(Part.NO_DAY, false, firstKeptDay, false)
                    .values()
                    .stream())
            .flatMap(List::stream)
            .toList();
    if (!expiredParts.isEmpty()) {
      try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), true)) {
        catalog.commitWrite(
            Commit.of(job.getWriteId(), table.schema(), expiredParts, List.of()).withRetention());
      }
    }
  }

  /**
   * The broker that runs CREATE builds the projection. It has died if, since the last check, there
   * was no progress and no write stayed open.
   */
  private void resumeBackfills(Table table) {
    long tableId = table.schema().id();
    Set<Long> openWriteIds =
        catalog.getCachedState().openWrites().entrySet().stream()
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
