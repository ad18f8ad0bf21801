package dev.skipline.ingest.learning;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Advisor} and the {@link LearnedBuilder} on the catalog leader. Each term begins
 * with this member's {@link WorkloadCheckpoint}; the projections themselves are in the catalog.
 */
public final class Learner implements AutoCloseable {
  /** Adds a broker's recent queries to the leader's log. */
  public static final RpcMethod<WorkloadLog.Report, Empty> ADD_REPORT =
      new RpcMethod<>("learning.addReport", WorkloadLog.Report.class, Empty.class).asBulk();

  public static final RpcMethod<Empty, WorkloadLog.Report> GET_REPORT =
      new RpcMethod<>("learning.getReport", Empty.class, WorkloadLog.Report.class).asBulk();

  private static final Logger LOGGER = LoggerFactory.getLogger(Learner.class);

  private final CatalogClient catalog;
  private final WorkloadLog log = new WorkloadLog();
  private final QueryContext context =
      new QueryContext(false, false, new MemoryBudget("learning", 0, null));
  private final Advisor advisor;
  private final LearnedBuilder builder;
  private final List<Thread> threads;
  private volatile boolean isClosed;

  private volatile boolean hasNewQueries;

  /**
   * Starts the learner of one leadership term.
   *
   * @param members gives the catalog's members, including this one
   */
  public Learner(
      RpcClient client,
      CatalogClient catalog,
      WorkloadCheckpoint checkpoint,
      Supplier<Set<NodeAddress>> members) {
    this.catalog = catalog;
    advisor = new Advisor(catalog, client, log);
    builder = new LearnedBuilder(catalog, client, context, advisor::getPriority);
    threads =
        List.of(
            startLoop(
                "learning-advisor",
                advisor::decayUsage,
                table -> advisor.adviseTable(table.schema().id())),
            startLoop("learning-builder", _ -> {}, this::buildStep),
            FatalErrors.buildEssentialThread("learning-checkpoint")
                .start(() -> sendCheckpoints(client, checkpoint, members)));
  }

  public void addReport(WorkloadLog.Report report) {
    log.addReport(report);
    hasNewQueries = true;
  }

  public WorkloadLog.Report createReport() {
    return log.createReport();
  }

  /**
   * A member that misses a checkpoint keeps its last one. After an erasure, each is sent one until
   * it has stored it.
   */
  private void sendCheckpoints(
      RpcClient client, WorkloadCheckpoint checkpoint, Supplier<Set<NodeAddress>> members) {
    Map<NodeAddress, Long> erasedPositions = new ConcurrentHashMap<>();
    try {
      restoreLog(checkpoint);
      long sendNanos = System.nanoTime();
      while (!isClosed) {
        Thread.sleep(LearningPolicy.POLL_INTERVAL);
        boolean isDue =
            hasNewQueries
                && System.nanoTime() - sendNanos >= LearningPolicy.CHECKPOINT_INTERVAL.toNanos();
        if (isDue) {
          hasNewQueries = false;
          sendNanos = System.nanoTime();
        }
        long position =
            catalog.getCachedState().retained().erasures().stream()
                .mapToLong(Erasure::clearingPosition)
                .max()
                .orElse(0);
        for (NodeAddress member : members.get()) {
          if (isDue || erasedPositions.getOrDefault(member, 0L) < position) {
            var _ =
                client
                    .call(
                        member,
                        WorkloadCheckpoint.STORE,
                        log.createReport(),
                        LearningPolicy.CHECKPOINT_INTERVAL)
                    .thenRun(() -> erasedPositions.put(member, position));
          }
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** This member may have been down during an erasure. */
  private void restoreLog(WorkloadCheckpoint checkpoint) throws InterruptedException {
    WorkloadLog restored = new WorkloadLog();
    restored.addReport(checkpoint.readReport());
    while (!isClosed) {
      try (CatalogLease lease = catalog.readState()) {
        if (lease.getState().retained().erasures().stream()
            .anyMatch(erasure ->
                erasure.completionMillis() == null
                    || !checkpoint.isNewerThan(erasure.completionMillis()))) {
          restored.removeLiterals();
        }
        log.addReport(restored.createReport());
        return;
      } catch (SqlException _) {
        Thread.sleep(LearningPolicy.POLL_INTERVAL);
      }
    }
  }

  /** Repeats {@code step} for each table, at once as long as it returns true for any. */
  private Thread startLoop(String name, Consumer<CatalogState> preparation, Predicate<Table> step) {
    return FatalErrors.buildEssentialThread(name)
        .start(() -> {
          try {
            while (!isClosed) {
              CatalogState state = catalog.getCachedState();
              preparation.accept(state);
              boolean hasWork = false;
              for (Table table : state.tables().values()) {
                hasWork |= state.learning().isEnabled() && runStep(table, step);
              }
              if (!hasWork) {
                Thread.sleep(LearningPolicy.POLL_INTERVAL);
              }
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Returns whether the table has more to build at once. */
  private boolean buildStep(Table table) {
    if (table.learnedProjections().stream().noneMatch(LearnedProjection::isUsable)) {
      return false;
    }
    if (catalog.fetchClusterHealth().replication().unavailableFileCount() > 0) {
      builder.removeLostParts(table.schema().id());
    }
    return !builder.buildParts(table.schema().id());
  }

  private boolean runStep(Table table, Predicate<Table> step) {
    try {
      return step.test(table);
    } catch (RuntimeException | OutOfMemoryError failure) {
      FatalErrors.exitIfFatal(failure);
      if (!isClosed) {
        LOGGER.warn(
            "Learning for table {} failed and will be retried: {}",
            table.schema().name(),
            failure.toString());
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
  }
}
