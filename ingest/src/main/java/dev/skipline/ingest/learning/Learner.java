package dev.skipline.ingest.learning;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Runs the {@link Advisor} and the {@link LearnedBuilder} on the catalog leader. The projections
 * are in the catalog; the workload log starts empty in each term.
 */
public final class Learner implements AutoCloseable {
  /** Adds a broker's recent queries to the leader's log. */
  public static final RpcMethod<WorkloadLog.Report, Empty> ADD_REPORT =
      new RpcMethod<>("learning.addReport", WorkloadLog.Report.class, Empty.class).asBulk();

  public static final RpcMethod<Empty, WorkloadLog.Report> GET_REPORT =
      new RpcMethod<>("learning.getReport", Empty.class, WorkloadLog.Report.class).asBulk();

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final CatalogClient catalog;
  private final WorkloadLog log = new WorkloadLog();
  private final QueryContext context =
      new QueryContext(false, false, new MemoryBudget("learning", 0, null));
  private final List<Thread> threads;
  private volatile boolean isClosed;

  // Guarded by this.
  private final TableSampler sampler;
  private final Advisor advisor;

  /** Starts the learner of one leadership term. */
  public Learner(RpcClient client, CatalogClient catalog) {
    this.catalog = catalog;
    Benefits benefits = new Benefits(log);
    sampler = new TableSampler(client);
    advisor = new Advisor(catalog, sampler, log, benefits);
    LearnedBuilder builder = new LearnedBuilder(catalog, client, context, benefits, log);
    threads =
        List.of(
            startLoop("learning-advisor", benefits::applyDecay, this::adviseTable),
            startLoop("learning-builder", _ -> {}, builder::startStep));
  }

  private synchronized boolean adviseTable(Table table) {
    return advisor.adviseTable(table);
  }

  /** Discards the sampled rows and the templates with literals, once no search uses them. */
  public synchronized void clearValues() {
    log.removeLiterals();
    sampler.discardSamples();
  }

  public Empty addReport(WorkloadLog.Report report) {
    log.addReport(report);
    return Empty.INSTANCE;
  }

  public WorkloadLog.Report createReport() {
    return log.createReport();
  }

  /** Repeats {@code step} for each table, at once as long as it returns true for any. */
  private Thread startLoop(String name, Consumer<CatalogState> preparation, Predicate<Table> step) {
    return FatalErrors.buildEssentialThread(name)
        .start(() -> {
          try {
            while (!isClosed) {
              CatalogState state = catalog.getCachedState();
              BackgroundSteps.tryAction("A step of " + name, () -> preparation.accept(state));
              boolean hasWork = false;
              for (Table table : state.tables().values()) {
                hasWork |= state.isLearning() && runStep(table, step);
              }
              if (!hasWork) {
                Thread.sleep(POLL_INTERVAL);
              }
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private boolean runStep(Table table, Predicate<Table> step) {
    return !isClosed
        && BackgroundSteps.tryStep(
            "Learning for table " + table.schema().name(), () -> step.test(table));
  }

  @Override
  public void close() {
    isClosed = true;
    context.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "this member is no longer the leader"));
    threads.forEach(Thread::interrupt);
  }
}
