package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.ingest.worker.OutdatedRollups;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Table;
import java.time.Duration;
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
 * Runs compaction, retention, erasures and abandoned backfills on the catalog leader. It keeps no
 * durable state: the catalog's parts say what is left to do, and a commit whose inputs have changed
 * fails.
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
  public RewriteScheduler(RpcClient client, CatalogClient catalog, Runnable clearLearner) {
    this.client = client;
    this.catalog = catalog;
    Compactor compactor = new Compactor(catalog, client, context);
    startLoop("compaction", () -> compactor.runJobs(POLL_INTERVAL));
    Retention retention = new Retention(catalog, client, context);
    startLoop("retention", () -> pollTables(POLL_INTERVAL, retention::removeExpiredRows));
    startLoop(
        "semantics",
        () ->
            pollTables(
                POLL_INTERVAL, table -> OutdatedRollups.replaceRollups(catalog, table.schema())));
    startLoop("backfill", () -> pollTables(BACKFILL_CHECK_INTERVAL, this::resumeBackfills));
    ErasureTracker erasures = new ErasureTracker(catalog, client, clearLearner);
    startLoop("erasure", () -> pollErasures(erasures));
  }

  private void startLoop(String name, Step step) {
    threads.add(
        FatalErrors.buildEssentialThread(name)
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

  private static void pollErasures(ErasureTracker erasures) throws InterruptedException {
    if (!BackgroundSteps.tryStep("The tracking of erasures", erasures::advanceErasures)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void pollTables(Duration interval, Consumer<Table> action) throws InterruptedException {
    for (Table table : catalog.getCachedState().tables().values()) {
      BackgroundSteps.tryAction(
          "A rewrite of table " + table.schema().name(), () -> action.accept(table));
    }
    Thread.sleep(interval);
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
        if (firstMissingDay != null) {
          PlacementInput.checkAcceptsFiles(catalog.getCachedState());
        }
        LOGGER.info("Resuming the build of {}", projection.name());
        Backfill.buildProjection(catalog, client, tableId, projection.id(), false, context);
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
