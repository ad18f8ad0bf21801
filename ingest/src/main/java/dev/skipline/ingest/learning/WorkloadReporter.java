package dev.skipline.ingest.learning;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.planner.access.workload.WorkloadLog;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a broker's {@link WorkloadLog} to the catalog leader. A report that fails is dropped. */
public final class WorkloadReporter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkloadReporter.class);
  private static final long INTERVAL_SECONDS = 1;

  private final CatalogClient catalog;
  private final WorkloadLog log = new WorkloadLog();
  private final ScheduledExecutorService sender =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("workload-reporter").daemon().factory());

  public WorkloadReporter(CatalogClient catalog) {
    this.catalog = catalog;
    ErasableCaches.registerCache(this, WorkloadReporter::removeLiterals);
    var _ =
        sender.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::sendReport),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  public WorkloadLog getLog() {
    return log;
  }

  /** Waits for a report that is being sent. */
  private synchronized void removeLiterals() {
    log.removeLiterals();
  }

  private synchronized void sendReport() {
    WorkloadLog.Report report = log.drainReport();
    try {
      if (!report.equals(WorkloadLog.Report.EMPTY)) {
        var _ = catalog.callLeader(Learner.ADD_REPORT, report);
      }
    } catch (SqlException failure) {
      LOGGER.info(
          "Cannot report {} query templates: {}", report.templates().size(), failure.getMessage());
    }
  }

  @Override
  public void close() {
    sender.shutdownNow();
  }
}
